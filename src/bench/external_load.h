#pragma once

#include <limits>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "bench/load/traffic.h"
#include "bench/report/report.h"

namespace steadydisk::bench {

struct ExternalLoadOptions {
  struct Phase {
    std::string name;
    Duration duration;
  };

  std::vector<std::string> uris;  // The first is the busiest.
  std::vector<Phase> phases;      // Back to back, with distinct names.
  Duration warm_up_duration{};
  double iops = 3'000;
  std::optional<uint32_t> queue_depth;  // Of each disk. Replaces the open loop and its `iops`.
  double write_fraction = 0.5;
  uint32_t request_bytes = kDefaultRequestBytes;
  uint64_t maximum_size_bytes = std::numeric_limits<uint64_t>::max();
  uint32_t database_count = 0;  // The last of `uris` get a database's traffic instead. Not all.
  uint32_t thread_count = 4;
  uint64_t seed = 1;
  std::string write_log_directory;  // See DiskOptions. Empty for none.
  std::optional<std::pair<WallTime, WallTime>> snapshot_interval;
};

// Overwrites existing NBD exports, runs the phases against them, and verifies them. With a
// write_log_directory, it leaves that last scan to run_external_verification().
void run_external_load(Report& report, const ExternalLoadOptions& options);

// Reads the exports fully, and verifies them against the logs in write_log_directory.
void run_external_verification(Report& report, const ExternalLoadOptions& options);

}  // namespace steadydisk::bench
