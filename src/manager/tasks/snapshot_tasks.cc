#include "manager/tasks/snapshot_tasks.h"

#include <map>

#include "base/rare_path.h"
#include "catalog/catalog_mark.h"
#include "catalog/deleted_runs.h"
#include "manager/jobs/job_context.h"
#include "manager/state/attachment_state.h"
#include "manager/state/names.h"
#include "manager/state/snapshot_cuts.h"
#include "manager/state/volume_guards.h"
#include "manager/tasks/backup_requests.h"
#include "manager/tasks/growth_checks.h"
#include "manager/tasks/listing.h"
#include "manager/tasks/request_ledger.h"
#include "manager/tasks/request_order.h"
#include "manager/tasks/snapshot_protection.h"
#include "manager/tasks/snapshot_scheduler.h"
#include "manager/tasks/snapshot_space.h"

namespace steadydisk {
namespace {

// A gateway reports within this time that its client has closed a snapshot.
constexpr Duration kReaderGracePeriod = 1s;

struct SnapshotTarget {
  std::string volume_name;
  std::string name;
  VolumeId volume_id = 0;
  uint64_t snapshot_id = 0;

  std::string format_name() const { return fmt::format("{}@{}", volume_name, name); }

  // The snapshot of this name, whatever its id and state.
  const proto::SnapshotRecord* find_by_name(ClusterState& state) const {
    const VolumeState* volume = state.find_volume(volume_id);
    if (volume == nullptr) {
      return nullptr;
    }
    const auto found = volume->snapshots.find(name);
    return found == volume->snapshots.end() ? nullptr : &found->second;
  }
  const proto::SnapshotRecord* find_by_id(ClusterState& state) const {
    const proto::SnapshotRecord* snapshot = find_by_name(state);
    return snapshot != nullptr && snapshot->id() == snapshot_id ? snapshot : nullptr;
  }
};

using SnapshotTargets = std::vector<SnapshotTarget>;

std::vector<std::string> list_names(const SnapshotTargets& targets) {
  std::vector<std::string> names;
  std::ranges::transform(targets, std::back_inserter(names), &SnapshotTarget::format_name);
  return names;
}

bool is_for_all_volumes(const proto::SnapshotSelection& request) {
  return request.names().empty() && request.consistency_group().empty();
}

void add_existing_snapshot(const SnapshotTarget& target, proto::AdminReply& reply) {
  proto::SnapshotName& name = *reply.add_existing_snapshots();
  name.set_volume(target.volume_name);
  name.set_snapshot(target.name);
}

// A target's volume_id is zero if the request names a volume that does not exist.
Result<SnapshotTargets> select_targets(ClusterState& state,
                                       const proto::SnapshotSelection& request) {
  SnapshotTargets targets;
  if (!request.names().empty()) {
    if (!request.snapshot().empty() || !request.consistency_group().empty()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "name either single snapshots, or one snapshot of many volumes");
    }
    for (const proto::SnapshotName& name : request.names()) {
      if (Result<> valid = validate_name("snapshot", name.snapshot()); !valid) {
        return tl::unexpected(valid.error());
      }
      const VolumeState* volume = state.find_volume(name.volume());
      targets.push_back({name.volume(), name.snapshot(), volume ? volume->record.id() : 0});
    }
    return validate_name_list(list_names(targets)).map([&] { return std::move(targets); });
  }
  const std::string& group = request.consistency_group();
  if (!group.empty() && state.list_consistency_group(group).empty()) {
    return make_error(ErrorCode::kNotFound, "consistency group '{}' does not exist", group);
  }
  for (const auto& [name, volume] : state.get_volumes()) {
    if (volume->record.is_ready() &&
        (group.empty() || volume->record.consistency_group() == group)) {
      targets.push_back({name, request.snapshot(), volume->record.id()});
    }
  }
  // The changes for one gateway then share an update, and a write of its state file.
  std::ranges::stable_sort(targets, {}, [&](const SnapshotTarget& target) -> const std::string& {
    return state.get_volume(target.volume_id).record.gateway();
  });
  return validate_name("snapshot", request.snapshot()).map([&] { return std::move(targets); });
}

// Snapshots volumes of one consistency group with one epoch. They become pending together and ready
// together, so a failover leaves all or none.
class CreateSnapshotsTask final : public AdminTask {
 public:
  CreateSnapshotsTask(const AdminContext& context, SnapshotTargets targets,
                      const proto::SnapshotSelection& request, uint64_t request_id)
      : AdminTask(context, format_name_list(list_names(targets), targets.size())),
        targets_(std::move(targets)),
        schedule_(request.schedule()),
        import_grant_(request.import_grant()),
        request_id_(request_id),
        accepts_existing_(request.if_not_exists()),
        is_for_all_(is_for_all_volumes(request)) {}

