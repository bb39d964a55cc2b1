#pragma once

#include <algorithm>
#include <optional>

#include "base/rare_path.h"
#include "store/block_store.h"

// How a member of any kind finds out that its store was rolled back.
namespace steadydisk {

// Keeps the mark of an earlier restart that has not been compared yet.
inline void record_restart(ReplicaMetadata& metadata, StoreMark mark) {
  RestartRecord& record = metadata.restart ? *metadata.restart : metadata.restart.emplace();
  if (record.mark == StoreMark{}) {
    record.mark = mark;
  }
}

// `recorded_mark` is the manager's record of the store.
inline void compare_restart_mark(RestartRecord& record, StoreMark recorded_mark) {
  if (record.mark < recorded_mark) {
    count_rare_path<"replication.rollback_detected">();
    record.is_rolled_back = true;
  }
  // The manager's record is about to advance, so the next start must compare its own mark.
  record.mark = {};
}

// True if the store may lack any durable change, a promise included.
inline bool may_have_lost_records(const RestartRecord& record) {
  return record.is_rolled_back || record.is_former_disk ||
         record.damaged_position == kUnknownPosition;
}

// True if the member's tail or restart record may be one that a release before 0.3.0 has torn or
// shortened. Recovery cannot tell those from lost acknowledged writes, so the cluster version rises
// to 4 only while this is false for every member. It becomes false when the restart check ends.
inline bool has_legacy_tail(const BlockStore& store, const StoredReplica& stored) {
  const LogPosition damaged_position =
      stored.get_metadata().restart.value_or(RestartRecord{}).damaged_position;
  return (damaged_position != LogPosition{} && damaged_position != kUnknownPosition) ||
         std::ranges::any_of(stored.get_log_tail(), [&](const LogEntry& entry) {
           return !entry.is_readable() &&
                  store.may_be_torn(stored.get_member_id(), entry.position.index);
         });
}

}  // namespace steadydisk
