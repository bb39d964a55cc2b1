#include "store/persistence/torn_write_detector.h"

#include <algorithm>
#include <deque>

#include "io/fill_pattern.h"

namespace steadydisk {

TornWriteDetector::TornWriteDetector(JournalReader reader) {
  std::deque<JournalRecord> records;
  while (std::optional<JournalRecord> record = reader.read_record()) {
    while (!records.empty() && records.front().position < record->durable_position) {
      records.pop_front();
    }
    records.push_back(std::move(*record));
  }
  for (const JournalRecord& record : records) {
    add_record(record);
  }
}

// The replay reports a malformed change.
void TornWriteDetector::add_record(const JournalRecord& record) {
  if (record.has_unwritten_sector) {
    first_incomplete_position_ = std::min(first_incomplete_position_, record.position);
  }
  Change change;
  for (Decoder decoder(record.payload);
       decoder.get_remaining_size() > 0 && decoder.decode(change);) {
    if (const auto* append = std::get_if<change::AppendEntry>(&change)) {
      appends_[{append->member_id, append->entry.position}] = {record.position, record.is_inline,
                                                               append->is_replacement};
      for (const Slot slot : append->slots) {
        previous_checksums_.try_emplace(slot);
      }
    }
  }
}

void TornWriteDetector::record_released_slot(Slot slot, Checksum checksum) {
  if (const auto entry = previous_checksums_.find(slot); entry != previous_checksums_.end()) {
    const std::scoped_lock lock(mutex_);
    entry->second.insert(checksum);
  }
}

void TornWriteDetector::record_mismatch(MemberId member_id, LogPosition position, Slot slot,
                                        std::span<const std::byte> block) {
  const auto append = appends_.find({member_id, position});
  // An inline batch is acknowledged before its slots are written.
  if (append == appends_.end() || append->second.is_inline) {
    return;
  }
  // A device that has lost the mapping of a flushed block returns zeros.
  if (std::ranges::all_of(block, [](std::byte byte) { return byte == std::byte{0}; })) {
    return;
  }
  const std::set<Checksum>& checksums = previous_checksums_.at(slot);
  const bool is_unwritten = checksums.empty() ? std::ranges::equal(block, kFillPatternBlock)
                                              : checksums.contains(compute_checksum(block));
  if (is_unwritten) {
    first_incomplete_position_ =
        std::min(first_incomplete_position_, append->second.record_position);
  }
}

// The entry that a replacement replaces may have been acknowledged.
bool TornWriteDetector::is_torn(MemberId member_id, LogPosition position) const {
  const auto append = appends_.find({member_id, position});
  return append != appends_.end() && !append->second.is_replacement &&
         append->second.record_position >= first_incomplete_position_;
}

}  // namespace steadydisk
