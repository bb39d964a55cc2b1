#pragma once

#include <optional>
#include <span>
#include <vector>

#include "group/log_entry.h"

namespace steadydisk {

// The index of a group's initial state, which no entry has. A clone's copies of its origin's blocks
// are the versions with this index, so they sort below every write, trim and snapshot.
inline constexpr LogIndex kBaseIndex = 1;

enum class BaseState : uint8_t {
  kNone,     // The group is no clone.
  kCopying,  // Each member copies the base versions from the origin.
  kCopied,   // A member that lacks them has a gap at kBaseIndex.
};

// The part of a group's state that decides whether a request is admitted.
struct GroupHead {
  LogPosition position;  // Of the last entry reflected here.
  Fence fence;
  uint64_t last_sequence = 0;
  SnapshotEpoch snapshot_epoch = 0;
  Membership membership;
  BaseState base_state = BaseState::kNone;
  // The fence's revert has restored the blocks below this one. An empty mutation ends it.
  BlockNumber revert_cursor = 0;
  uint64_t volume_size_bytes = 0;  // The largest of any SnapshotUpdate.
  ImportMark import_mark;          // The newest of any SnapshotUpdate.

  STEADYDISK_FIELDS(position, fence, last_sequence, snapshot_epoch, membership, base_state,
                    revert_cursor, volume_size_bytes, import_mark)

  bool is_reverting() const { return fence.revert_epoch && revert_cursor < kBlocksPerGroup; }

  // `entry` must directly follow `position`.
  void apply_entry(const LogEntry& entry);
};

// Live snapshots that share one cut: each holds the newest version of every block at or below
// `index`.
struct SnapshotCut {
  Interval epochs;
  LogIndex index = 0;
  // Of the first SnapshotUpdate that covered the cut. Only kept for a catalog restore.
  uint64_t volume_size_bytes = 0;

  STEADYDISK_FIELDS(epochs, index, volume_size_bytes)
  bool operator==(const SnapshotCut&) const = default;
};

// The term of the entry at `index`, in a log that reaches it and whose latest terms begin at
// `term_starts`. None if the entry is older than those.
std::optional<Term> find_term(std::span<const LogPosition> term_starts, LogIndex index);

// Everything that a prefix of a group's log determines, except the block versions. The default
// value is the state of a replacement member that has received nothing.
struct GroupState {
  static constexpr size_t kMaxTermStarts = 32;

  GroupHead head;
  std::vector<SnapshotCut> snapshots;    // Ascending by epoch, and so by index.
  std::vector<LogPosition> term_starts;  // The first entry of each of the latest terms.

  STEADYDISK_FIELDS(head, snapshots, term_starts)

  // The state in which the first members of a new group are created.
  static GroupState make_initial(Membership membership, SnapshotEpoch snapshot_epoch,
                                 BaseState base_state = BaseState::kNone);

  // `entry` must directly follow `head.position`. A snapshot that it takes excludes its mutation.
  void apply_entry(const LogEntry& entry);

  // The index of the live snapshot `epoch`.
  std::optional<LogIndex> find_snapshot(SnapshotEpoch epoch) const;
  // True if a live snapshot holds a version written at `index` and replaced at `successor_index`.
  bool is_version_retained(LogIndex index, LogIndex successor_index) const;
  // The term of the entry at `index`, unless it is above `head.position` or before `term_starts`.
  std::optional<Term> find_term(LogIndex index) const;
  bool is_valid() const;
};

}  // namespace steadydisk
