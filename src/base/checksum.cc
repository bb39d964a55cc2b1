#include "base/checksum.h"

#include <xxhash.h>

namespace steadydisk {

uint64_t compute_hash(std::span<const std::byte> bytes, uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

}  // namespace steadydisk
