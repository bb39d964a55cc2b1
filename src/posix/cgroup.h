#pragma once

#include <filesystem>
#include <string_view>
#include <vector>

namespace steadydisk {

// The directories of this process's cgroup and of its ancestors, in cgroup v2 and in the v1
// hierarchy of `controller`. `root` holds proc/ and sys/. In a container, the mount may be the
// cgroup itself, so that some of them do not exist.
std::vector<std::filesystem::path> list_cgroup_directories(const std::filesystem::path& root,
                                                           std::string_view controller);

}  // namespace steadydisk
