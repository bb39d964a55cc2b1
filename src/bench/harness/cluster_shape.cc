#include "bench/harness/cluster_shape.h"

#include <algorithm>
#include <cmath>

namespace steadydisk::bench {

ClusterShape scale_shape(ClusterShape shape, const BenchOptions& options) {
  constexpr uint32_t kMinimumDiskCount = 12;
  constexpr uint64_t kMinimumCapacityBytes = 128 * kMiB;
  const auto round_size = [](double size_bytes, uint64_t step_bytes) {
    return std::max<uint64_t>(1, std::llround(size_bytes / step_bytes)) * step_bytes;
  };
  const double total_bytes = options.scale * shape.disk_count * shape.disk_bytes;
  shape.disk_count = std::max(std::min(kMinimumDiskCount, shape.disk_count),
                              scale_count(shape.disk_count, options));
  shape.disk_bytes = round_size(total_bytes / shape.disk_count, std::min(kMiB, shape.disk_bytes));
  shape.capacity_bytes =
      std::max(kMinimumCapacityBytes, round_size(options.scale * shape.capacity_bytes, kMiB));
  shape.iops *= options.scale;
  shape.gateway_count = scale_count(shape.gateway_count, options);
  shape.thread_count = options.thread_count.value_or(scale_count(shape.thread_count, options));
  for (const auto& [key, value] : options.node_settings) {
    shape.node_settings[key] = value;
  }
  return shape;
}

std::filesystem::path get_parent_directory(const ClusterShape& shape, const BenchOptions& options) {
  return options.directory.value_or(shape.is_on_disk ? "/var/tmp" : "/dev/shm");
}

Duration scale_duration(Duration duration, const BenchOptions& options) {
  return from_seconds(to_seconds(duration) * std::sqrt(options.scale));
}

uint32_t scale_count(uint32_t count, const BenchOptions& options) {
  // The tolerance keeps 20 * 0.05 from becoming 2.
  return std::max(1.0, std::ceil(count * options.scale - 1e-6));
}

}  // namespace steadydisk::bench
