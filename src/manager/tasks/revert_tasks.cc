#include "manager/tasks/revert_tasks.h"

#include <map>

#include "base/rare_path.h"
#include "catalog/grant_margin.h"
#include "catalog/revert_intent.h"
#include "manager/jobs/job_context.h"
#include "manager/state/attachment_state.h"
#include "manager/state/names.h"
#include "manager/state/node_space.h"
#include "manager/state/snapshot_cuts.h"
#include "manager/state/volume_copy.h"
#include "manager/state/volume_guards.h"
#include "manager/tasks/listing.h"

namespace steadydisk {
namespace {

Result<> check_revertible(const AdminContext& context, const VolumeState& volume) {
  const proto::VolumeRecord& record = volume.record;
  if (!record.gateway().empty()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "volume '{}' is attached to gateway '{}'; detach it first", record.name(),
                      record.gateway());
  }
  if (record.has_origin()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "volume '{}' is a clone whose copy has not ended", record.name());
  }
  // A promotion replaces an unfinished import, and its volume is unusable while it waits for space.
  if (context.jobs->standbys.is_being_promoted(record.name())) {
    return check_origin_not_lost(record);
  }
  // A revert may replace an unfinished one.
  return (record.has_revert() ? Result<>{} : check_volume_is_idle(volume)).and_then([&] {
    return check_revert_space(context.state, volume, /*is_started=*/false);
  });
}

void record_latest_revert(const ClusterState& state, proto::VolumeRecord& volume) {
  const proto::SnapshotRecord& snapshot = get_referenced_snapshot(state, volume.revert());
  set_latest_revert(volume, snapshot.id(), snapshot.epoch(), state.get_cluster_version());
}

// Reverts volumes of one consistency group. They start in one transaction. A restored catalog
// learns of each volume's revert only from its groups, so several start only once all their groups
// have the same prepared grant, and succeed once a group of each has the revert.
class RevertTask final : public AdminTask {
 public:
  RevertTask(const AdminContext& context, std::string subject,
             std::vector<proto::SnapshotRecord> snapshots, uint64_t request_id)
      : AdminTask(context, std::move(subject)),
        snapshots_(std::move(snapshots)),
        request_id_(request_id) {
    for (const proto::SnapshotRecord& snapshot : snapshots_) {
      pending_changes_.push_back(
          state_.find_volume(snapshot.volume_id())
              ->pending_changes.replace_change(PendingChange::kRevert, snapshot.name()));
    }
  }

  Outcome advance_task(bool is_expired) override {
    if (grants_.empty()) {
      if (Outcome started = start_reverts(is_expired);
          !started || !*started || snapshots_.size() == 1) {
        if (started && !*started) {
          release_prepared_grant();
        }
        return started;
      }
    }
    for (size_t index = 0; index < snapshots_.size(); ++index) {
      const VolumeState* volume = state_.find_volume(snapshots_[index].volume_id());
      if (volume != nullptr && volume->record.is_fence_pending() &&
          std::ranges::none_of(volume->groups, [&](const GroupEntry& group) {
            return group.commits[GroupEntry::kFence].committed >= grants_[index];
          })) {
        return wait_or_fail(is_expired, [&] {
          return fmt::format("the revert continues, but has not reached volume '{}': {}",
                             volume->record.name(), describe_stalled_volume(state_, *volume));
        });
      }
    }
    return Result<>{};
  }

 private:
  Outcome start_reverts(bool is_expired) {
    for (size_t index = 0; index < snapshots_.size(); ++index) {
      if (const VolumeState* volume = state_.find_volume(snapshots_[index].volume_id());
          volume != nullptr && pending_changes_[index]->is_cancelled) {
        return pending_changes_[index]->check_not_cancelled(volume->record.name());
      }
    }
    for (const proto::SnapshotRecord& snapshot : snapshots_) {
      VolumeState* volume = state_.find_volume(snapshot.volume_id());
      if (volume == nullptr || !volume->snapshots.contains(snapshot.name()) ||
          volume->snapshots.at(snapshot.name()).id() != snapshot.id()) {
        return fail_as_deleted();
      }
      if (Result<> revertible = check_revertible(context_, *volume); !revertible) {
        return revertible;
      }
      if (Outcome confirmed = gate_.check_volume_ready(*volume, VolumeAction::kRevert, is_expired);
          !confirmed || !*confirmed) {
        return confirmed;
      }
      // A group that has yet to cut a snapshot would cut it in the middle of the revert.
      for (const auto& [name, other] : volume->snapshots) {
        if (!other.is_ready()) {
          return wait_or_fail(is_expired, [&, &pending_name = name] {
            return fmt::format("snapshot '{}@{}' is pending", volume->record.name(), pending_name);
          });
        }
      }
    }
    if (Outcome reached = wait_for_groups(is_expired); !reached || !*reached) {
      return reached;
    }
    if (Outcome prepared = prepare_volumes(is_expired); !prepared || !*prepared) {
      return prepared;
    }
    state_.get_writer().reserve_changes(snapshots_.size());
    for (const proto::SnapshotRecord& snapshot : snapshots_) {
      VolumeState& volume = *state_.find_volume(snapshot.volume_id());
      start_revert(volume, snapshot);
      grants_.push_back(volume.record.grant());
    }
    pending_changes_.clear();
    return Result<>{};
  }

