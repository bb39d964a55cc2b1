#pragma once

#include <cstddef>

namespace steadydisk {

// At -O2, GCC vectorizes the loop only if kSize is a multiple of the vector size.
template <size_t kSize>
void xor_bytes(std::byte* __restrict destination, const std::byte* __restrict source) {
  for (size_t offset = 0; offset < kSize; ++offset) {
    destination[offset] ^= source[offset];
  }
}

}  // namespace steadydisk
