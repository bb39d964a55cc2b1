#pragma once

#include <map>
#include <memory>
#include <string_view>
#include <vector>

#include "base/histogram.h"
#include "sim/cluster/cluster.h"
#include "sim/cluster/simulation_log.h"

namespace steadydisk::sim {

// Nodes in ten racks, with round trips of 3 to 100 ms and an open-loop load of 8 KiB requests. One
// host in a hundred is starved of CPU time, and so is a changing selection of as many others. The
// manager has its default timeouts, except a short rack_timeout. All durations are virtual.
class JitteryFleet {
 public:
  struct Measurement {
    LatencyHistogram writes;
    LatencyHistogram reads;
    uint64_t takeover_count = 0;
    uint64_t install_count = 0;  // Each gives a copy a new gap.
    uint64_t connect_count = 0;
    uint64_t failed_request_count = 0;
    // The highest counts in `status`.
    uint64_t degraded_group_count = 0;
    uint64_t unavailable_group_count = 0;
    std::map<std::string_view, uint64_t> rare_path_counts;
  };

  // Returns once the timeouts have had time to adapt.
  JitteryFleet(uint64_t seed, size_t node_count, spdlog::level::level_enum log_level);
  ~JitteryFleet() { log_.set_cluster(nullptr); }

  // Also waits for the requests that it has started. One that takes a minute counts as failed.
  Measurement run_load(Duration duration);
  // Cuts the power of a rack without a starved host.
  void lose_rack();
  const Violation& get_violation() const { return violations_.get_first(); }

 private:
  void create_volumes();
  void starve_hosts();
  void start_request(const std::shared_ptr<Measurement>& measurement);
  void sample_status(const std::shared_ptr<Measurement>& measurement);

  SimulatedWorld world_;
  SimulationLog log_;
  Scenario scenario_;
  ViolationLog violations_;
  Cluster cluster_{world_, scenario_, violations_};
  std::vector<std::unique_ptr<Volume>> volumes_;
  Buffer data_;
  size_t pending_count_ = 0;
};

// Measures a period without a fault, and then the loss of a rack.
void print_fleet_report(uint64_t seed, size_t node_count, spdlog::level::level_enum log_level);

}  // namespace steadydisk::sim
