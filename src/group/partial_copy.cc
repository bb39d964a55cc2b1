#include "group/partial_copy.h"

#include <algorithm>
#include <span>

namespace steadydisk {

// NOLINTNEXTLINE(readability-make-member-function-const): a const Buffer has mutable bytes.
void PartialCopy::invalidate_block(uint32_t offset) {
  const std::span<std::byte> block =
      write.data.get_bytes().subspan(size_t{offset} * kBlockSize, kBlockSize);
  std::ranges::fill(block, std::byte{0});
  if (compute_checksum(block) == write.checksums[offset]) {
    block[0] = std::byte{1};
  }
}

uint32_t PartialCopy::compute_intact_mask() const {
  const ChecksumList checksums = compute_block_checksums(write.data);
  uint32_t mask = 0;
  for (uint32_t offset = 0; offset < write.blocks.count; ++offset) {
    mask |= checksums[offset] == write.checksums[offset] ? 1U << offset : 0;
  }
  return mask;
}

}  // namespace steadydisk