  Outcome advance_task(bool is_expired) override {
    if (is_for_all_ && !is_ready_) {
      omit_deleted_targets();
      if (targets_.empty()) {
        return Result<>{};
      }
    }
    if (revisions_.empty() && !is_ready_ && !adopt_finished_snapshots()) {
      // Replacing the pending snapshot would make an equal request fail.
      if (accepts_existing_ && std::ranges::any_of(targets_, [&](const SnapshotTarget& target) {
            const proto::SnapshotRecord* snapshot = target.find_by_name(state_);
            return snapshot != nullptr && !snapshot->is_ready();
          })) {
        return wait_or_fail(is_expired, [&] {
          return fmt::format("another request is still taking snapshot '{}'", get_subject());
        });
      }
      if (Result<> allowed = check_targets(); !allowed) {
        return allowed;
      }
      for (VolumeState* peer : state_.list_epoch_peers(get_volume(targets_.front()))) {
        if (peer->record.id() != targets_.front().volume_id && is_volume_missing(state_, *peer)) {
          continue;
        }
        if (Outcome confirmed = gate_.check_volume_ready(*peer, VolumeAction::kChange, is_expired);
            !confirmed || !*confirmed) {
          return confirmed;
        }
        if (peer->record.consistency_group_change() != proto::VolumeRecord::UNCHANGED) {
          return wait_or_fail(is_expired, [&] {
            return "the consistency group is changing: " + describe_pending_fence(state_, *peer);
          });
        }
      }
      if (Outcome skipped = skip_lost_epochs(is_expired); !skipped || !*skipped) {
        return skipped;
      }
      record_pending_snapshots();
    }
    if (!is_ready_) {
      Outcome committed = wait_for_groups(is_expired);
      if (!committed) {
        return committed;
      }
      if (!*committed) {
        abandon_snapshots();
        return committed;
      }
      record_ready_snapshots();
    }
    return finish_after(gateway_wait_, is_expired);
  }

  void fill_reply(proto::AdminReply& reply) const override {
    reply.mutable_snapshots()->Add(infos_.begin(), infos_.end());
    for (size_t index = 0; were_taken_by_another_request_ && index < targets_.size(); ++index) {
      add_existing_snapshot(targets_[index], reply);
    }
  }

  std::vector<VolumeId> list_snapshot_volumes() const override {
    std::vector<VolumeId> ids;
    std::ranges::transform(targets_, std::back_inserter(ids), &SnapshotTarget::volume_id);
    return ids;
  }

  size_t count_awaited_groups() const override {
    size_t count = 0;
    for (size_t index = 0; index < revisions_.size(); ++index) {
      count += count_uncommitted_groups(targets_[index].volume_id, GroupEntry::kSnapshots,
                                        revisions_[index]);
    }
    return count;
  }

 private:
  VolumeState& get_volume(const SnapshotTarget& target) const {
    return *state_.find_volume(target.volume_id);
  }

