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

// A mutation with a Doubt.
struct DoubtfulWrite {
  LogPosition position;
  BlockRange blocks;
  Doubt doubt;
  // Its sequence number while the gateway may still resend the data. Zero after a later fence, or
  // after a later mutation of its blocks, which a gateway sends only once this one is answered.
  uint64_t resendable_sequence = 0;

  STEADYDISK_FIELDS(position, blocks, doubt, resendable_sequence)
  bool operator==(const DoubtfulWrite&) const = default;
};

// The part of a group's state that decides whether a request is admitted.
struct GroupHead {
  // Beyond it the oldest record is dropped, and its blocks count as ordinary corrupt ones.
  static constexpr size_t kMaxDoubtfulWriteCount = 256;

  LogPosition position;  // Of the last entry reflected here.
  Fence fence;
  uint64_t last_sequence = 0;
  SnapshotEpoch snapshot_epoch = 0;
  Membership membership;
  BaseState base_state = BaseState::kNone;
  // The fence's revert has restored the blocks below this one. An empty mutation ends it.
  BlockNumber revert_cursor = 0;
  uint64_t volume_size_bytes = 0;  // The largest of any SnapshotUpdate.
  // The newest mark of any SnapshotUpdate is in one of these two.
  ImportMark import_mark;
  std::optional<CatalogMark> catalog_mark;
  // Ascending. A member that has applied the original write has no record of its substitute.
  std::vector<DoubtfulWrite> doubtful_writes;
  std::optional<VolumeDescription> description;  // The newest of any SnapshotUpdate.

  STEADYDISK_FIELDS(position, fence, last_sequence, snapshot_epoch, membership, base_state,
                    revert_cursor, volume_size_bytes, import_mark)
  STEADYDISK_FIELDS_SINCE(2, doubtful_writes)
  STEADYDISK_FIELDS_SINCE(4, catalog_mark)
  STEADYDISK_FIELDS_SINCE(5, description)

  bool is_reverting() const { return fence.revert_epoch && revert_cursor < kBlocksPerGroup; }
  // Null unless the entry at `index` is doubtful.
  const Doubt* find_doubt(LogIndex index) const;
  // The element of Doubt::previous_indexes for `block` of the doubtful write at `index`.
  std::optional<LogIndex> find_previous_index(LogIndex index, BlockNumber block) const;
  bool has_previous_indexes() const;
  // True if the log has the mutation with `sequence` of the current attachment, with its data.
  bool contains_mutation(uint64_t sequence) const;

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

// The term of the entry at `index`, in a log that reaches it and whose terms begin at
// `term_starts`. None if the entry is older than those, or follows a start with term 0.
std::optional<Term> find_term(std::span<const LogPosition> term_starts, LogIndex index);

// Everything that a prefix of a group's log determines, except the block versions. The default
// value is the state of a replacement member that has received nothing.
struct GroupState {
  // The latest terms, which are never dropped. A HistoryTrimmer drops the others.
  static constexpr size_t kMaxTermStarts = 32;

  GroupHead head;
  std::vector<SnapshotCut> snapshots;  // Ascending by epoch, and so by index.
  // The first entry of each retained term, which differs among members. Term 0 stands for a run of
  // dropped terms.
  std::vector<LogPosition> term_starts;

  STEADYDISK_FIELDS(head, snapshots, term_starts)

  // The state in which the first members of a new group are created.
  static GroupState make_initial(Membership membership, SnapshotEpoch snapshot_epoch,
                                 BaseState base_state = BaseState::kNone);

  // `entry` must directly follow `head.position`. A snapshot that it takes excludes its mutation.
  void apply_entry(const LogEntry& entry);
  // Forgets the term that begins at `start_index`, if there is one and it is not the last.
  void drop_term(LogIndex start_index);

  // The index of the live snapshot `epoch`.
  std::optional<LogIndex> find_snapshot(SnapshotEpoch epoch) const;
  // True if a live snapshot or a doubtful write holds a version written at `index` and replaced at
  // `successor_index`.
  bool is_version_retained(LogIndex index, LogIndex successor_index) const;
  // The term of the entry at `index`, unless it is above `head.position` or was dropped.
  std::optional<Term> find_term(LogIndex index) const;
  // `term_starts`, and the positions of the doubtful writes whose terms were dropped.
  std::vector<LogPosition> list_known_terms() const;
  bool is_valid() const;
};

}  // namespace steadydisk
