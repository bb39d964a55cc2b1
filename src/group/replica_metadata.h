#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/interval_set.h"
#include "group/block_version.h"
#include "group/layout.h"
#include "group/types.h"

namespace steadydisk {

// How far one store has advanced. A store that presents a lower mark than it has reported before
// has been rolled back.
struct StoreMark {
  uint64_t start_count = 0;
  uint64_t journal_sequence = 0;

  STEADYDISK_FIELDS(start_count, journal_sequence)
  auto operator<=>(const StoreMark&) const = default;
};

// Present from a restart until the member has shown that it lost no promise or acknowledgement.
struct RestartRecord {
  // The store's mark at the earliest restart that is still unverified.
  StoreMark mark;
  // The highest entry that the member may have acknowledged but could not read back.
  LogPosition damaged_position;
  // The manager's record of the store is above `mark`.
  bool is_rolled_back = false;
  // An older image of the store has run in its place, without a vote that a manager knows of. No
  // record of the manager vouches for the member.
  bool is_former_disk = false;

  STEADYDISK_FIELDS(mark, damaged_position, is_rolled_back)
  STEADYDISK_FIELDS_SINCE(5, is_former_disk)
};

// A resumable scan that fetches the versions in `indexes` from other members.
struct FillProgress {
  IntervalSet indexes;
  VersionCursor cursor;
  // The highest applied index of any source so far. A source omits the versions that it has
  // replaced, so the scan closes its gaps only after the member has applied this far.
  LogIndex required_index = 0;

  STEADYDISK_FIELDS(indexes, cursor, required_index)
};

// What the manager said about the group when it created the member. See proto::ReplicaLabel.
struct ReplicaLabel {
  uint64_t volume_id = 0;
  uint32_t group_index = 0;
  uint64_t volume_size_bytes = 0;
  uint64_t origin_volume_id = 0;
  SnapshotEpoch origin_snapshot_epoch = 0;
  VolumeLayout layout;
  std::string wrapped_key;

  STEADYDISK_FIELDS(volume_id, group_index, volume_size_bytes, origin_volume_id,
                    origin_snapshot_epoch)
  STEADYDISK_FIELDS_SINCE(kSmallStripeVersion, layout, wrapped_key)
};

// Lost versions that one entry has written to consecutive blocks.
struct LostVersionRun {
  BlockRange blocks;
  LogIndex index = 0;

  STEADYDISK_FIELDS(blocks, index)
  bool operator==(const LostVersionRun&) const = default;
};

// A member's own durable state, which is not replicated.
struct ReplicaMetadata {
  // The member has refused, or will refuse, every entry of a primary with a lower term.
  Term promised_term = 0;
  // Committed indexes that the member skipped. It is complete when this is empty.
  IntervalSet gaps;
  FillProgress fill;
  std::optional<RestartRecord> restart;
  // In a clone, how far the member has copied its origin.
  VersionCursor base_cursor;
  ReplicaLabel label;
  IntervalSet unrepaired_blocks;  // See UnrepairedBlocks.
  // The member is a spare. It has a log tail and no versions: applying an entry drops it.
  bool is_spare = false;
  // The voter's entries through it may have been acknowledged with the spare's as the second copy.
  LogPosition hedged_position;
  // The member may have applied an entry that its group dropped, so its gaps must never close.
  bool has_unverified_history = false;
  // The voter may use a promise up to this term before that is durable.
  Term reserved_term = 0;
  std::vector<LostVersionRun> lost_versions;  // The first of UnrepairedBlocks' lost versions.

  STEADYDISK_FIELDS(promised_term, gaps, fill, restart, base_cursor, label, unrepaired_blocks)
  STEADYDISK_FIELDS_SINCE(2, is_spare, hedged_position)
  STEADYDISK_FIELDS_SINCE(4, has_unverified_history, reserved_term)
  STEADYDISK_FIELDS_SINCE(5, lost_versions)
};

}  // namespace steadydisk
