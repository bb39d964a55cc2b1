#pragma once

#include "store/persistence/journal_format.h"
#include "store/store_test_harness.h"

namespace steadydisk {

// Flips a bit in each slot that holds the test data of `block` and `seed`. Returns their number.
inline int corrupt_test_data(SimulatedDisk& disk, BlockNumber block, uint64_t seed) {
  const Buffer data = make_test_data({block, 1}, seed);
  int slot_count = 0;
  for (const auto& [slot, contents] : SimulatedDisk::Image(disk.get_image())) {
    if (std::ranges::equal(contents.get_bytes(), data.get_bytes())) {
      disk.corrupt_block(slot * kBlockSize);
      ++slot_count;
    }
  }
  return slot_count;
}

// Rewrites the superblocks and the journal with kParallelWriteGenerationBit. The records from
// `first_in_flight_position` on were all in flight at the power loss, so none confirms another.
inline void convert_to_older_release(
    SimulatedDisk& disk, uint64_t first_in_flight_position = std::numeric_limits<uint64_t>::max()) {
  SimulatedDisk::Image image = disk.get_image();
  Superblock superblock = decode_superblock(image.at(0).get_bytes()).value();
  const Geometry geometry(superblock.block_count);
  const Buffer journal = Buffer::allocate(geometry.journal.block_count * kBlockSize);
  for (uint64_t position = 0; position < geometry.journal.block_count; ++position) {
    std::ranges::copy(image.at(geometry.journal.get_block(position)).get_bytes(),
                      journal.data() + position * kBlockSize);
  }
  JournalReader reader(journal, {superblock.store_id, superblock.generation},
                       superblock.journal_start);
  superblock.generation |= kParallelWriteGenerationBit;
  while (const std::optional<JournalRecord> record = reader.read_record()) {
    const Buffer blocks =
        encode_journal_record({superblock.store_id, superblock.generation}, record->position,
                              std::min(record->durable_position, first_in_flight_position),
                              record->payload, record->inline_data.get_bytes(), kOldestVersion);
    for (size_t offset = 0; offset < blocks.size(); offset += kBlockSize) {
      image[geometry.journal.get_block(record->position + offset / kBlockSize)] =
          blocks.get_slice(offset, kBlockSize);
    }
  }
  image[0] = image[kBlocksPerSuperblockCopy] = encode_superblock(superblock);
  disk.restore_image(std::move(image));
}

}  // namespace steadydisk
