#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/buffer.h"
#include "base/result.h"

// A journal record is whole blocks, and every sector of it validates itself. The payload is cut
// into pieces of one sector, which repeat until the blocks are full. A position counts blocks.
namespace steadydisk {

struct JournalIdentity {
  uint64_t store_id = 0;
  uint64_t generation = 0;  // Zero in the sectors that formatting writes.
};

uint64_t count_journal_blocks(size_t payload_size);

// Every record that starts below `durable_position` had been durable when this one was written.
Buffer encode_journal_record(JournalIdentity identity, uint64_t position, uint64_t durable_position,
                             std::span<const std::byte> payload);

// Checks the block that `position` maps to in a ring of `ring_block_count`. With `is_live` it must
// belong to a record at that position, and otherwise it may be of any earlier cycle.
bool is_journal_block_intact(std::span<const std::byte> block, JournalIdentity identity,
                             uint64_t ring_block_count, uint64_t position, bool is_live);

// Reads the records from an in-memory copy of the whole journal.
class JournalReader {
 public:
  enum class End : uint8_t {
    kClean,    // The next record was never written completely, so it was never acknowledged.
    kDamaged,  // The next record is unreadable, and may have been acknowledged.
  };

  JournalReader(Buffer journal, JournalIdentity identity, uint64_t start_position);

  // The next payload, unless a piece of it is missing.
  std::optional<std::vector<std::byte>> read_record();
  uint64_t get_position() const { return position_; }
  // Call after read_record() has failed. Fails with kCorruption if a later record proves that the
  // next one was durable.
  Result<End> classify_end() const;

 private:
  struct Sector;

  // `number` counts sectors from the start of the record at `position_`.
  Sector read_sector(uint64_t number) const;
  std::optional<uint32_t> find_payload_size() const;

  Buffer journal_;
  JournalIdentity identity_;
  uint64_t position_;
  uint64_t end_position_;
};

}  // namespace steadydisk
