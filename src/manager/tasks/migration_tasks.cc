#include "manager/tasks/migration_tasks.h"

#include <set>

#include "manager/state/attachment_state.h"
#include "manager/tasks/former_clients.h"
#include "manager/tasks/growth_checks.h"
#include "manager/tasks/listing.h"
#include "manager/tasks/release_query.h"
#include "manager/tasks/unanimous_check.h"

namespace steadydisk {
namespace {

using Request = proto::MigrateVolumes;

// How long a forced fence of a gateway waits without progress for volumes that it may not hold.
constexpr Duration kPrecautionTimeout = 3s;

// After a handover, the request may concern that migration, whose destination is never fenced.
bool can_abort_lost_migration(const VolumeState& volume) {
  return may_have_lost_standby(volume) &&
         volume.record.handover_grant() <= volume.record.first_grant();
}

// Renewals can follow an abort. Only the first condition holds under releases before 0.2.1.
bool was_last_migration_aborted(const proto::VolumeRecord& record) {
  return record.abort_grant() == record.grant() ||
         (record.grant_without_handover() == record.grant() &&
          record.abort_grant() > std::max(record.first_grant(), record.handover_grant()));
}

bool has_pending_migration(ClusterState& state, VolumeState& volume) {
  return std::ranges::any_of(state.list_epoch_peers(volume), [](const VolumeState* peer) {
    return peer->pending_changes.has_migration_from(peer->record.gateway());
  });
}

Result<> check_migration(ClusterState& state, VolumeState& volume, const Request& request) {
  const proto::VolumeRecord& record = volume.record;
  if (record.gateway().empty()) {
    return make_error(ErrorCode::kFailedPrecondition, "volume '{}' is not attached", record.name());
  }
  if (request.action() != Request::START) {
    // After a success the caller ends the guest on one side, so the migration must have ended as
    // the request asks.
    const bool has_ended_as_requested =
        request.action() == Request::ABORT
            ? was_last_migration_aborted(record) || has_pending_migration(state, volume) ||
                  (request.force() && can_abort_lost_migration(volume))
            : record.grant_without_handover() != record.grant();
    if (!is_migrating(volume) && !has_ended_as_requested) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "volume '{}' is not migrating; it is attached to gateway '{}'",
                        record.name(), record.gateway());
    }
    return {};
  }
  if (is_migrating(volume) && record.standby_gateway() != request.gateway()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "volume '{}' is migrating to gateway '{}'; abort that first", record.name(),
                      record.standby_gateway());
  }
  if (record.gateway() == request.gateway()) {
    return make_error(ErrorCode::kAlreadyExists, "volume '{}' is already attached to gateway '{}'",
                      record.name(), record.gateway());
  }
  for (const VolumeState* peer : state.list_epoch_peers(volume)) {
    if (peer->record.target_size_bytes() != 0) {
      return make_error(ErrorCode::kFailedPrecondition, "volume '{}' is being resized",
                        peer->record.name());
    }
  }
  return {};
}

// Advances all volumes together. Returns the first failure, or success once all have succeeded.
AdminTask::Outcome poll_volumes(const std::vector<VolumeState*>& volumes,
                                absl::FunctionRef<AdminTask::Outcome(VolumeState&)> poll_volume) {
  AdminTask::Outcome result = Result<>{};
  for (VolumeState* volume : volumes) {
    if (AdminTask::Outcome outcome = poll_volume(*volume); !outcome) {
      result.reset();
    } else if (!*outcome) {
      return outcome;
    }
  }
  return result;
}

// Whether the destination of one migration agrees to its abort.
class AbortCheck {
 public:
  AbortCheck(const AdminContext& context, VolumeId volume_id, const Request& request)
      : context_(context), volume_id_(volume_id) {
    request_.set_action(request.action());
    request_.set_force(request.force());
    if (request.action() == Request::ABORT) {
      pending_change_ =
          context.state.find_volume(volume_id)->pending_changes.add_change({PendingChange::kAbort});
    }
  }

  void end_query() { query_.reset(); }
  Result<> check_not_cancelled(const VolumeState& volume) {
    return pending_change_->check_not_cancelled(volume.record.name()).or_else([&](const Error&) {
      end_query();
    });
  }

