#pragma once

#include <deque>
#include <optional>
#include <ranges>
#include <span>
#include <vector>

#include "replication/member/node_context.h"
#include "replication/member/unrepaired_blocks.h"

namespace steadydisk {

// True for a SnapshotUpdate that leaves a snapshot to serve. Only such an update is awaited.
inline bool has_live_snapshot(const Operation& operation) {
  const auto* update = std::get_if<SnapshotUpdate>(&operation);
  return update != nullptr && !update->live_epochs.empty();
}

// A member's log: the stored tail, preceded by a cache of applied entries for members that lag.
// It applies each entry as soon as it is both committed and locally durable.
//
//   base <= applied <= commit <= last
//
// After a restart the log ends before the first unreadable entry of the stored tail. That entry and
// its successors are suspended: they rejoin the log when it is replaced at the same position.
class ReplicaLog {
 public:
  // `on_durable` runs, from the event loop, after the durable index or the synced update index has
  // advanced.
  ReplicaLog(NodeContext& node, StoredReplica& stored, UnrepairedBlocks& unrepaired,
             Callback<> on_durable);
  ~ReplicaLog();

  // The state after the last entry, committed or not.
  const GroupHead& get_head() const { return head_; }
  const GroupState& get_applied_state() const { return stored_.get_applied_state(); }
  LogPosition get_last_position() const { return head_.position; }
  LogIndex get_last_index() const { return head_.position.index; }
  LogIndex get_applied_index() const { return get_applied_state().head.position.index; }
  LogIndex get_commit_index() const { return commit_index_; }
  LogIndex get_durable_index() const { return durable_index_; }
  // The commit index, but below any SnapshotUpdate that is applied only in memory. A restarted
  // member without peers serves the snapshots through it, as far as they are below the durable
  // index.
  LogIndex get_reported_commit_index() const {
    return unsynced_update_indexes_.empty() ? commit_index_ : unsynced_update_indexes_.front() - 1;
  }
  // Of the last SnapshotUpdate that has been durably applied since the start.
  LogIndex get_synced_update_index() const { return synced_update_index_; }
  // How long the entry at the durable index waited for the device.
  uint32_t get_device_us() const { return device_us_; }
  // The entries above it are in memory.
  LogIndex get_base_index() const { return get_applied_index() - cache_.size(); }

  // `index` is above the base index.
  const LogEntry& get_entry(LogIndex index) const;
  // `index` is at or above the base index.
  LogPosition get_position(LogIndex index) const;
  // An applied entry whose term was dropped counts as contained.
  bool contains_position(LogPosition position) const;
  // True if a log that is committed through `position` cannot agree with this committed log.
  bool contradicts_commit(LogPosition position) const;
  // False if the log ends below `index`, or if learn_history() has shown that the committed log has
  // another entry there.
  bool may_have_committed_entry(LogIndex index) const;

  // The index at which the member has applied the current attachment's mutation with `sequence`.
  // It knows only its latest consecutive mutations since it started.
  std::optional<LogIndex> find_applied_mutation(uint64_t sequence) const;

  bool is_membership_committed() const { return membership_index_ <= commit_index_; }
  // True if a restart would find the membership that named the active spare, and no entry that a
  // truncation has removed.
  bool is_membership_durable() const {
    return durable_index_ >=
           std::max({final_membership_index_, rewritten_index_, get_applied_index()});
  }
  const Membership& get_committed_membership() const;

  // Replaces any entries from the entry's index on, which must be above the commit index.
  Result<> append_entry(LogEntry entry);
  // Replaces the suspended or uncommitted entry with the same position.
  Result<> replace_entry(LogEntry entry);
  auto get_suspended_entries() const {
    return std::views::drop(stored_.get_log_tail(), get_last_index() - get_applied_index());
  }
  // One for each block of the suspended writes that are unreadable.
  std::vector<BlockVersion> list_unreadable_versions() const;
  void drop_suspended_entries();
  void commit_through(LogIndex index);
  // Commits through `position`, which must be committed, if the log contains it.
  void learn_commit(LogPosition position);
  // Commits the durable entries that belong to a committed log with these terms and last index.
  void learn_history(std::span<const LogPosition> term_starts, LogIndex last_index);
  // True while entries that the member may have acknowledged lie above the durable index, because a
  // replacement or an install below them awaits its sync. A further install would skip them.
  bool has_unsynced_predecessor() const { return has_unsynced_predecessor_; }
  // The first index that install_state(`state`) would record as a gap.
  LogIndex find_first_skipped_index(const GroupState& state) const;
  // Skips to `state`, which is above the commit index and not in the log, and records the gap. It
  // first applies the stored entries that `state` shows to be committed, suspended ones included.
  // If a suspended entry has the position of `state`, its successors stay. Call
  // prepare_tail_for_install() first.
  void install_state(GroupState state);
  // Clears Doubt::previous_indexes of the applied write at `index`.
  void release_previous_versions(LogIndex index);

  // Lets the cache drop the entries through `index`, now or when they are applied.
  void release_through(LogIndex index);

  // Aborts unless the indexes are in the order stated above, and agree with the stored replica.
  void check_invariants() const;

 private:
  struct MutationRun {
    AttachmentEpoch attachment;
    Interval sequences;
    LogIndex first_index = 0;
  };

  void record_applied_mutation(uint64_t sequence, LogIndex index);
  void advance_head(const LogEntry& entry);
  void rebuild_head();
  void request_sync();
  void apply_entries();
  void apply_next_entry();
  void sync_applied_update();
  void evict_oldest_entry();
  void clear_cache();

  NodeContext& node_;
  StoredReplica& stored_;
  UnrepairedBlocks& unrepaired_;
  Callback<> on_durable_;
  GroupHead head_;
  LogIndex membership_index_ = 0;        // Of the last membership entry in the tail, or lower.
  LogIndex final_membership_index_ = 0;  // Likewise, of the last that is not joint.
  LogIndex rewritten_index_ = 0;         // Where the last truncation began.
  LogIndex commit_index_;
  LogIndex durable_index_ = 0;
  LogIndex release_index_ = 0;
  LogIndex synced_update_index_ = 0;
  std::vector<LogIndex> unsynced_update_indexes_;     // Ascending.
  std::optional<LogPosition> contradicted_position_;  // The lowest that learn_history() last found.
  bool has_unsynced_predecessor_ = false;
  MutationRun mutation_run_;
  uint32_t device_us_ = 0;
  std::deque<LogEntry> cache_;
  Term base_term_ = 0;  // Valid while the cache is not empty.
  // Reset when entries are removed, since an earlier sync says nothing about their replacements.
  Lifetime sync_lifetime_;
  Lifetime lifetime_;
};

}  // namespace steadydisk
