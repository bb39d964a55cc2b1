#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/buffer.h"
#include "base/result.h"
#include "base/version.h"

// A journal record is whole blocks, and every sector of it validates itself. The payload is cut
// into pieces of one sector, which repeat until the blocks are full. Inline data and parity follow.
// A position counts blocks.
namespace steadydisk {

// Set in each generation of releases 0.1.0 and 0.2.0, which wrote a record in parallel with its
// data. Later releases clear it.
inline constexpr uint64_t kParallelWriteGenerationBit = 2;
// Otherwise, set if the last recovery found unreadable entries, and such a generation may have torn
// each of them.
inline constexpr uint64_t kTornEntriesGenerationBit = 4;
// Without kParallelWriteGenerationBit, set if the ring can hold sectors of earlier generations, as
// in release 0.2.1. Otherwise recovery has reset the ring, and such a sector is a late write of a
// replaced process.
inline constexpr uint64_t kInheritedRingGenerationBit = 8;
// Of a store that no recovery has opened.
inline constexpr uint64_t kInitialGeneration = 1;

struct JournalIdentity {
  uint64_t store_id = 0;
  uint64_t generation = 0;  // Zero in the sectors of encode_unwritten_block().
};

struct JournalRecord {
  std::vector<std::byte> payload;
  // A copy of the blocks that the payload's entries write. Empty if the record has none, or if a
  // piece of it is lost.
  Buffer inline_data;
  bool is_inline = false;
  // A sector has intact older contents, so the write of the record never completed.
  bool has_unwritten_sector = false;
  uint64_t position = 0;
  uint64_t durable_position = 0;  // As passed to encode_journal_record().
};

inline constexpr size_t kMaxInlineBlockCount = 128;
// A record of an older version has further copies of its payload instead of parity.
inline constexpr FormatVersion kJournalParityVersion = 4;
// From this version on, a record survives the loss of any one of its blocks, so it has at least
// two. A store of this version has no live record of an older one, and none that starts in the
// ring's last block.
inline constexpr FormatVersion kJournalBlockParityVersion = 5;

uint64_t count_journal_blocks(size_t payload_size, size_t inline_block_count,
                              FormatVersion version);

// Every record that starts below `durable_position` had been durable when this one was written.
Buffer encode_journal_record(JournalIdentity identity, uint64_t position, uint64_t durable_position,
                             std::span<const std::byte> payload,
                             std::span<const std::byte> inline_data, FormatVersion version);
// Empty records for the `block_count` blocks from `position` to the end of the ring.
Buffer encode_journal_padding(JournalIdentity identity, uint64_t position,
                              uint64_t durable_position, uint64_t block_count,
                              FormatVersion version);

// A block of the ring that the generation of `identity` has not written yet.
Buffer encode_unwritten_block(JournalIdentity identity);

// Checks the block that `position` maps to in a ring of `ring_block_count`. With `is_live` it must
// belong to a record at that position, and otherwise it may be of any earlier cycle.
bool is_journal_block_intact(std::span<const std::byte> block, JournalIdentity identity,
                             uint64_t ring_block_count, uint64_t position, bool is_live);

struct RecordLayout;

// Reads the records from an in-memory copy of the whole journal.
class JournalReader {
 public:
  enum class End : uint8_t {
    kClean,    // The next record was never written completely, so it was never acknowledged.
    kDamaged,  // The next record is unreadable, and may have been acknowledged.
  };

  // `start_position` and `version` are those of the superblock.
  JournalReader(Buffer journal, JournalIdentity identity, uint64_t start_position,
                FormatVersion version);

  // The next record, unless a piece of its payload is missing.
  std::optional<JournalRecord> read_record();
  uint64_t get_position() const { return position_; }
  // Call after read_record() has failed. Fails with kCorruption if a later record proves that the
  // next one was durable.
  Result<End> classify_end() const;

 private:
  struct Sector;

  // `number` counts sectors from the start of the record at `position_`.
  Sector read_sector(uint64_t number) const;
  // The first current sector of the record's first two blocks.
  std::optional<Sector> find_header_sector() const;
  // Fills `piece` from sector `number` or, if that is not current, from its parity class.
  bool read_piece(const RecordLayout& layout, size_t number, std::span<std::byte> piece) const;
  Buffer read_inline_data(const RecordLayout& layout) const;

  Buffer journal_;
  JournalIdentity identity_;
  bool has_block_parity_;
  uint64_t position_;
  uint64_t end_position_;
};

}  // namespace steadydisk
