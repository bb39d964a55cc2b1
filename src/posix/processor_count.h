#pragma once

#include <cstddef>
#include <filesystem>

namespace steadydisk {

// The CPUs that this process can keep busy, by its affinity and its cgroups' quotas. At least 1.
// Only tests pass `root`.
size_t read_processor_count(const std::filesystem::path& root = "/");

}  // namespace steadydisk
