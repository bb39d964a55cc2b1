#pragma once

#include <map>
#include <vector>

#include "store/persistence/data_area.h"
#include "store/persistence/journal_format.h"

namespace steadydisk {

// Collects the inline data of replayed journal records, which may not have reached its slots.
class InlineReplay {
 public:
  // Call in journal order. False if the record is malformed.
  [[nodiscard]] bool add_record(const JournalRecord& record);
  // For a slot that has been reused without a record.
  void discard_block(Slot slot) { blocks_.erase(slot); }
  // Removes a bounded number of blocks, and returns the writes that store them. Empty at the end.
  std::vector<BlockWrite> take_writes();

 private:
  std::map<Slot, Buffer> blocks_;  // Only of slots that no later change has reused.
};

}  // namespace steadydisk