  // The result is as if each deletion, of a volume or a pending snapshot, had followed the request.
  void omit_deleted_targets() {
    for (size_t index = targets_.size(); index-- > 0;) {
      const SnapshotTarget& target = targets_[index];
      const VolumeState* volume = state_.find_volume(target.volume_id);
      // A snapshot that another creation has replaced and abandoned was not deleted.
      if (volume == nullptr ||
          (!revisions_.empty() && target.find_by_name(state_) == nullptr &&
           volume->record.newest_deleted_snapshot().id() >= target.snapshot_id)) {
        targets_.erase(targets_.begin() + static_cast<ptrdiff_t>(index));
        if (!revisions_.empty()) {
          revisions_.erase(revisions_.begin() + static_cast<ptrdiff_t>(index));
        }
      }
    }
  }

  // An attempt under a former leader may have become ready since this task was planned.
  bool adopt_finished_snapshots() {
    is_ready_ = std::ranges::all_of(targets_, [&](const SnapshotTarget& target) {
      const proto::SnapshotRecord* snapshot = target.find_by_name(state_);
      return snapshot != nullptr && snapshot->is_ready() &&
             were_taken_together(*targets_.front().find_by_name(state_), *snapshot) &&
             (accepts_existing_ ||
              (schedule_.empty() ? request_id_ != 0 && snapshot->create_request_id() == request_id_
                                 : snapshot->schedule() == schedule_));
    });
    for (size_t index = 0; is_ready_ && index < targets_.size(); ++index) {
      const proto::SnapshotRecord& snapshot = *targets_[index].find_by_name(state_);
      add_result(get_volume(targets_[index]), snapshot);
      were_taken_by_another_request_ = snapshot.create_request_id() != request_id_;
    }
    return is_ready_;
  }

  // Another request may delete the snapshot before the gateways have answered.
  void add_result(const VolumeState& volume, const proto::SnapshotRecord& snapshot) {
    infos_.push_back(make_snapshot_info(state_, volume, snapshot));
    gateway_wait_.add_gateways(context_, volume.gateway_names);
  }

  Result<> check_targets() const {
    for (const SnapshotTarget& target : targets_) {
      if (state_.find_volume(target.volume_id) == nullptr) {
        return make_error(ErrorCode::kNotFound, "volume '{}' does not exist", target.volume_name);
      }
      if (const auto* existing = target.find_by_name(state_); existing && existing->is_ready()) {
        return make_error(ErrorCode::kAlreadyExists, "snapshot '{}' already exists",
                          target.format_name());
      }
      if (get_volume(target).record.consistency_group_id() !=
          get_volume(targets_.front()).record.consistency_group_id()) {
        return make_error(ErrorCode::kFailedPrecondition,
                          "volume '{}' has just left its consistency group", target.volume_name);
      }
      // A pending snapshot of the same name is replaced.
      if (Result<> allowed = check_new_snapshot(context_, get_volume(target));
          !allowed && target.find_by_name(state_) == nullptr) {
        return allowed;
      }
      if (Result<> allowed = check_writer(target); !allowed) {
        return allowed;
      }
    }
    if (Result<> allowed = check_snapshot_space(state_, list_snapshot_volumes()); !allowed) {
      return allowed;
    }
    // A pending snapshot of the same name is replaced. All targets have one tenant.
    const uint64_t added_count = std::ranges::count_if(targets_, [&](const SnapshotTarget& target) {
      return target.find_by_name(state_) == nullptr;
    });
    return state_.get_tenants().check_quota(targets_.front().volume_name,
                                            {.snapshot_count = added_count});
  }

  // Only the import's own client knows that the volume has its stream's contents.
  Result<> check_writer(const SnapshotTarget& target) const {
    return import_grant_ != 0 ? check_import_grant(get_volume(target), import_grant_)
                              : check_volume_is_idle(get_volume(target)).and_then([&] {
                                  return context_.jobs->standbys.check_not_lost(target.volume_name);
                                });
  }

  std::string make_identity(const SnapshotTarget& target) const {
    if (import_grant_ != 0) {
      return get_volume(target).record.import_state().identity();
    }
    const uint64_t high_bits = context_.runtime.get_random("snapshot_tasks").draw_bits();
    return fmt::format("{:016x}{:016x}", high_bits,
                       context_.runtime.get_random("snapshot_tasks").draw_bits());
  }