  // Reports can be older than a node's failure. A snapshot update that changes nothing cannot.
  Outcome wait_for_groups(bool is_expired) {
    if (snapshots_.size() == 1) {
      return Result<>{};
    }
    while (revisions_.size() < snapshots_.size()) {
      VolumeState& volume = *state_.find_volume(snapshots_[revisions_.size()].volume_id());
      state_.request_snapshot_update(volume);
      revisions_.push_back(volume.snapshot_revision);
    }
    for (size_t index = 0; index < snapshots_.size(); ++index) {
      const VolumeState& volume = state_.get_volume(snapshots_[index].volume_id());
      if (!volume.have_groups_committed(GroupEntry::kSnapshots, revisions_[index])) {
        return wait_for_volume(volume, is_expired);
      }
    }
    return Result<>{};
  }

  // An unavailable volume has been refused by now, because its pending fence would keep its peers
  // from being attached.
  Outcome prepare_volumes(bool is_expired) {
    std::vector<VolumeState*> volumes;
    bool are_all_started = true;
    for (const proto::SnapshotRecord& snapshot : snapshots_) {
      volumes.push_back(state_.find_volume(snapshot.volume_id()));
      are_all_started &= volumes.back()->record.revert().name() == snapshot.name();
    }
    const proto::RevertIntent newest = get_intent(*std::ranges::max(
        volumes, {}, [](const VolumeState* volume) { return volume->record.grant(); }));
    const bool are_all_prepared = std::ranges::all_of(volumes, [&](const VolumeState* volume) {
      return get_intent(*volume).revert_id() == newest.revert_id() &&
             is_revert_prepared_for(volume->record, snapshots_, state_.get_cluster_version());
    });
    // A request for some of the volumes has issued a higher prepared grant. It must start or fail
    // first, or each request would replace the other's grant before a fence commits.
    if (prepared_grant_ != 0 && newest.grant() > prepared_grant_ &&
        newest.phase() == proto::RevertIntent::PREPARED && !are_all_prepared) {
      return wait_or_fail(is_expired, [] {
        return std::string("no volume was reverted, because a concurrent revert has not started");
      });
    }
    prepared_grant_ = 0;
    if (volumes.size() == 1 || are_all_started ||
        (are_intents_packed() &&
         std::ranges::count(snapshots_, snapshots_.front().epoch(),
                            &proto::SnapshotRecord::epoch) != std::ssize(snapshots_))) {
      return Result<>{};
    }
    // An equal request, or an earlier attempt, may have prepared them.
    if (!are_all_prepared) {
      issue_prepared_grant(volumes);
    }
    prepared_grant_ = volumes.front()->record.grant();
    for (const VolumeState* volume : volumes) {
      if (volume->record.is_fence_pending()) {
        return wait_for_volume(*volume, is_expired);
      }
    }
    return Result<>{};
  }

  // A packed intent names no snapshot, so a restored catalog can complete only a revert to one
  // epoch.
  bool are_intents_packed() const { return state_.get_cluster_version() < kUnpackedFieldsVersion; }

  proto::RevertIntent get_intent(const VolumeState& volume) const {
    return get_revert_intent(volume.record, state_.get_cluster_version());
  }

  void issue_prepared_grant(const std::vector<VolumeState*>& volumes) {
    uint64_t min_grant = 0;
    for (const VolumeState* volume : volumes) {
      min_grant = std::max(min_grant, volume->record.grant() + kJointRevertMargin);
    }
    state_.get_writer().reserve_changes(volumes.size());
    for (VolumeState* volume : volumes) {
      set_revert_prepared(volume->record, min_grant, snapshots_, state_.get_cluster_version());
      request_fence(state_, *volume);
    }
  }

