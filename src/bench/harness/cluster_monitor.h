#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "bench/harness/gateway_history.h"
#include "bench/load/recording.h"
#include "config/client_config.h"
#include "control/admin.pb.h"

namespace steadydisk::bench {

struct StatusSample {
  Instant time;
  uint64_t degraded_group_count = 0;
  uint64_t single_copy_group_count = 0;
  uint64_t down_node_count = 0;
  uint64_t down_node_replica_count = 0;  // Voters that have no replacement yet.
  uint64_t request_microseconds = 0;     // How long the manager took to answer.
  uint64_t used_bytes = 0;
  uint64_t capacity_bytes = 0;
  // Summed over all nodes, and cumulative across their restarts.
  uint64_t device_read_bytes = 0;
  uint64_t device_written_bytes = 0;
  uint64_t rebuild_received_bytes = 0;
  uint64_t scrubbed_bytes = 0;
  uint64_t checkpoint_count = 0;
  uint64_t takeover_count = 0;
};

// Status samples in time order.
class StatusHistory {
 public:
  using Counter = uint64_t StatusSample::*;

  StatusHistory() = default;
  explicit StatusHistory(std::vector<StatusSample> samples) : samples_(std::move(samples)) {}

  const std::vector<StatusSample>& get_samples() const { return samples_; }
  // Interpolates between samples.
  double get_value(Counter counter, Instant time) const;
  double get_increase(Counter counter, Interval interval) const;
  double get_nonzero_seconds(Counter counter, Interval interval) const;
  // The longest part of `interval` in which every sample of `counter` is above zero.
  double get_longest_nonzero_seconds(Counter counter, Interval interval) const;
  // From the first sample after `fault_time` in which a node is down, until no group is degraded.
  std::optional<Interval> find_degraded_interval(Instant fault_time) const;

 private:
  std::vector<StatusSample> samples_;
};

// Polls the cluster's status on a thread of its own.
class ClusterMonitor {
 public:
  ClusterMonitor(ClientConfig config, Duration poll_interval);

  // Both are empty until the first poll has succeeded.
  proto::ClusterStatus get_latest_status() const;
  StatusSample get_latest_sample() const;
  StatusHistory get_history() const;
  GatewayHistory get_gateway_history() const;

 private:
  void record_status(proto::ClusterStatus status, Instant request_time);

  mutable std::mutex mutex_;
  proto::ClusterStatus latest_status_;
  std::map<std::string, proto::NodeStatistics> node_statistics_;  // The last seen, by node name.
  std::vector<StatusSample> samples_;
  GatewayHistory gateway_history_;
  std::jthread thread_;
};

}  // namespace steadydisk::bench