  // A gateway can learn of an epoch before it commits, so each commit advances by one margin at
  // most. See lost_grants.h.
  Outcome skip_lost_epochs(bool is_expired) {
    VolumeState& volume = get_volume(targets_.front());
    const std::vector<VolumeState*> peers = state_.list_epoch_peers(volume);
    const SnapshotEpoch epoch = volume.record.snapshot_epoch();
    const SnapshotEpoch next_epoch = get_unused_epoch(state_, volume);
    if (next_epoch > epoch + kLostEpochMargin && !volume.record.is_snapshot_update_pending()) {
      state_.get_writer().reserve_changes(peers.size());
      for (VolumeState* peer : peers) {
        peer->record.set_snapshot_epoch(epoch + kLostEpochMargin);
        state_.request_snapshot_update(*peer);
      }
    }
    if (next_epoch == epoch + 1 || !volume.record.is_snapshot_update_pending()) {
      return Result<>{};
    }
    return wait_or_fail(is_expired, [&] {
      return fmt::format("volume '{}' was not snapshotted: {}", volume.record.name(),
                         describe_stalled_volume(state_, volume));
    });
  }

  void record_pending_snapshots() {
    for (SnapshotTarget& target : targets_) {
      // A pending epoch may have been cut before this request began, so it cannot be reused.
      if (target.find_by_name(state_) != nullptr) {
        count_rare_path<"manager.pending_snapshot_superseded">();
        state_.erase_snapshot(get_volume(target), target.name);
      }
      target.snapshot_id = state_.allocate_id();
    }
    // Peers without a snapshot get the update too: the gateway stamps their writes with the epoch,
    // and their groups retain it until they are told that it is not live.
    const std::vector<VolumeState*> peers = state_.list_epoch_peers(get_volume(targets_.front()));
    const SnapshotEpoch epoch = get_unused_epoch(state_, get_volume(targets_.front()));
    state_.get_writer().reserve_changes(peers.size() + targets_.size());
    for (VolumeState* peer : peers) {
      peer->record.set_snapshot_epoch(epoch);
      if (import_grant_ != 0 && peer->record.id() == targets_.front().volume_id) {
        set_import_mark(state_, *peer, /*is_unfinished=*/false);
        if (context_.jobs->standbys.find_by_volume(peer->record.name()) == nullptr) {
          peer->record.set_takeover_epoch(epoch);
        }
      }
      state_.request_snapshot_update(*peer);
    }
    for (const SnapshotTarget& target : targets_) {
      proto::SnapshotRecord snapshot;
      snapshot.set_id(target.snapshot_id);
      snapshot.set_volume_id(target.volume_id);
      snapshot.set_name(target.name);
      snapshot.set_epoch(epoch);
      snapshot.set_cut_id(targets_.front().snapshot_id);
      snapshot.set_size_bytes(get_volume(target).record.size_bytes());
      snapshot.set_create_request_id(request_id_);
      snapshot.set_created_unix_seconds(context_.get_unix_seconds());
      snapshot.set_identity(make_identity(target));
      if (const proto::ImportState& stream = get_volume(target).record.import_state();
          import_grant_ != 0 && stream.created_unix_seconds() != 0) {
        snapshot.set_created_unix_seconds(stream.created_unix_seconds());
        snapshot.set_imported_cut_identity(stream.cut_identity());
      }
      snapshot.set_schedule(schedule_);
      state_.put_snapshot(get_volume(target), snapshot);
      revisions_.push_back(get_volume(target).snapshot_revision);
    }
  }

