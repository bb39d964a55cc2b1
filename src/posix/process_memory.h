#pragma once

#include <cstdint>
#include <filesystem>

namespace steadydisk {

// The host's memory, or the lowest limit of this process's cgroup and its ancestors if that is
// less. `root` holds proc/ and sys/.
uint64_t read_memory_limit(const std::filesystem::path& root = "/");

// The resident set of this process, or zero without /proc. It takes microseconds.
uint64_t read_resident_bytes();

}  // namespace steadydisk
