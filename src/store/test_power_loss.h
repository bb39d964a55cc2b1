#pragma once

#include "simio/simulated_disk.h"
#include "store/persistence/journal_format.h"
#include "store/persistence/superblock.h"

namespace steadydisk {

// Cuts the power of a store's disk, with the largest damage that its format version tolerates.
// `first_blocks` are those of its shards.
inline void cut_store_power(SimulatedDisk& disk, const std::vector<uint64_t>& first_blocks = {0}) {
  const auto has_block_parity = [&](uint64_t block) {
    const Result<Superblock> copy = decode_superblock(disk.get_durable_block(block).get_bytes());
    return copy && copy->format_version >= kJournalBlockParityVersion;
  };
  const bool tolerates_blocks = std::ranges::all_of(first_blocks, [&](uint64_t block) {
    return has_block_parity(block) || has_block_parity(block + kBlocksPerSuperblockCopy);
  });
  disk.lose_power(tolerates_blocks ? SimulatedDisk::PowerLossDamage::kBlock
                                   : SimulatedDisk::PowerLossDamage::kSector);
}

}  // namespace steadydisk
