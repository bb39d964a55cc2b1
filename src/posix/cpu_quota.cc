#include "posix/cpu_quota.h"

#include <algorithm>
#include <sstream>

#include "posix/cgroup.h"
#include "posix/files.h"

namespace steadydisk {
namespace {

uint64_t read_throttled_period_count(const std::filesystem::path& directory) {
  std::istringstream statistics(read_file(directory / "cpu.stat").value_or(""));
  uint64_t count = 0;
  for (std::string name; statistics >> name >> count;) {
    if (name == "nr_throttled") {
      return count;
    }
  }
  return 0;
}

}  // namespace

CpuQuota read_cpu_quota(const std::filesystem::path& root) {
  CpuQuota result;
  for (const std::filesystem::path& directory : list_cgroup_directories(root, "cpu")) {
    // QUOTA and PERIOD, from cgroup v2 or v1. Without a limit, the quota is "max" or -1.
    std::stringstream text;
    for (const char* name : {"cpu.max", "cpu.cfs_quota_us", "cpu.cfs_period_us"}) {
      text << read_file(directory / name).value_or("") << ' ';
    }
    double quota = 0;
    double period = 0;
    if (text >> quota >> period && quota > 0 && period > 0) {
      result.cpu_count = std::min(result.cpu_count, quota / period);
      result.throttled_period_count += read_throttled_period_count(directory);
    }
  }
  return result;
}

}  // namespace steadydisk