  // A standby that has written runs the guest, and so may one that does not answer.
  AdminTask::Outcome poll_check(bool is_expired) {
    VolumeState* volume = context_.state.find_volume(volume_id_);
    if (volume == nullptr) {
      return Result<>{};
    }
    if (Result<> current = check_not_cancelled(*volume); !current) {
      return current;
    }
    if (!is_migrating(*volume)) {
      return check_migration(context_.state, *volume, request_);
    }
    GatewayState& standby = *context_.state.find_gateway(volume->record.standby_gateway());
    if (standby.is_down || is_expired) {
      if (request_.force()) {
        return Result<>{};
      }
      return make_error(ErrorCode::kUnavailable,
                        "gateway '{}' does not answer or reaches no quorum, so a client may have "
                        "written to volume '{}' through it; use --force to fence it",
                        standby.name, volume->record.name());
    }
    if (!query_ || &query_->get_gateway() != &standby) {
      query_.emplace(context_, standby, volume_id_);
    }
    const std::optional<bool> is_released = query_->poll_gateway(get_standby_grant(*volume));
    if (!is_released) {
      return std::nullopt;
    }
    if (!*is_released) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "the migration of volume '{}' has completed: a client has written through "
                        "gateway '{}'",
                        volume->record.name(), standby.name);
    }
    return Result<>{};
  }

 private:
  const AdminContext& context_;
  VolumeId volume_id_;
  Request request_;
  std::shared_ptr<const PendingChange> pending_change_;
  std::optional<ReleaseQuery> query_;
};

// Its subject is one volume of each consistency group.
class MigrationTask final : public AdminTask {
 public:
  MigrationTask(const AdminContext& context, const VolumeState& volume, const Request& request,
                std::shared_ptr<UnanimousCheck<AbortCheck>> abort_checks)
      : AdminTask(context, volume.record.name()),
        volume_id_(volume.record.id()),
        first_grant_(volume.record.first_grant()),
        abort_checks_(std::move(abort_checks)),
        abort_check_(abort_checks_->add_check(context, volume_id_, request)) {
    request_.set_action(request.action());
    request_.set_gateway(request.gateway());
    request_.set_force(request.force());
    request_.set_forget_clients(request.forget_clients());
    if (request.action() == Request::START) {
      pending_change_ =
          state_.find_volume(volume_id_)
              ->pending_changes.add_change({PendingChange::kMigration, request.gateway()});
    }
  }

  Outcome advance_task(bool is_expired) override {
    VolumeState* volume = state_.find_volume(volume_id_);
    if (volume == nullptr) {
      return fail_as_deleted();
    }
    if (!is_changed_) {
      if (Result<> allowed = check_migration(state_, *volume, request_); !allowed) {
        return allowed;
      }
      if (volume->record.first_grant() != first_grant_) {
        return make_error(ErrorCode::kFailedPrecondition,
                          "volume '{}' was attached again by another request", get_subject());
      }
      if (Outcome changed = change_migration(*volume, is_expired); !changed || !*changed) {
        return changed;
      }
      is_changed_ = true;
      pending_change_.reset();
    }
    if (request_.action() == Request::START) {
      return wait_for_standby(*volume, is_expired);
    }
    if (Outcome fenced = wait_for_fences(*volume, is_expired); !fenced || !*fenced) {
      return fenced;
    }
    if (Result<> in_time = check_abort_in_time(*volume); !in_time) {
      return in_time;
    }
    return finish_after(gateway_wait_, is_expired);
  }

  void fill_reply(proto::AdminReply& reply) const override {
    for (const VolumeState* peer : state_.list_epoch_peers(*state_.find_volume(volume_id_))) {
      if (!peer->record.gateway().empty()) {
        *reply.add_volumes() = make_volume_info(state_, *peer, /*with_groups=*/false);
      }
    }
  }

 private:
  Outcome change_migration(VolumeState& volume, bool is_expired) {
    if (request_.action() == Request::START) {
      const Result<> allowed = check_new_exports(context_, *state_.find_gateway(request_.gateway()),
                                                 state_.list_epoch_peers(volume));
      return allowed ? start_after_fences(volume, is_expired) : allowed;
    }
    if (request_.action() == Request::ABORT) {
      if (Result<> current = abort_check_.check_not_cancelled(volume); !current) {
        return current;
      }
      cancel_pending_migrations(volume);
    }
    if (!is_migrating(volume)) {
      if (request_.action() == Request::ABORT) {
        fence_lost_standby(volume);
      }
      return Result<>{};
    }
    const std::string source_name = volume.record.gateway();
    const std::string standby_name = volume.record.standby_gateway();
    if (request_.action() == Request::FINISH) {
      finish_migration(state_, volume);
    } else if (Outcome released = abort_checks_->poll_checks(abort_check_, is_expired);
               !released || !*released) {
      return released;
    } else {
      abort_migration(state_, volume, /*is_requested=*/true);
    }
    abort_check_.end_query();
    gateway_wait_.add_gateways(context_, {source_name, standby_name});
    return Result<>{};
  }

