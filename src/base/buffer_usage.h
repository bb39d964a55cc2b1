#pragma once

#include <cstddef>

namespace steadydisk {

// The memory of this thread's Buffers that are in use.
size_t get_used_buffer_bytes();

}  // namespace steadydisk
