#include "posix/cgroup.h"

#include <absl/strings/str_split.h>

#include <algorithm>

#include "posix/files.h"

namespace steadydisk {

std::vector<std::filesystem::path> list_cgroup_directories(const std::filesystem::path& root,
                                                           std::string_view controller) {
  std::vector<std::filesystem::path> directories;
  const std::string memberships = read_file(root / "proc/self/cgroup").value_or("");
  for (const absl::string_view line : absl::StrSplit(memberships, '\n')) {
    // HIERARCHY:CONTROLLERS:PATH. The hierarchy of cgroup v2 lists no controllers.
    const std::vector<std::string> fields = absl::StrSplit(line, absl::MaxSplits(':', 2));
    if (fields.size() != 3) {
      continue;
    }
    const std::vector<std::string> controllers = absl::StrSplit(fields[1], ',');
    if (!fields[1].empty() && std::ranges::count(controllers, controller) == 0) {
      continue;
    }
    const std::filesystem::path mount = root / "sys/fs/cgroup" / fields[1];
    for (std::filesystem::path cgroup = fields[2];; cgroup = cgroup.parent_path()) {
      directories.push_back(mount / cgroup.relative_path());
      if (!cgroup.has_relative_path()) {
        break;
      }
    }
  }
  return directories;
}

}  // namespace steadydisk
