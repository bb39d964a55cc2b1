#pragma once

#include <cstdint>
#include <filesystem>
#include <limits>

namespace steadydisk {

// Of this process's cgroup and its ancestors.
struct CpuQuota {
  double cpu_count = std::numeric_limits<double>::infinity();  // The lowest quota over its period.
  uint64_t throttled_period_count = 0;                         // The sum of those with a quota.
};

// Blocks. Only tests pass `root`, which holds proc/ and sys/.
CpuQuota read_cpu_quota(const std::filesystem::path& root = "/");

}  // namespace steadydisk
