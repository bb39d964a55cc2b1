#pragma once

#include <deque>
#include <map>
#include <utility>
#include <vector>

#include "store/versions/change.h"
#include "store/versions/version_map.h"

namespace steadydisk {

// What the store knows of one replica. Live changes and replayed ones take the same path.
class ReplicaState {
 public:
  // What applying a change asks of the rest of the store.
  struct Effects {
    std::vector<Slot>& released_slots;
    // As in RetentionContext.
    FormatVersion format_version = kOldestVersion;
    const ReleaseObserver* on_release = nullptr;
    bool needs_reclaim = false;  // Some retained versions may no longer be needed.
  };

  // By position and holder.
  using PartialCopyMap = std::map<std::pair<LogPosition, MemberId>, change::SavePartialCopy>;

  explicit ReplicaState(MemberId member_id) : member_id_(member_id) {}

  MemberId get_member_id() const { return member_id_; }
  GroupId get_group_id() const { return group_id_; }
  const GroupState& get_applied_state() const { return applied_state_; }
  const ReplicaMetadata& get_metadata() const { return metadata_; }
  const std::deque<LogEntry>& get_tail() const { return tail_; }
  const std::deque<SlotList>& get_tail_slots() const { return tail_slots_; }
  // The slot and the checksum of each block of a tail entry.
  absl::InlinedVector<StoredVersion, 4> list_tail_versions(size_t tail_offset) const;
  const PartialCopyMap& get_partial_copies() const { return partial_copies_; }
  // Recovery attaches the data that it has read.
  PartialCopyMap& get_partial_copies() { return partial_copies_; }
  size_t get_partial_copy_slot_count() const { return partial_copy_usage_.slot_count; }
  const VersionMap& get_versions() const { return versions_; }
  // Includes the tail, the partial copies and the metadata.
  VersionUsage get_usage() const;
  change::DefineReplica make_image() const;
  // Passes all slots of the replica to `visitor`, in several parts.
  void visit_slots(absl::FunctionRef<void(std::span<const Slot>)> visitor) const;

  // Each returns false if the change is malformed or does not fit the current state.
  bool apply_change(change::DefineReplica& change, Effects& effects);
  bool apply_change(change::SetMetadata& change, Effects& effects);
  bool apply_change(change::AppendEntry& change, Effects& effects);
  bool apply_change(change::TruncateLog& change, Effects& effects);
  bool apply_change(change::ApplyEntry& change, Effects& effects);
  bool apply_change(change::InstallState& change, Effects& effects);
  bool apply_change(change::MergeVersions& change, Effects& effects);
  bool apply_change(change::ReclaimVersions& change, Effects& effects);
  bool apply_change(change::DefineVersions& change, Effects& effects);
  bool apply_change(change::DefineThinExtents& change, Effects& effects);
  bool apply_change(change::AddRetainedTrims& change, Effects& effects);
  bool apply_change(change::SavePartialCopy& change, Effects& effects);
  bool apply_change(change::ReleasePartialCopies& change, Effects& effects);
  // Only the part that concerns the versions in memory.
  bool apply_change(change::ReplacePage& change, Effects& effects);

  void drop_term(LogIndex start_index) { applied_state_.drop_term(start_index); }
  void compact_memory(BlockRange blocks) { versions_.compact_memory(blocks); }
  // Recovery attaches the data that it has read to the write at `tail_offset`.
  void set_tail_data(size_t tail_offset, Buffer data);
  // For deletion: returns the versions, and releases all other slots.
  VersionMap take_versions(Effects& effects);

 private:
  RetentionContext make_context(Effects& effects) const {
    return {applied_state_, effects.released_slots, effects.format_version, effects.on_release};
  }
  void apply_entry(const LogEntry& entry, const SlotList& slots, Effects& effects);
  // What applying an entry means for a spare.
  void drop_entry(const LogEntry& entry, const SlotList& slots, Effects& effects);
  void replace_applied_state(GroupState state, Effects& effects);
  void erase_partial_copies(PartialCopyMap::iterator first, PartialCopyMap::iterator end,
                            Effects& effects);
  void truncate_tail(LogIndex first_index, Effects& effects);
  void insert_versions(BlockRange blocks, StoredVersion version, bool is_repair, Effects& effects);

  MemberId member_id_;
  GroupId group_id_ = 0;
  GroupState applied_state_;
  ReplicaMetadata metadata_;
  std::deque<LogEntry> tail_;
  std::deque<SlotList> tail_slots_;  // Parallel to `tail_`.
  PartialCopyMap partial_copies_;
  VersionUsage tail_usage_;
  VersionUsage partial_copy_usage_;
  VersionMap versions_;
};

}  // namespace steadydisk