  Outcome wait_for_groups(bool is_expired) const {
    for (const SnapshotTarget& target : targets_) {
      if (target.find_by_id(state_) == nullptr) {
        return make_error(ErrorCode::kFailedPrecondition,
                          "snapshot '{}' was abandoned for another request", target.format_name());
      }
      if (Result<> allowed = check_writer(target); !allowed) {
        return allowed;
      }
      if (is_import_unfinished(get_volume(target).record)) {
        return make_error(ErrorCode::kFailedPrecondition, "the import of '{}' has restarted",
                          target.format_name());
      }
    }
    for (size_t index = 0; index < targets_.size(); ++index) {
      const VolumeState& volume = get_volume(targets_[index]);
      if (!volume.have_groups_committed(GroupEntry::kSnapshots, revisions_[index])) {
        return wait_or_fail(is_expired, [&] {
          return fmt::format("volume '{}' was not snapshotted: {}", volume.record.name(),
                             describe_stalled_volume(state_, volume));
        });
      }
    }
    return Result<>{};
  }

  void abandon_snapshots() {
    for (const SnapshotTarget& target : targets_) {
      if (target.find_by_id(state_) != nullptr) {
        state_.erase_snapshot(get_volume(target), target.name);
      }
    }
  }

  void record_ready_snapshots() {
    is_ready_ = true;
    state_.get_writer().reserve_changes(targets_.size() * (import_grant_ != 0 ? 2 : 1));
    for (const SnapshotTarget& target : targets_) {
      proto::SnapshotRecord snapshot = *target.find_by_id(state_);
      snapshot.set_is_ready(true);
      state_.put_snapshot(get_volume(target), snapshot);
      add_result(get_volume(target), snapshot);
      if (import_grant_ != 0) {
        get_volume(target).record.clear_import_state();
        state_.save_volume(get_volume(target));
      }
    }
  }

  SnapshotTargets targets_;
  std::string schedule_;
  uint64_t import_grant_;
  uint64_t request_id_;
  bool accepts_existing_;
  bool is_for_all_;
  bool were_taken_by_another_request_ = false;
  std::vector<uint64_t> revisions_;  // That the groups of each target must commit.
  bool is_ready_ = false;
  std::vector<proto::SnapshotInfo> infos_;
  GatewayWait gateway_wait_;
};

// Waits until the gateways export a snapshot that an earlier attempt of the request has taken.
class ConfirmSnapshotTask final : public AdminTask {
 public:
  ConfirmSnapshotTask(const AdminContext& context, const SnapshotTarget& target)
      : AdminTask(context, target.format_name()) {
    const VolumeState& volume = *state_.find_volume(target.volume_id);
    info_ = make_snapshot_info(state_, volume, *target.find_by_name(state_));
    gateway_wait_.add_gateways(context_, volume.gateway_names);
  }

  Outcome advance_task(bool is_expired) override { return finish_after(gateway_wait_, is_expired); }
  void fill_reply(proto::AdminReply& reply) const override { *reply.add_snapshots() = info_; }

 private:
  proto::SnapshotInfo info_;
  GatewayWait gateway_wait_;
};

// Shared by the tasks of one deletion, so that a reader of one snapshot refuses them all.
class ReaderCheck {
 public:
  explicit ReaderCheck(const AdminContext& context)
      : context_(context), end_time_(context.get_time() + kReaderGracePeriod) {}

  void add_target(const SnapshotTarget& target) { unchecked_targets_.push_back(target); }
  void skip_check() { unchecked_targets_.clear(); }

  // None while a reader may be about to end. The first outcome is final.
  AdminTask::Outcome poll_readers(bool is_expired) {
    while (result_ && !unchecked_targets_.empty()) {
      const SnapshotTarget& target = unchecked_targets_.back();
      const proto::SnapshotRecord* snapshot = target.find_by_id(context_.state);
      const Result<> deletable =
          snapshot == nullptr
              ? Result<>()
              : check_snapshot_deletable(context_, *context_.state.find_volume(target.volume_id),
                                         *snapshot, /*ignores_readers=*/false);
      if (!deletable && !is_expired &&
          (context_.get_time() < end_time_ ||
           has_unreported_gateway(context_.state, target.volume_id))) {
        return std::nullopt;
      }
      result_ = deletable;
      unchecked_targets_.pop_back();
    }
    return result_;
  }

