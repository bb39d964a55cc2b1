#pragma once

#include "simio/simulated_disk.h"
#include "store/persistence/journal_format.h"
#include "store/persistence/superblock.h"

namespace steadydisk {

// Cuts the power of a store's disk, with the largest damage that its format version tolerates.
inline void cut_store_power(SimulatedDisk& disk) {
  const auto has_block_parity = [&](uint64_t block) {
    const Result<Superblock> copy = decode_superblock(disk.get_durable_block(block).get_bytes());
    return copy && copy->format_version >= kJournalBlockParityVersion;
  };
  disk.lose_power(has_block_parity(0) || has_block_parity(kBlocksPerSuperblockCopy)
                      ? SimulatedDisk::PowerLossDamage::kBlock
                      : SimulatedDisk::PowerLossDamage::kSector);
}

}  // namespace steadydisk
