#include "manager/tasks/gateway_fence_task.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <memory>
#include <optional>
#include <utility>

#include "manager/state/attachment_state.h"
#include "manager/tasks/listing.h"

namespace steadydisk {
namespace {

// How long a forced fence of a gateway waits without progress for volumes that it may not hold.
constexpr Duration kPrecautionTimeout = 3s;
// The end of each export rewrites the gateway's record, which can take a millisecond.
constexpr int kMaxDetachesPerStep = 32;

tl::unexpected<Error> refuse_removal(const std::string& gateway_name) {
  return make_error(ErrorCode::kFailedPrecondition,
                    "gateway '{}' is running; stop it before removing it", gateway_name);
}

class FenceGatewayTask final : public AdminTask {
 public:
  FenceGatewayTask(const AdminContext& context, GatewayState& gateway,
                   const proto::FenceGateway& request)
      : AdminTask(context, gateway.name),
        gateway_(gateway),
        is_removal_(request.remove()),
        is_forced_(request.force()) {}
  // Only waits for the fences of a gateway that has been removed.
  FenceGatewayTask(const AdminContext& context, const proto::FenceGateway& request)
      : AdminTask(context, request.name()),
        gateway_(removed_gateway_),
        is_removal_(false),
        is_forced_(request.force()) {
    removed_gateway_.name = request.name();
    removed_gateway_.is_removed = true;
  }

  Outcome advance_task(bool is_expired) override {
    if (!std::exchange(is_started_, true)) {
      select_volumes();
    }
    if (!detach_end_time_) {
      if (!detach_next_exports()) {
        return std::nullopt;
      }
      detach_end_time_ = context_.get_time();
      running_fence_.reset();
      // An earlier request has taken these from the gateway, which may still be writing to them.
      const absl::flat_hash_set<VolumeId> selected_ids(volume_ids_.begin(), volume_ids_.end());
      for (const auto& [name, volume] : state_.get_volumes()) {
        if (is_former_gateway(*volume) && !selected_ids.contains(volume->record.id())) {
          volume_ids_.push_back(volume->record.id());
        }
      }
      awaited_volume_ids_ = volume_ids_;
      may_hold_any_grant_ = may_hold_any_grant(state_, gateway_);
      for (const auto& [name, volume] : state_.get_volumes()) {
        if (!has_registered() && !examine_volume(*volume)) {
          unexamined_volume_ids_.push_back(volume->record.id());
        }
      }
      precaution_deadline_ = context_.get_time() + kPrecautionTimeout;
    }
    is_expired =
        is_expired && context_.get_time() - *detach_end_time_ >= context_.options.request_timeout;
    const bool are_lost_grants_excluded = has_registered() || poll_lost_grants();
    // A repetition of the command needs the record.
    if ((are_lost_grants_excluded || is_forced_) && std::exchange(is_removal_, false)) {
      if (gateway_.is_up() || !gateway_.volume_ids.empty()) {
        return refuse_removal(gateway_.name);
      }
      state_.remove_gateway(gateway_);
    }
    for (const VolumeId id : awaited_volume_ids_) {
      if (is_fencing(id)) {
        return wait_or_fail(is_expired,
                            [&] { return describe_pending_fence(state_, state_.get_volume(id)); });
      }
    }
    if (are_lost_grants_excluded ||
        (is_forced_ && (is_expired || context_.get_time() >= precaution_deadline_))) {
      return Result<>{};
    }
    return wait_or_fail(is_expired, [&] {
      return fmt::format(
          "gateway '{}' is fenced from its listed volumes, but may hold others if etcd was "
          "restored "
          "from a backup (if it was not, use --force): {}",
          gateway_.name, describe_lost_grant_wait());
    });
  }

  void fill_reply(proto::AdminReply& reply) const override {
    for (const VolumeId id : volume_ids_) {
      if (const VolumeState* volume = state_.find_volume(id)) {
        *reply.add_volumes() = make_volume_info(state_, *volume, /*with_groups=*/false);
      }
    }
  }

 private:
  bool is_former_gateway(const VolumeState& volume) const {
    return std::ranges::count(volume.record.former_gateways(), gateway_.name) > 0;
  }
  bool is_fencing(VolumeId id) const {
    const VolumeState* volume = state_.find_volume(id);
    return volume != nullptr && has_pending_fence(volume->record);
  }