 private:
  const AdminContext& context_;
  Instant end_time_;
  SnapshotTargets unchecked_targets_;
  Result<> result_;
};

class DeleteSnapshotTask final : public AdminTask {
 public:
  DeleteSnapshotTask(const AdminContext& context, SnapshotTarget target,
                     std::shared_ptr<ReaderCheck> readers, bool is_forced, bool is_retention)
      : AdminTask(context, target.format_name()),
        target_(std::move(target)),
        readers_(std::move(readers)),
        is_forced_(is_forced),
        is_retention_(is_retention) {}

  Outcome advance_task(bool is_expired) override {
    if (Outcome unread = readers_->poll_readers(is_expired); !unread || !*unread) {
      return unread;
    }
    if (const proto::SnapshotRecord* snapshot = target_.find_by_id(state_)) {
      VolumeState& volume = *state_.find_volume(target_.volume_id);
      // The schedule can change while its deletions are queued.
      if (is_retention_ && !context_.scheduler->is_snapshot_expired(volume, *snapshot)) {
        return Result<>{};
      }
      if (!is_forced_ && !is_expired && has_unreported_gateway(state_, target_.volume_id)) {
        return std::nullopt;
      }
      if (!is_forced_) {
        if (Result<> complete = check_no_clone_is_unlisted(state_); !complete) {
          return complete;
        }
        if (Outcome confirmed = gate_.check_volume_ready(volume, VolumeAction::kDelete, is_expired);
            !confirmed || !*confirmed) {
          return confirmed;
        }
      }
      // A reader can begin while a paced deletion works on the other snapshots.
      if (Result<> deletable =
              check_snapshot_deletable(context_, volume, *snapshot, /*ignores_readers=*/is_forced_)
                  .and_then([&] { return check_deletion_space(state_, volume, *snapshot); });
          !deletable) {
        return deletable;
      }
      context_.ledger->record_undone_creation(snapshot->create_request_id());
      if (snapshot->id() > volume.record.newest_deleted_snapshot().id()) {
        volume.record.mutable_newest_deleted_snapshot()->set_id(snapshot->id());
        volume.record.mutable_newest_deleted_snapshot()->set_create_request_id(
            snapshot->create_request_id());
      }
      record_deleted_run(volume.record, *snapshot);
      // It names no schedule, but may be from a run that the restored catalog still has as due.
      if (is_recovered_snapshot(*snapshot)) {
        volume.record.set_lost_snapshot_unix_seconds(
            std::max(volume.record.lost_snapshot_unix_seconds(), snapshot->created_unix_seconds()));
      }
      state_.erase_snapshot(volume, target_.name);
      gateway_wait_.add_gateways(context_, volume.gateway_names);
    }
    return finish_after(gateway_wait_, is_expired);
  }

  void fill_reply(proto::AdminReply& reply) const override {
    proto::SnapshotInfo& info = *reply.add_snapshots();
    info.set_volume(target_.volume_name);
    info.set_name(target_.name);
  }

  std::vector<VolumeId> list_snapshot_volumes() const override { return {target_.volume_id}; }

 private:
  SnapshotTarget target_;
  std::shared_ptr<ReaderCheck> readers_;
  bool is_forced_;
  bool is_retention_;
  GatewayWait gateway_wait_;
};

// Fails the request for some of its names, and lets the other tasks run.
class RefusalTask final : public AdminTask {
 public:
  RefusalTask(const AdminContext& context, const SnapshotTargets& targets, Error error)
      : AdminTask(context, format_name_list(list_names(targets), targets.size())),
        error_(std::move(error)) {}

  Outcome advance_task(bool /*is_expired*/) override { return tl::unexpected(error_); }

