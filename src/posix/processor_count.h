#pragma once

#include <cstddef>

namespace steadydisk {

// The CPUs that this process can keep busy, by its affinity and its cgroups' quotas. At least 1.
size_t read_processor_count();

}  // namespace steadydisk
