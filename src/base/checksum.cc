#include "base/checksum.h"

#include <xxhash.h>
#ifdef __x86_64__
// Selects AVX2 or AVX-512 at run time, for the same hash values. The default is SSE2.
#include <xxh_x86dispatch.h>
#endif

namespace steadydisk {

uint64_t compute_hash(std::span<const std::byte> bytes, uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

}  // namespace steadydisk