 private:
  Error error_;
};

// Each element has the targets of one name in one consistency group, which must be one cut.
Result<std::vector<SnapshotTargets>> group_by_name(ClusterState& state, SnapshotTargets targets) {
  std::vector<SnapshotTargets> groups;
  std::map<std::pair<uint64_t, std::string>, size_t> indexes;
  for (SnapshotTarget& target : targets) {
    const Result<VolumeState*> volume = find_ready_volume(state, target.volume_name);
    if (!volume) {
      return tl::unexpected(volume.error());
    }
    const auto [entry, is_new] =
        indexes.try_emplace({(*volume)->record.consistency_group_id(), target.name}, groups.size());
    (is_new ? groups.emplace_back() : groups[entry->second]).push_back(std::move(target));
  }
  return groups;
}

// Joins the groups of different names in one consistency group, unless they share a volume.
std::vector<SnapshotTargets> merge_into_cuts(const ClusterState& state,
                                             std::vector<SnapshotTargets> groups) {
  std::vector<SnapshotTargets> cuts;
  // By consistency group, and then by the number of its earlier cuts.
  std::map<std::pair<uint64_t, int>, size_t> indexes;
  std::map<VolumeId, int> next_cut_numbers;
  for (SnapshotTargets& group : groups) {
    int cut_number = 0;
    for (const SnapshotTarget& target : group) {
      cut_number = std::max(cut_number, next_cut_numbers[target.volume_id]);
    }
    const auto [entry, is_new] = indexes.try_emplace(
        {state.get_volume(group.front().volume_id).record.consistency_group_id(), cut_number},
        cuts.size());
    SnapshotTargets& cut = is_new ? cuts.emplace_back() : cuts[entry->second];
    for (SnapshotTarget& target : group) {
      next_cut_numbers[target.volume_id] = cut_number + 1;
      cut.push_back(std::move(target));
    }
  }
  return cuts;
}

// Completing or accepting a group that is not one cut would give one name to two instants.
Result<> check_single_cut(ClusterState& state, const SnapshotTargets& group,
                          const SnapshotTarget& existing) {
  for (const SnapshotTarget& target : group) {
    const proto::SnapshotRecord* snapshot = target.find_by_name(state);
    if (snapshot == nullptr || !were_taken_together(*existing.find_by_name(state), *snapshot)) {
      return make_error(ErrorCode::kAlreadyExists,
                        "snapshot '{}' already exists, but was not taken together with volume "
                        "'{}' of its consistency group",
                        existing.format_name(), target.volume_name);
    }
  }
  return {};
}

// An earlier attempt may have taken a snapshot that another request has deleted since.
Result<> check_resent_creation(const ClusterState& state, const SnapshotTargets& group,
                               const proto::AdminRequest& request) {
  for (const SnapshotTarget& target : group) {
    if (is_resent_across(
            request, state.get_volume(target.volume_id).record.newest_deleted_snapshot().id())) {
      return refuse_outdated_request("volume", target.volume_name, "deleted a new snapshot of");
    }
  }
  return {};
}

}  // namespace

