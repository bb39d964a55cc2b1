#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

namespace steadydisk {

// XXH3. Unlike a CRC, it distinguishes blocks that end in their own CRC32C.
uint64_t compute_hash(std::span<const std::byte> bytes, uint64_t seed = 0);

// The low 32 bits of compute_hash(bytes).
using Checksum = uint32_t;
inline Checksum compute_checksum(std::span<const std::byte> bytes) {
  return static_cast<Checksum>(compute_hash(bytes));
}

}  // namespace steadydisk
