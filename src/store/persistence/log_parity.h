#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "store/persistence/superblock.h"
#include "store/persistence/xor_bytes.h"

namespace steadydisk {

// From this version, the superblock names the parity of its log and a copy of its overflow index.
inline constexpr FormatVersion kLogParityVersion = 5;

// The XOR of a set of pages of the checkpoint log, with one block for each residue of their
// positions. It thus determines any kBlockCount consecutive pages from all the others.
class LogParity {
 public:
  static constexpr uint64_t kBlockCount = 4;

  // The parity alternates between the ends of the two halves of the superblock area, so that a
  // checkpoint never overwrites that of the durable `superblock`.
  static Slot get_next_first_block(const Superblock& superblock) {
    constexpr Slot kFirstBlock = kBlocksPerSuperblockCopy - kBlockCount;
    return kFirstBlock +
           (superblock.log_parity.block == kFirstBlock ? kBlocksPerSuperblockCopy : 0);
  }

  // Adds the pages that start at `position` to the set, or removes them if it has them.
  void xor_pages(uint64_t position, std::span<const std::byte> pages) {
    for (; !pages.empty(); pages = pages.subspan(kBlockSize), ++position) {
      xor_bytes<kBlockSize>(&bytes_[position % kBlockCount * kBlockSize], pages.data());
    }
  }

  // It is the page at `position` if the set has no other page with that residue.
  std::span<const std::byte> get_block(uint64_t position) const {
    return get_bytes().subspan(position % kBlockCount * kBlockSize, kBlockSize);
  }
  std::span<const std::byte> get_bytes() const { return bytes_; }

 private:
  std::array<std::byte, kBlockCount * kBlockSize> bytes_{};
};

}  // namespace steadydisk
