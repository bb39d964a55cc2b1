// Runs the commits that GroupReconciler has decided on, and records their results in the catalog.

#include <utility>

#include "base/check.h"
#include "base/rare_path.h"
#include "manager/repair/group_reconciler.h"
#include "manager/state/attachment_state.h"
#include "manager/state/volume_copy.h"

namespace steadydisk {
namespace {

// Allows the reports that follow a commit to arrive.
constexpr Duration kBarrierInterval = 1s;

}  // namespace

void GroupReconciler::start_commit(GroupEntry& group, GroupEntry::CommitKind kind, uint64_t number,
                                   Operation operation) {
  ++action_count_;
  group.commits[kind].requested = number;
  std::vector<Member> candidates = list_candidates(group);
  const NodeId node_id = candidates.front().node_id;
  auto send_command = [this, id = group.record.id(), kind, number,
                       candidates = std::move(candidates), generation = group.record.generation(),
                       operation = std::move(operation)]() mutable {
    GroupEntry* current = state_.find_group(id);
    if (current == nullptr) {
      return;
    }
    // The only error is a superseded Fence, whose purpose is then met.
    current->commits[kind].command = std::make_unique<GroupCommand>(
        context_.pool, id, std::move(candidates), std::move(operation),
        [this, current, kind, number](const Result<CommitReply>&) {
          finish_commit(*current, kind, number);
        });
    if (current->record.generation() != generation) {
      update_candidates(*current);
    }
  };
  if (kind != GroupEntry::kSnapshots && kind != GroupEntry::kBarrier) {
    state_.get_writer().run_when_durable(std::move(send_command));
    return;
  }
  state_.get_writer().run_when_durable([this, node_id, work = std::move(send_command)]() mutable {
    batcher_.add_work(node_id, std::move(work));
  });
}

void GroupReconciler::finish_commit(GroupEntry& group, GroupEntry::CommitKind kind,
                                    uint64_t number) {
  STEADYDISK_CHECK(number <= group.commits[kind].requested,
                   "group_id={} kind={} number={} requested={}", group.record.id(), int{kind},
                   number, group.commits[kind].requested);
  group.commits[kind].committed = number;
  group.commits[kind].command.reset();
  if (kind == GroupEntry::kBaseCopyEnd && number != group.record.generation()) {
    count_rare_path<"manager.base_copy_end_repeated">();
    group.commits[kind] = {};  // The entry may have followed the change of voters.
  }
  group.next_barrier_time = context_.get_time() + kBarrierInterval;
  // A snapshot update is by far the most frequent commit, and usually leaves nothing to do.
  if (kind != GroupEntry::kSnapshots || !group.is_settled ||
      number != group.volume->snapshot_revision ||
      !group.volume->inherited_snapshot_names.empty()) {
    state_.mark_group_dirty(group, kRoutine);
  } else {
    state_.set_history_current(group, {true, true, true});
  }
  finish_volume_operations(*group.volume);
}

void GroupReconciler::finish_volume_operations(VolumeState& volume) {
  proto::VolumeRecord& record = volume.record;
  const size_t ready_count = volume.get_ready_group_count();
  const bool have_new_groups_started =
      ready_count < volume.groups.size() && !record.has_revert() &&
      volume.have_groups_committed(GroupEntry::kBarrier, 1, ready_count, volume.groups.size());
  if (have_new_groups_started && record.is_ready()) {
    finish_resize(state_, volume);
  } else if (have_new_groups_started) {
    record.set_is_ready(true);
    record.clear_incomplete_merge();  // Groups that had served would have caused another merge.
    state_.save_volume(volume);
    state_.mark_volume_dirty(volume);
  }
  if (!record.is_ready()) {
    return;
  }
  if (record.is_fence_pending() &&
      volume.have_groups_committed(GroupEntry::kFence, record.grant()) &&
      can_finish_fence(state_, volume)) {
    finish_fence(state_, volume);
  }
  if (record.has_origin() && volume.have_groups_committed(GroupEntry::kBaseCopyEnd, 1, 0,
                                                          count_origin_groups(state_, volume))) {
    count_rare_path<"manager.clone_copied">();
    state_.clear_origin(volume);
    state_.save_volume(volume);
    state_.publish_volume(volume);
  }
  if (record.has_revert() && !record.is_fence_pending() &&
      volume.have_groups_committed(GroupEntry::kRevert, record.grant())) {
    count_rare_path<"manager.volume_reverted">();
    record.clear_revert();
    state_.save_volume(volume);
    if (record.target_size_bytes() != 0) {
      state_.mark_volume_dirty(volume);
    }
  }
  if (record.is_snapshot_update_pending() &&
      volume.have_groups_committed(GroupEntry::kSnapshots, volume.snapshot_revision)) {
    record.set_is_snapshot_update_pending(false);
    state_.save_volume(volume);
  }
}

std::vector<Member> GroupReconciler::list_candidates(const GroupEntry& group) const {
  const GroupHealth health = assess_group(state_, group);
  std::vector<Member> members = make_members(group.record.voters());
  if (health.has_primary()) {
    std::swap(members.front(), members[health.primary_index]);
  }
  return members;
}

void GroupReconciler::update_candidates(const GroupEntry& group) {
  state_.get_writer().run_when_durable(
      [this, id = group.record.id(), candidates = list_candidates(group)] {
        if (GroupEntry* current = state_.find_group(id)) {
          for (CommitProgress& progress : current->commits) {
            if (progress.command) {
              progress.command->set_members(candidates);
            }
          }
        }
      });
}

}  // namespace steadydisk