  // A registration with a lost grant would have caused a merge.
  bool has_registered() const { return !is_gateway_unregistered(state_, gateway_.name); }

  // True once the gateway can hold a lost grant only of the volumes in `awaited_volume_ids_`.
  bool poll_lost_grants() {
    for (; !unexamined_volume_ids_.empty(); unexamined_volume_ids_.pop_back()) {
      if (VolumeState* volume = state_.find_volume(unexamined_volume_ids_.back());
          volume != nullptr && !examine_volume(*volume)) {
        break;
      }
    }
    if (std::erase_if(precaution_volume_ids_, [&](VolumeId id) { return !is_fencing(id); }) > 0) {
      precaution_deadline_ = context_.get_time() + kPrecautionTimeout;
    }
    return unexamined_volume_ids_.empty() && precaution_volume_ids_.empty() &&
           check_no_volume_is_unlisted(state_);
  }

  std::string describe_lost_grant_wait() const {
    if (!unexamined_volume_ids_.empty()) {
      const VolumeState& volume = state_.get_volume(unexamined_volume_ids_.back());
      return is_record_confirmed(volume) && is_migrating(volume)
                 ? check_not_migrating(volume).error().message
                 : fmt::format("volume '{}' is unavailable: {}", volume.record.name(),
                               describe_stalled_volume(state_, volume));
    }
    return precaution_volume_ids_.empty()
               ? check_no_volume_is_unlisted(state_).error().message
               : describe_pending_fence(state_, state_.get_volume(precaution_volume_ids_.front()));
  }

  // Starts a fence if the gateway may hold a lost grant. Returns false while that is undecided.
  bool examine_volume(VolumeState& volume) {
    if (!volume.record.is_ready()) {
      return std::ranges::all_of(
          volume.groups, [&](const GroupEntry& group) { return is_group_unused(state_, group); });
    }
    if (is_former_gateway(volume)) {
      awaited_volume_ids_.push_back(volume.record.id());
      return true;
    }
    // The evidence may be on the voters that have not reported.
    if (!is_record_confirmed(volume) && (is_migrating(volume) || !has_evidence(volume))) {
      return is_volume_missing(state_, volume);
    }
    if (has_evidence(volume)) {
      fence_lost_grant(volume);
      return true;
    }
    return !may_hold_any_grant_ || is_grant_in_use(state_, volume) || fence_as_precaution(volume);
  }
  bool has_evidence(const VolumeState& volume) const {
    return !is_grant_in_use(state_, volume) && has_lost_grant_evidence(volume, gateway_.name);
  }

  void fence_lost_grant(VolumeState& volume) {
    if (is_migrating(volume)) {
      // Only a migration that has finished can have had a successor.
      if (volume.reported_grant != get_standby_grant(volume)) {
        return;
      }
      change_migration(state_, volume, attachment_event::FinishMigration{});
    }
    change_attachment(state_, volume, attachment_event::ExcludeGateway{gateway_.name});
    awaited_volume_ids_.push_back(volume.record.id());
  }

  // One renewal exceeds the grant of any standby. Returns false if a handover or a fence must end
  // first, which can have had a lost successor.
  bool fence_as_precaution(VolumeState& volume) {
    const proto::VolumeRecord& record = volume.record;
    if (is_migrating(volume)) {
      return volume.reported_grant != get_standby_grant(volume);
    }
    if (record.is_fence_pending()) {
      return false;
    }
    // A renewal that was pending in the backup can have had a lost successor.
    const bool has_inherited_renewal =
        !record.gateway().empty() && record.grant() + kLostGrantReach <= volume.lost_grant_limit;
    if (may_have_lost_grant(volume) && (!is_fencing(record.id()) || has_inherited_renewal)) {
      record.gateway().empty()
          ? fence_lost_grants(state_, volume)
          : change_attachment(state_, volume, attachment_event::StartRenewal{});
    }
    precaution_volume_ids_.push_back(record.id());
    return true;
  }

