#pragma once

#include "store/persistence/journal_format.h"
#include "store/store_test_harness.h"

namespace steadydisk {

// Changes the journal's copies of the test data `block`, and keeps their sectors valid, so that a
// recovery does not repair the slots. Returns whether it found any.
inline bool corrupt_inline_copies(SimulatedDisk& disk, const Buffer& block) {
  constexpr size_t kSectorSize = SimulatedDisk::kSectorSize;
  SimulatedDisk::Image image = disk.get_image();
  const Result<Superblock> superblock = decode_superblock(disk.get_durable_block(0).get_bytes());
  const BlockRing ring = superblock ? Geometry(superblock->block_count).journal : BlockRing{};
  bool has_copy = false;
  for (uint64_t position = 0; position < ring.block_count; ++position) {
    Buffer& contents = image.at(ring.get_block(position));
    contents = Buffer::copy_from(contents.get_bytes());
    for (size_t offset = 0; offset < kBlockSize; offset += kSectorSize) {
      const auto sector = contents.get_bytes().subspan(offset, kSectorSize);
      if (std::ranges::equal(sector.last(kSectorSize / 2),
                             block.get_bytes().first(kSectorSize / 2))) {
        sector.back() ^= std::byte{1};
        const uint64_t hash = compute_hash(sector.subspan(sizeof(uint64_t)), superblock->store_id);
        std::memcpy(sector.data(), &hash, sizeof(hash));
        has_copy = true;
      }
    }
  }
  if (has_copy) {
    disk.restore_image(std::move(image));
  }
  return has_copy;
}

// Corrupts each stored copy of the test data of `block` and `seed`. Returns the number of slots,
// or 1 if only the journal has the data.
inline int corrupt_test_data(SimulatedDisk& disk, BlockNumber block, uint64_t seed) {
  const Buffer data = make_test_data({block, 1}, seed);
  const bool is_inline = corrupt_inline_copies(disk, data);
  int slot_count = 0;
  for (const auto& [slot, contents] : SimulatedDisk::Image(disk.get_image())) {
    if (std::ranges::equal(contents.get_bytes(), data.get_bytes())) {
      disk.corrupt_block(slot * kBlockSize);
      ++slot_count;
    }
  }
  return std::max(slot_count, is_inline ? 1 : 0);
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
                       superblock.journal_start, superblock.format_version);
  superblock.generation |= kParallelWriteGenerationBit;
  while (const std::optional<JournalRecord> record = reader.read_record()) {
    // The layout of version 5 stays, because it determines the positions of the records.
    const bool has_block_parity = superblock.format_version >= kJournalBlockParityVersion &&
                                  reader.get_position() - record->position > 1;
    const Buffer blocks =
        encode_journal_record({superblock.store_id, superblock.generation}, record->position,
                              std::min(record->durable_position, first_in_flight_position),
                              record->payload, record->inline_data.get_bytes(),
                              has_block_parity ? superblock.format_version : kOldestVersion);
    for (size_t offset = 0; offset < blocks.size(); offset += kBlockSize) {
      image[geometry.journal.get_block(record->position + offset / kBlockSize)] =
          blocks.get_slice(offset, kBlockSize);
    }
  }
  image[0] = image[kBlocksPerSuperblockCopy] = encode_superblock(superblock);
  disk.restore_image(std::move(image));
}

}  // namespace steadydisk
