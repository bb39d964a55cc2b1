#include "posix/process_memory.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <unistd.h>

#include <algorithm>

#include "posix/cgroup.h"
#include "posix/files.h"

namespace steadydisk {

uint64_t read_memory_limit(const std::filesystem::path& root) {
  uint64_t limit_bytes = sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE);
  for (const std::filesystem::path& directory : list_cgroup_directories(root, "memory")) {
    // A cgroup without a limit lacks the file, or has "max" in it.
    for (const char* name : {"memory.max", "memory.high", "memory.limit_in_bytes"}) {
      const Result<std::string> text = read_file(directory / name);
      if (uint64_t size_bytes = 0; text && absl::SimpleAtoi(*text, &size_bytes)) {
        limit_bytes = std::min(limit_bytes, size_bytes);
      }
    }
  }
  return limit_bytes;
}

uint64_t read_resident_bytes() {
  const std::vector<std::string> fields =
      absl::StrSplit(read_file("/proc/self/statm", /*max_bytes=*/256).value_or(""), ' ');
  uint64_t page_count = 0;
  return fields.size() > 1 && absl::SimpleAtoi(fields[1], &page_count)
             ? page_count * sysconf(_SC_PAGESIZE)
             : 0;
}

}  // namespace steadydisk
