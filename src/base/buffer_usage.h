#pragma once

#include <cstddef>

namespace steadydisk {

// The memory of the Buffers that this thread has allocated, less that of those it has released.
size_t get_used_buffer_bytes();

}  // namespace steadydisk