  Outcome wait_for_volume(const VolumeState& volume, bool is_expired) const {
    return wait_or_fail(is_expired, [&] {
      return fmt::format("no volume was reverted, because volume '{}' is unavailable: {}",
                         volume.record.name(), describe_stalled_volume(state_, volume));
    });
  }

  void release_prepared_grant() {
    for (const proto::SnapshotRecord& snapshot : snapshots_) {
      VolumeState* volume = state_.find_volume(snapshot.volume_id());
      if (prepared_grant_ != 0 && volume != nullptr && volume->record.grant() == prepared_grant_) {
        volume->record.set_grant(prepared_grant_ + 1);
        request_fence(state_, *volume);
      }
    }
  }

  void start_revert(VolumeState& volume, const proto::SnapshotRecord& snapshot) {
    proto::VolumeRecord& record = volume.record;
    if (prepared_grant_ == 0 && record.has_revert() && record.revert().name() == snapshot.name()) {
      return;
    }
    record.mutable_revert()->set_volume_id(record.id());
    record.mutable_revert()->set_name(snapshot.name());
    record.set_revert_request_id(request_id_);
    record.clear_is_revert_aborted();
    record_latest_revert(state_, record);
    prepared_grant_ != 0 ? set_revert_started(record) : record.set_grant(get_unused_grant(volume));
    if (record.has_import_state()) {
      // The import keeps only its mark. Whoever ends it restores the same snapshot as the revert.
      proto::ImportState& import_state = *record.mutable_import_state();
      import_state.set_base_snapshot(snapshot.name());
      import_state.set_grant(record.grant());
      import_state.clear_applied_offset();
      import_state.clear_checked_offset();
    }
    request_fence(state_, volume);
  }

  std::vector<proto::SnapshotRecord> snapshots_;
  uint64_t request_id_;
  uint64_t prepared_grant_ = 0;
  std::vector<uint64_t> revisions_;  // By index in `snapshots_`, as is `grants_`.
  std::vector<uint64_t> grants_;     // Empty until the reverts have started.
  std::vector<std::shared_ptr<const PendingChange>> pending_changes_;  // Until then.
};

tl::unexpected<Error> refuse_abort(const std::string& volume_name) {
  return make_error(ErrorCode::kFailedPrecondition, "volume '{}' has no unfinished revert",
                    volume_name);
}

// Any later fence ends a revert in its group, and a fence needs no space.
class AbortRevertTask final : public AdminTask {
 public:
  AbortRevertTask(const AdminContext& context, const VolumeState& volume)
      : AdminTask(context, volume.record.name()),
        volume_id_(volume.record.id()),
        revert_request_id_(volume.record.revert_request_id()) {}

  Outcome advance_task(bool is_expired) override {
    VolumeState* volume = state_.find_volume(volume_id_);
    if (volume == nullptr) {
      return fail_as_deleted();
    }
    proto::VolumeRecord& record = volume->record;
    if (record.has_revert() && record.revert_request_id() == revert_request_id_) {
      // Without a quorum nothing commits, but the abort lets the volume be deleted.
      if (Outcome confirmed = gate_.check_volume_ready(*volume, VolumeAction::kDelete, is_expired);
          !confirmed || !*confirmed) {
        return confirmed;
      }
      count_rare_path<"manager.revert_aborted">();
      record_latest_revert(state_, record);
      record.clear_revert();
      record.set_is_revert_aborted(true);
      record.set_grant(record.grant() + 1);
      request_fence(state_, *volume);
    }
    if (!is_revert_aborted(record)) {
      return refuse_abort(record.name());
    }
    if (record.is_fence_pending()) {
      return wait_or_fail(is_expired, [&] {
        return fmt::format("the revert of volume '{}' has not yet stopped: {}", record.name(),
                           describe_stalled_volume(state_, *volume));
      });
    }
    return Result<>{};
  }

 private:
  VolumeId volume_id_;
  uint64_t revert_request_id_;
};

Result<std::vector<proto::SnapshotName>> select_snapshots(ClusterState& state,
                                                          const proto::SnapshotSelection& request) {
  std::vector<proto::SnapshotName> names(request.names().begin(), request.names().end());
  if (names.empty() == request.consistency_group().empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "name either single snapshots, or one snapshot of a consistency group");
  }
  for (const VolumeState* volume : state.list_consistency_group(request.consistency_group())) {
    proto::SnapshotName& name = names.emplace_back();
    name.set_volume(volume->record.name());
    name.set_snapshot(request.snapshot());
  }
  if (names.empty()) {
    return make_error(ErrorCode::kNotFound, "consistency group '{}' does not exist",
                      request.consistency_group());
  }
  std::vector<std::string> volume_names;
  std::ranges::transform(names, std::back_inserter(volume_names), &proto::SnapshotName::volume);
  return validate_name_list(volume_names).map([&] { return std::move(names); });
}

}  // namespace