  // Afterwards the gateway gets no export until all of these have ended.
  void select_volumes() {
    running_fence_ =
        gateway_.running_fence.expired() ? std::make_shared<char>() : gateway_.running_fence.lock();
    gateway_.running_fence = running_fence_;
    for (const auto& [name, volume] : state_.get_volumes()) {
      volume->pending_changes.cancel_grants(gateway_.name);
      if (has_migration_outcome(volume->record, proto::MigrationRecord::PENDING) &&
          volume->record.migration().destination() == gateway_.name) {
        change_migration(state_, *volume, attachment_event::CancelMigration{});
      }
    }
    volume_ids_.assign(gateway_.volume_ids.begin(), gateway_.volume_ids.end());
    std::ranges::stable_sort(volume_ids_, {}, [&](VolumeId id) {
      return state_.get_volume(id).record.consistency_group_id();
    });
  }

  // Returns true once all have ended. A consistency group's attachments end in one step.
  bool detach_next_exports() {
    int detach_count = 0;
    uint64_t previous_group_id = 0;
    for (; attachment_index_ < volume_ids_.size(); ++attachment_index_) {
      if (VolumeState* volume = state_.find_volume(volume_ids_[attachment_index_])) {
        const uint64_t group_id = volume->record.consistency_group_id();
        if (std::exchange(previous_group_id, group_id) != group_id &&
            detach_count >= kMaxDetachesPerStep) {
          return false;
        }
        detach_from_gateway(*volume);
        ++detach_count;
      }
    }
    for (; snapshot_volume_index_ < volume_ids_.size(); ++snapshot_volume_index_) {
      if (VolumeState* volume = state_.find_volume(volume_ids_[snapshot_volume_index_]);
          volume != nullptr && !detach_snapshots(*volume, detach_count)) {
        return false;
      }
    }
    return true;
  }

  void detach_from_gateway(VolumeState& volume) {
    if (volume.record.standby_gateway() == gateway_.name) {
      change_migration(state_, volume, attachment_event::AbortMigration{});
    } else if (volume.record.gateway() == gateway_.name) {
      if (is_migrating(volume)) {
        change_migration(state_, volume, attachment_event::FinishMigration{});
      } else {
        revoke_attachment(state_, volume);
      }
    }
  }

  // Returns false if `detach_count` has reached the step's limit first.
  bool detach_snapshots(VolumeState& volume, int& detach_count) {
    for (const auto& [name, stored] : volume.snapshots) {
      if (const auto entry = std::ranges::find(stored.gateways(), gateway_.name);
          entry != stored.gateways().end()) {
        if (++detach_count > kMaxDetachesPerStep) {
          return false;
        }
        proto::SnapshotRecord snapshot = stored;
        snapshot.mutable_gateways()->DeleteSubrange(
            static_cast<int>(entry - stored.gateways().begin()), 1);
        state_.put_snapshot(volume, snapshot);
      }
    }
    return true;
  }

  GatewayState removed_gateway_;
  GatewayState& gateway_;
  bool is_removal_;
  bool is_forced_;
  bool may_hold_any_grant_ = false;  // Before its removal.
  bool is_started_ = false;
  std::vector<VolumeId> volume_ids_;  // That the gateway had.
  size_t attachment_index_ = 0;       // The next of `volume_ids_` to detach.
  size_t snapshot_volume_index_ = 0;  // Likewise, for its snapshots.
  std::shared_ptr<void> running_fence_;
  std::optional<Instant> detach_end_time_;
  std::vector<VolumeId> awaited_volume_ids_;  // Also those of which it may hold a lost grant.
  std::vector<VolumeId> unexamined_volume_ids_;
  std::vector<VolumeId> precaution_volume_ids_;
  Instant precaution_deadline_;
};

}  // namespace

Result<AdminTasks> plan_gateway_fence(const AdminContext& context,
                                      const proto::FenceGateway& request) {
  const Result<GatewayState*> gateway = find_registered_gateway(context.state, request.name());
  if (!gateway && !request.if_exists()) {
    return tl::unexpected(gateway.error());
  }
  if (gateway && request.remove() && (*gateway)->is_up()) {
    return refuse_removal(request.name());
  }
  AdminTasks tasks;
  tasks.push_back(gateway ? std::make_unique<FenceGatewayTask>(context, **gateway, request)
                          : std::make_unique<FenceGatewayTask>(context, request));
  return tasks;
}

}  // namespace steadydisk
