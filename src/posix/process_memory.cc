#include "posix/process_memory.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <unistd.h>

#include <algorithm>

#include "posix/files.h"

namespace steadydisk {
namespace {

// A cgroup without a limit lacks the file, or has "max" in it. In a container, `mount` may be the
// cgroup itself, so that the directories of `cgroup` do not exist.
void lower_to_cgroup_limit(const std::filesystem::path& mount, std::filesystem::path cgroup,
                           const char* file_name, uint64_t& limit_bytes) {
  for (;; cgroup = cgroup.parent_path()) {
    const Result<std::string> text = read_file(mount / cgroup.relative_path() / file_name);
    if (uint64_t size_bytes = 0; text && absl::SimpleAtoi(*text, &size_bytes)) {
      limit_bytes = std::min(limit_bytes, size_bytes);
    }
    if (!cgroup.has_relative_path()) {
      return;
    }
  }
}

}  // namespace

uint64_t read_memory_limit(const std::filesystem::path& root) {
  uint64_t limit_bytes = sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE);
  const std::filesystem::path mount = root / "sys/fs/cgroup";
  const std::string memberships = read_file(root / "proc/self/cgroup").value_or("");
  for (const absl::string_view line : absl::StrSplit(memberships, '\n')) {
    // HIERARCHY:CONTROLLERS:PATH. The hierarchy of cgroup v2 lists no controllers.
    const std::vector<std::string> fields = absl::StrSplit(line, absl::MaxSplits(':', 2));
    if (fields.size() == 3 && fields[1].empty()) {
      lower_to_cgroup_limit(mount, fields[2], "memory.max", limit_bytes);
      lower_to_cgroup_limit(mount, fields[2], "memory.high", limit_bytes);
    } else if (fields.size() == 3 && fields[1] == "memory") {
      lower_to_cgroup_limit(mount / "memory", fields[2], "memory.limit_in_bytes", limit_bytes);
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
