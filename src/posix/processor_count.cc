#include "posix/processor_count.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <sched.h>

#include <algorithm>

#include "posix/cgroup.h"
#include "posix/files.h"

namespace steadydisk {

size_t read_processor_count(const std::filesystem::path& root) {
  cpu_set_t cpus{};
  sched_getaffinity(0, sizeof(cpus), &cpus);
  size_t count = CPU_COUNT(&cpus);
  for (const std::filesystem::path& directory : list_cgroup_directories(root, "cpu")) {
    // QUOTA and PERIOD, from cgroup v2 or v1. Without a limit, the quota is "max" or -1.
    std::string text;
    for (const char* name : {"cpu.max", "cpu.cfs_quota_us", "cpu.cfs_period_us"}) {
      text += read_file(directory / name).value_or("") + " ";
    }
    const std::vector<std::string> fields =
        absl::StrSplit(text, absl::ByAnyChar(" \n"), absl::SkipEmpty());
    size_t quota = 0;
    size_t period = 0;
    if (fields.size() == 2 && absl::SimpleAtoi(fields[0], &quota) &&
        absl::SimpleAtoi(fields[1], &period) && period > 0) {
      count = std::min(count, quota / period);
    }
  }
  return std::max<size_t>(count, 1);
}

}  // namespace steadydisk
