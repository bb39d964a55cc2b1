#include "store/persistence/inline_replay.h"

#include "store/versions/change.h"

namespace steadydisk {
namespace {

constexpr size_t kMaxWriteCount = 128;

}  // namespace

bool InlineReplay::add_record(const JournalRecord& record) {
  if (blocks_.empty() && record.inline_data.empty()) {
    return true;
  }
  size_t data_offset = 0;
  Change change;
  for (Decoder decoder(record.payload); decoder.get_remaining_size() > 0;) {
    if (!decoder.decode(change)) {
      return false;
    }
    if (const auto* merge = std::get_if<change::MergeVersions>(&change)) {
      for (const change::MergedVersion& merged : merge->versions) {
        blocks_.erase(merged.version.slot);
      }
    } else {
      for (const Slot slot : get_payload_slots(change)) {
        blocks_.erase(slot);
        if (data_offset < record.inline_data.size()) {
          blocks_[slot] = record.inline_data.get_slice(data_offset, kBlockSize);
          data_offset += kBlockSize;
        }
      }
    }
  }
  return data_offset == record.inline_data.size();
}

std::vector<BlockWrite> InlineReplay::take_writes() {
  std::vector<BlockWrite> writes;
  while (!blocks_.empty() && writes.size() < kMaxWriteCount) {
    const auto block = blocks_.extract(blocks_.begin());
    append_slot_writes({&block.key(), 1}, std::move(block.mapped()), writes);
  }
  return writes;
}

}  // namespace steadydisk