Result<AdminTasks> plan_snapshot_creation(const AdminContext& context,
                                          const proto::AdminRequest& admin_request,
                                          proto::AdminReply& reply) {
  ClusterState& state = context.state;
  const proto::SnapshotSelection& request = admin_request.create_snapshots();
  const uint64_t request_id = admin_request.request_id();
  const bool is_for_all = is_for_all_volumes(request);
  Result<std::vector<SnapshotTargets>> groups =
      select_targets(state, request).and_then([&](SnapshotTargets targets) {
        // "All" means those that existed when the request was issued, and that it has yet to cover.
        std::erase_if(targets, [&](const SnapshotTarget& target) {
          return is_for_all && admin_request.has_issue_clock() &&
                 (target.volume_id >= admin_request.issue_clock().next_id() ||
                  state.get_volume(target.volume_id)
                          .record.newest_deleted_snapshot()
                          .create_request_id() == request_id);
        });
        std::erase_if(targets, [&](const SnapshotTarget& target) {
          return is_for_all && context.jobs->standbys.is_standby_or_lost(target.volume_name);
        });
        return group_by_name(state, std::move(targets));
      });
  if (!groups) {
    return tl::unexpected(groups.error());
  }
  AdminTasks tasks;
  std::vector<SnapshotTargets> new_groups;
  for (SnapshotTargets& group : *groups) {
    const SnapshotTarget* existing = nullptr;
    for (const SnapshotTarget& target : group) {
      const proto::SnapshotRecord* snapshot = target.find_by_name(state);
      if (snapshot == nullptr || !snapshot->is_ready()) {
        continue;
      }
      existing = &target;
      const bool is_own = request_id != 0 && snapshot->create_request_id() == request_id;
      if (!is_own && (request.if_not_exists() || request.resume())) {
        add_existing_snapshot(target, reply);
      }
      if (is_own || (request.if_not_exists() && request.names_size() == 1)) {
        tasks.push_back(std::make_unique<ConfirmSnapshotTask>(context, target));
      } else if (!request.if_not_exists() && (!is_for_all || !request.resume())) {
        // An existing snapshot lacks the writes that were acknowledged since, which would break P3.
        return make_error(ErrorCode::kAlreadyExists, "snapshot '{}' already exists{}",
                          target.format_name(),
                          is_for_all ? ": use a new name, or pass --resume to keep the existing "
                                       "snapshots and take only the missing ones"
                                     : "");
      }
    }
    if (Result<> allowed = existing == nullptr ? check_resent_creation(state, group, admin_request)
                                               : check_single_cut(state, group, *existing);
        !allowed) {
      tasks.push_back(std::make_unique<RefusalTask>(context, group, allowed.error()));
    } else if (existing == nullptr) {
      new_groups.push_back(std::move(group));
    }
  }
  for (SnapshotTargets& cut : merge_into_cuts(state, std::move(new_groups))) {
    tasks.push_back(
        std::make_unique<CreateSnapshotsTask>(context, std::move(cut), request, request_id));
  }
  return tasks;
}

Result<AdminTasks> plan_snapshot_deletion(const AdminContext& context,
                                          const proto::SnapshotSelection& request,
                                          uint64_t request_id) {
  ClusterState& state = context.state;
  Result<SnapshotTargets> targets = select_targets(state, request);
  if (!targets) {
    return tl::unexpected(targets.error());
  }
  const proto::DeletionRecord* first_attempt = state.find_deletion(request_id);
  const auto readers = std::make_shared<ReaderCheck>(context);
  AdminTasks tasks;
  for (SnapshotTarget& target : *targets) {
    const proto::SnapshotRecord* snapshot = target.find_by_name(state);
    if (snapshot == nullptr && first_attempt == nullptr && !request.names().empty() &&
        !request.if_exists()) {
      return make_error(ErrorCode::kNotFound, "snapshot '{}' does not exist", target.format_name());
    }
    if (snapshot == nullptr ||
        (first_attempt != nullptr && snapshot->id() >= first_attempt->next_id())) {
      continue;
    }
    if (Result<> deletable = check_snapshot_deletable(context, *state.find_volume(target.volume_id),
                                                      *snapshot, /*ignores_readers=*/true);
        !deletable) {
      return tl::unexpected(deletable.error());
    }
    target.snapshot_id = snapshot->id();
    readers->add_target(target);
    tasks.push_back(
        std::make_unique<DeleteSnapshotTask>(context, std::move(target), readers, request.force(),
                                             /*is_retention=*/!request.schedule().empty()));
  }
  // A repeated request that has already deleted one of its names has passed the check.
  if (request.force() ||
      (!request.if_exists() && tasks.size() < static_cast<size_t>(request.names_size()))) {
    readers->skip_check();
  }
  if (first_attempt == nullptr) {
    if (tasks.empty() && !request.if_exists()) {
      return make_error(ErrorCode::kNotFound, "no selected volume has a snapshot '{}'",
                        request.snapshot());
    }
    state.add_deletion(request_id);
  }
  return tasks;
}

}  // namespace steadydisk