  // A cancelled migration counts as aborted, so an earlier handover no longer satisfies a FINISH.
  void cancel_pending_migrations(VolumeState& volume) {
    const bool is_pending = !is_migrating(volume) && has_pending_migration(state_, volume);
    for (VolumeState* peer : state_.list_epoch_peers(volume)) {
      peer->pending_changes.cancel_changes(PendingChange::kMigration);
      if (is_pending) {
        peer->record.set_grant_without_handover(peer->record.grant());
        state_.save_volume(*peer);
      }
    }
  }

  void fence_lost_standby(VolumeState& volume) {
    for (VolumeState* peer : state_.list_epoch_peers(volume)) {
      if (may_have_lost_standby(*peer)) {
        start_renewal(state_, *peer);
      }
    }
  }

  Outcome start_after_fences(VolumeState& volume, bool is_expired) {
    GatewayState& standby = *state_.find_gateway(request_.gateway());
    if (!standby.is_up()) {
      if (!standby.is_down && !is_expired) {
        return std::nullopt;
      }
      return make_error(ErrorCode::kUnavailable, "cannot migrate '{}': gateway '{}' is down",
                        get_subject(), standby.name);
    }
    std::vector<VolumeState*> peers = state_.list_epoch_peers(volume);
    std::erase_if(peers, [](const VolumeState* peer) { return peer->record.gateway().empty(); });
    if (!is_migrating(volume)) {
      if (Result<> current = pending_change_->check_not_cancelled(get_subject()); !current) {
        return current;
      }
      if (Result<> ended = check_migration_clients(state_, volume, request_); !ended) {
        return ended;
      }
      if (Outcome fenced = poll_volumes(peers,
                                        [&](VolumeState& peer) -> Outcome {
                                          return may_have_lost_standby(peer) ||
                                                         should_renew_as_precaution(state_, peer)
                                                     ? wait_for_lost_grant_fence(peer, is_expired)
                                                     : Result<>{};
                                        });
          !fenced || !*fenced) {
        return fenced;
      }
      if (Outcome fenced = wait_for_fences(volume, is_expired); !fenced || !*fenced) {
        return fenced;
      }
      if (Outcome recorded =
              poll_volumes(peers,
                           [&](VolumeState& peer) {
                             const Outcome confirmed = wait_for_confirmation(peer, is_expired);
                             return confirmed && *confirmed
                                        ? wait_for_grant_evidence(peer, standby.name, is_expired)
                                        : confirmed;
                           });
          !recorded || !*recorded) {
        return recorded;
      }
      start_migration(state_, volume, standby.name);
    }
    // Until the cancelled abort has ended its query, the standby may refuse a promotion.
    if (!is_expired && std::ranges::any_of(peers, [&](const VolumeState* peer) {
          return standby.releases.contains(peer->record.id());
        })) {
      return std::nullopt;
    }
    if (request_.forget_clients()) {
      for (VolumeState* peer : peers) {
        forget_former_clients(state_, standby, *peer, peer->record.name());
      }
    }
    standby_revision_ = standby.get_pending_revision();
    return Result<>{};
  }

  // A standby that restarts forgets its release, and can use its grant before the source's fence.
  Result<> check_abort_in_time(VolumeState& volume) const {
    for (const VolumeState* peer : state_.list_epoch_peers(volume)) {
      if (request_.action() == Request::ABORT && !request_.force() &&
          peer->record.late_abort_grant() == peer->record.abort_grant() &&
          peer->record.abort_grant() > peer->record.first_grant() &&
          !peer->record.gateway().empty()) {
        return make_error(ErrorCode::kFailedPrecondition,
                          "the destination had taken volume '{}' over before it was fenced, and "
                          "may have written; the volume is back on gateway '{}', but its guest "
                          "must be restarted",
                          peer->record.name(), peer->record.gateway());
      }
    }
    return {};
  }

  Outcome wait_for_standby(VolumeState& volume, bool is_expired) const {
    const GatewayState& standby = *state_.find_gateway(request_.gateway());
    const proto::GatewayHeartbeat& heartbeat = standby.heartbeat;
    const auto is_preparing = [&](const VolumeState* peer) {
      return std::ranges::count(heartbeat.fencing_volume_ids(), peer->record.id()) > 0;
    };
    if (heartbeat.applied_revision() >= standby_revision_ &&
        std::ranges::none_of(state_.list_epoch_peers(volume), is_preparing)) {
      return Result<>{};
    }
    return wait_or_fail(is_expired, [&] {
      const std::vector<std::string> alarms =
          list_gateway_alarms(standby, state_.list_epoch_peers(volume));
      return fmt::format(
          "'{}' is migrating to gateway '{}', which {}{}", get_subject(), request_.gateway(),
          alarms.empty() ? "has not answered" : "reports: ", fmt::join(alarms, "; "));
    });
  }

