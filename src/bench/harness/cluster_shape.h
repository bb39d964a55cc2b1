#pragma once

#include <cstdint>
#include <string>

#include "bench/harness/bench_options.h"
#include "bench/load/traffic.h"

namespace steadydisk::bench {

inline constexpr uint64_t kMiB = uint64_t{1} << 20;
inline constexpr uint64_t kGiB = uint64_t{1} << 30;
inline constexpr Duration kPhaseDuration = 30s;

struct ClusterShape {
  uint32_t node_count = 0;
  uint32_t nodes_per_host = 1;
  uint32_t shard_count = 1;
  uint32_t rack_count = 0;
  uint64_t capacity_bytes = 0;  // Of each node.
  // If not zero, the stores are sparse files, each of which is expected to need this much.
  uint64_t sparse_store_bytes = 0;
  std::string device_profile;
  uint32_t gateway_count = 4;
  uint32_t disk_count = 0;
  uint64_t disk_bytes = 0;
  // If not zero, each volume has this many extents, and `disk_bytes` are spread evenly over them.
  uint32_t sparse_extent_count = 0;
  double iops = 0;
  bool is_on_disk = false;  // Otherwise on tmpfs.
  uint32_t unit_bytes = 4096;
  uint32_t thread_count = 4;  // Of the load generator.
  SettingOverrides node_settings;
  Duration phase_duration = kPhaseDuration;  // Of a storm's phases. scale_shape() keeps it.
  std::optional<ClusterHosts> hosts;

  OpenLoopTraffic get_default_traffic() const { return {.requests_per_second = iops}; }
};

// Applies the scale and the settings of `options`. The node count does not change.
ClusterShape scale_shape(ClusterShape shape, const BenchOptions& options);
// The directory in which the cluster gets its own.
std::filesystem::path get_parent_directory(const ClusterShape& shape, const BenchOptions& options);
Duration scale_duration(Duration duration, const BenchOptions& options);
// Rounds up.
uint32_t scale_count(uint32_t count, const BenchOptions& options);

}  // namespace steadydisk::bench
