#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <mutex>
#include <optional>
#include <set>

#include "store/persistence/journal_format.h"
#include "store/versions/change.h"

namespace steadydisk {

// Finds proof that an unreadable entry of a log tail was never durable, and so never acknowledged.
// Batches complete in order, so one unwritten sector or slot is proof for its batch and all later
// ones. A slot is unwritten if it holds its previous contents, in a generation that has
// kParallelWriteGenerationBit.
class TornWriteDetector {
 public:
  // Reads the records of `reader`, and keeps those that no later record shows to be durable.
  explicit TornWriteDetector(JournalReader reader);

  // Records that `slot` once held data with `checksum`. Any thread may call it.
  void record_released_slot(Slot slot, Checksum checksum);
  // `slot` belongs to the tail entry at `position`, was read without an error, and holds `block`,
  // which fails the entry's checksum. Call after the last record_released_slot().
  void record_mismatch(MemberId member_id, LogPosition position, Slot slot,
                       std::span<const std::byte> block);
  bool is_torn(MemberId member_id, LogPosition position) const;
  // False if a later record or a checkpoint shows that the entry was durable.
  bool may_be_torn(MemberId member_id, LogPosition position) const {
    return appends_.contains({member_id, position});
  }

 private:
  struct Append {
    uint64_t record_position = 0;
    bool is_inline = false;
    bool is_replacement = false;
  };

  void add_record(const JournalRecord& record);

  std::map<std::pair<MemberId, LogPosition>, Append> appends_;
  // For each slot of `appends_`. The keys are constant, and `mutex_` guards the values.
  absl::flat_hash_map<Slot, std::set<Checksum>> previous_checksums_;
  std::mutex mutex_;
  uint64_t first_incomplete_position_ = std::numeric_limits<uint64_t>::max();
};

}  // namespace steadydisk