  Outcome wait_for_fences(VolumeState& volume, bool is_expired) const {
    for (const VolumeState* peer : state_.list_epoch_peers(volume)) {
      if (peer->record.is_fence_pending() || peer->record.is_renewal_pending()) {
        return wait_or_fail(is_expired, [&] { return describe_pending_fence(state_, *peer); });
      }
    }
    return Result<>{};
  }

  VolumeId volume_id_;
  uint64_t first_grant_;  // Of the attachment that the request concerns.
  std::shared_ptr<UnanimousCheck<AbortCheck>> abort_checks_;
  AbortCheck& abort_check_;
  Request request_;
  std::shared_ptr<const PendingChange> pending_change_;  // Until the migration has started.
  bool is_changed_ = false;
  uint64_t standby_revision_ = 0;
  GatewayWait gateway_wait_;
};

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
      volume_ids_.assign(gateway_.volume_ids.begin(), gateway_.volume_ids.end());
      for (const VolumeId id : volume_ids_) {
        detach_from_gateway(*state_.find_volume(id));
      }
      // An earlier request has taken these from the gateway, which may still be writing to them.
      for (const auto& [name, volume] : state_.get_volumes()) {
        volume->pending_changes.cancel_grants(gateway_.name);
        if (is_former_gateway(*volume) &&
            std::ranges::count(volume_ids_, volume->record.id()) == 0) {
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
    return volume != nullptr &&
           (volume->record.is_fence_pending() || volume->record.is_renewal_pending());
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
    proto::VolumeRecord& record = volume.record;
    if (is_migrating(volume)) {
      // Only a migration that has finished can have had a successor.
      if (volume.reported_grant != get_standby_grant(volume)) {
        return;
      }
      finish_migration(state_, volume);
    }
    record.add_former_gateways(gateway_.name);
    state_.save_volume(volume);
    awaited_volume_ids_.push_back(record.id());
    // finish_fence() continues from this fence.
    if (!is_fencing(record.id())) {
      record.gateway().empty() ? request_fence(state_, volume) : start_renewal(state_, volume);
    }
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
      record.gateway().empty() ? fence_lost_grants(state_, volume) : start_renewal(state_, volume);
    }
    precaution_volume_ids_.push_back(record.id());
    return true;
  }

  void detach_from_gateway(VolumeState& volume) {
    if (volume.record.standby_gateway() == gateway_.name) {
      abort_migration(state_, volume);
    } else if (volume.record.gateway() == gateway_.name) {
      if (is_migrating(volume)) {
        finish_migration(state_, volume);
      } else {
        revoke_attachment(state_, volume);
      }
    }
    for (const auto& [name, stored] : volume.snapshots) {
      if (const auto entry = std::ranges::find(stored.gateways(), gateway_.name);
          entry != stored.gateways().end()) {
        proto::SnapshotRecord snapshot = stored;
        snapshot.mutable_gateways()->DeleteSubrange(
            static_cast<int>(entry - stored.gateways().begin()), 1);
        state_.put_snapshot(volume, snapshot);
      }
    }
  }

  GatewayState removed_gateway_;
  GatewayState& gateway_;
  bool is_removal_;
  bool is_forced_;
  bool may_hold_any_grant_ = false;  // Before its removal.
  bool is_started_ = false;
  std::vector<VolumeId> volume_ids_;          // That the gateway had.
  std::vector<VolumeId> awaited_volume_ids_;  // Also those of which it may hold a lost grant.
  std::vector<VolumeId> unexamined_volume_ids_;
  std::vector<VolumeId> precaution_volume_ids_;
  Instant precaution_deadline_;
};

}  // namespace

Result<AdminTasks> plan_migration(const AdminContext& context, const Request& request) {
  ClusterState& state = context.state;
  const auto volumes = find_ready_volumes(state, request.names());
  if (!volumes) {
    return tl::unexpected(volumes.error());
  }
  if (request.action() == Request::START) {
    if (const auto gateway = find_registered_gateway(state, request.gateway()); !gateway) {
      return tl::unexpected(gateway.error());
    }
  }
  AdminTasks tasks;
  const auto abort_checks = std::make_shared<UnanimousCheck<AbortCheck>>();
  std::set<const VolumeState*> first_peers;
  for (VolumeState* volume : *volumes) {
    if (Result<> allowed = check_migration(state, *volume, request).and_then([&] {
          return check_migration_clients(state, *volume, request);
        });
        !allowed) {
      return tl::unexpected(allowed.error());
    }
    if (first_peers.insert(state.list_epoch_peers(*volume).front()).second) {
      tasks.push_back(std::make_unique<MigrationTask>(context, *volume, request, abort_checks));
    }
  }
  return tasks;
}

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