Result<> check_revert_space(const ClusterState& state, const VolumeState& volume, bool is_started) {
  for (const GroupEntry& group : volume.groups) {
    for (const proto::MemberRecord& voter : group.record.voters()) {
      const NodeState& node = state.get_node(voter.node_id());
      if (node.is_up() && (is_started ? !has_space_for_revert(node) : node.statistics.is_full())) {
        return make_error(ErrorCode::kNoSpace, "no space to revert volume '{}': {}",
                          volume.record.name(), describe_fullness(node));
      }
    }
  }
  return {};
}

Result<AdminTasks> plan_revert(const AdminContext& context, const proto::SnapshotSelection& request,
                               uint64_t request_id, proto::AdminReply& reply) {
  ClusterState& state = context.state;
  const auto names = select_snapshots(state, request);
  if (!names) {
    return tl::unexpected(names.error());
  }
  // By the id of the consistency group's first volume.
  std::map<VolumeId, std::vector<proto::SnapshotRecord>> cuts;
  const proto::SnapshotRecord* first_snapshot = nullptr;
  for (const proto::SnapshotName& name : *names) {
    const auto snapshot = find_ready_snapshot(state, name.volume(), name.snapshot());
    if (!snapshot) {
      return tl::unexpected(snapshot.error());
    }
    VolumeState& volume = *state.find_volume(name.volume());
    *reply.add_snapshots() = make_snapshot_info(state, volume, **snapshot);
    first_snapshot = first_snapshot != nullptr ? first_snapshot : *snapshot;
    if (request_id != 0 && volume.record.revert_request_id() == request_id) {
      continue;
    }
    if (Result<> revertible = check_revertible(context, volume); !revertible) {
      return tl::unexpected(revertible.error());
    }
    cuts[state.list_epoch_peers(volume).front()->record.id()].push_back(**snapshot);
    if (!request.consistency_group().empty() && !were_taken_together(*first_snapshot, **snapshot)) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "snapshot '{}@{}' was not taken together with the rest of consistency "
                        "group '{}'{}; name each snapshot to revert to them all the same",
                        name.volume(), name.snapshot(), request.consistency_group(),
                        is_recovered_snapshot(*first_snapshot) || is_recovered_snapshot(**snapshot)
                            ? ", or a catalog restore has lost the record of that"
                            : "");
    }
  }
  AdminTasks tasks;
  for (auto& [id, cut] : cuts) {
    std::string subject =
        state.find_volume(cut.front().volume_id())->record.name() + "@" + cut.front().name();
    tasks.push_back(
        std::make_unique<RevertTask>(context, std::move(subject), std::move(cut), request_id));
  }
  return tasks;
}

Result<AdminTasks> plan_revert_abort(const AdminContext& context,
                                     const proto::SnapshotSelection& request,
                                     proto::AdminReply& reply) {
  const auto names = select_snapshots(context.state, request);
  if (!names) {
    return tl::unexpected(names.error());
  }
  AdminTasks tasks;
  for (const proto::SnapshotName& name : *names) {
    const auto snapshot = find_ready_snapshot(context.state, name.volume(), name.snapshot());
    if (!snapshot) {
      return tl::unexpected(snapshot.error());
    }
    const VolumeState& volume = *context.state.find_volume(name.volume());
    const std::string pending_name = volume.pending_changes.find_revert_target();
    const std::string& started_name = volume.record.revert().name();
    const std::string& target_name = started_name.empty() ? pending_name : started_name;
    if (!target_name.empty() && target_name != name.snapshot() && pending_name != name.snapshot()) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "volume '{0}' is being reverted to '{0}@{1}', not to '{0}@{2}'",
                        name.volume(), target_name, name.snapshot());
    }
    // The volumes of one revert finish separately. The acceptance of this request cancels a revert
    // that has not started.
    const bool needs_task = started_name == name.snapshot() || is_revert_aborted(volume.record);
    if (needs_task || !pending_name.empty()) {
      *reply.add_snapshots() = make_snapshot_info(context.state, volume, **snapshot);
    }
    if (needs_task) {
      tasks.push_back(std::make_unique<AbortRevertTask>(context, volume));
    }
  }
  if (reply.snapshots().empty()) {
    return refuse_abort(names->front().volume());
  }
  return tasks;
}

}  // namespace steadydisk
