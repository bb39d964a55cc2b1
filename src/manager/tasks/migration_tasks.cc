#include "manager/tasks/migration_tasks.h"

#include <algorithm>
#include <set>
#include <utility>

#include "manager/state/attachment_state.h"
#include "manager/state/export_names.h"
#include "manager/tasks/former_clients.h"
#include "manager/tasks/growth_checks.h"
#include "manager/tasks/listing.h"
#include "manager/tasks/release_query.h"
#include "manager/tasks/unanimous_check.h"

namespace steadydisk {
namespace {

using Migration = proto::MigrationRecord;
using Request = proto::MigrateVolumes;

const char* describe_outcome(Migration::Outcome outcome) {
  switch (outcome) {
    case Migration::PENDING:
      return "has not started yet";
    case Migration::CANCELLED:
      return "was cancelled before it started";
    case Migration::HANDED_OVER:
      return "has completed";
    case Migration::ABORTING:
    case Migration::ABORTED:
      return "was aborted";
    case Migration::ABORTED_LATE:
      return "was aborted after the destination had taken over and may have written, so the guest "
             "must be restarted";
    default:
      return "has an unknown outcome, so the destination may have written";
  }
}

std::string describe_migration(const proto::VolumeRecord& record) {
  if (!record.has_migration()) {
    return "no migration is recorded";
  }
  const Migration& migration = record.migration();
  std::string text = fmt::format("its last migration {}", describe_outcome(migration.outcome()));
  if (const Migration::Outcome previous = get_outcome_for_abort(migration);
      previous != migration.outcome() && previous != Migration::CANCELLED) {
    text += fmt::format("; the previous one {}", describe_outcome(previous));
  }
  return text;
}

// The error for a request that the outcome of the volume's last migration contradicts.
tl::unexpected<Error> make_outcome_error(const proto::VolumeRecord& record) {
  if (record.gateway().empty()) {
    return make_error(ErrorCode::kFailedPrecondition, "volume '{}' is not attached; {}",
                      record.name(), describe_migration(record));
  }
  return make_error(ErrorCode::kFailedPrecondition,
                    "volume '{}' is not migrating; it is attached to gateway '{}', and {}",
                    record.name(), record.gateway(), describe_migration(record));
}

Result<> check_start(ClusterState& state, VolumeState& volume, const std::string& gateway_name) {
  const proto::VolumeRecord& record = volume.record;
  if (record.gateway().empty()) {
    return make_error(ErrorCode::kFailedPrecondition, "volume '{}' is not attached", record.name());
  }
  for (const VolumeState* peer : state.list_epoch_peers(volume)) {
    if ((is_migrating(*peer) || has_migration_outcome(peer->record, Migration::PENDING)) &&
        peer->record.migration().destination() != gateway_name) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "volume '{}' is migrating to gateway '{}'; abort that first",
                        peer->record.name(), peer->record.migration().destination());
    }
  }
  for (const VolumeState* peer : state.list_epoch_peers(volume)) {
    if (peer->record.gateway() == gateway_name) {
      return make_error(ErrorCode::kAlreadyExists,
                        "volume '{}' is already attached to gateway '{}'", peer->record.name(),
                        gateway_name);
    }
    if (peer->record.target_size_bytes() != 0) {
      return make_error(ErrorCode::kFailedPrecondition, "volume '{}' is being resized",
                        peer->record.name());
    }
  }
  return {};
}

// After a success the caller ends the guest on the source, so the destination must have the volume.
Result<> check_finish(const VolumeState& volume) {
  if (!is_migrating(volume) && !has_migration_outcome(volume.record, Migration::HANDED_OVER)) {
    return make_outcome_error(volume.record);
  }
  if (may_have_lost_standby(volume)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "volume '{}' is not migrating; it is attached to gateway '{}', and the "
                      "catalog lacks its last migration",
                      volume.record.name(), volume.record.gateway());
  }
  return {};
}

// After a success the caller ends the guest on the destination, so the source must have the volume.
// Unless `is_forced`, it also resumes the guest on the source, so no other gateway may have
// written.
Result<> check_abort(const VolumeState& volume, bool is_forced) {
  const proto::VolumeRecord& record = volume.record;
  const Migration::Outcome outcome = get_outcome_for_abort(record.migration());
  const bool needs_force =
      record.has_migration() ? outcome == Migration::ABORTED_LATE : may_have_lost_standby(volume);
  const bool is_abortable =
      has_migration_outcome(record, Migration::PENDING) ||
      (needs_force ? is_forced
                   : outcome != Migration::UNKNOWN && outcome != Migration::HANDED_OVER);
  if (record.gateway().empty() || !is_abortable) {
    return make_outcome_error(record);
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

// Its subject is one volume of a consistency group, whose attached volumes migrate together.
class MigrationTask : public AdminTask {
 public:
  MigrationTask(const AdminContext& context, const VolumeState& volume)
      : AdminTask(context, volume.record.name()),
        volume_id_(volume.record.id()),
        first_grant_(volume.record.first_grant()) {}

  Outcome advance_task(bool is_expired) override {
    VolumeState* volume = state_.find_volume(volume_id_);
    if (volume == nullptr) {
      return fail_as_deleted();
    }
    if (volume->record.first_grant() != first_grant_) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "volume '{}' was attached again by another request", get_subject());
    }
    if (migration_id_ && *migration_id_ != volume->record.migration().id()) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "another request has begun a later migration of volume '{}'",
                        get_subject());
    }
    return advance_migration(*volume, is_expired);
  }

  void fill_reply(proto::AdminReply& reply) const override {
    for (const VolumeState* peer : list_attached_peers(state_, *state_.find_volume(volume_id_))) {
      *reply.add_volumes() = make_volume_info(state_, *peer, /*with_groups=*/false);
      const proto::VolumeRecord& record = peer->record;
      const std::string& name = is_migrating(*peer) ? record.standby_gateway() : record.gateway();
      *reply.add_exports() = make_export_info(state_, *state_.find_gateway(name),
                                              make_attachment_export(state_, record, name));
    }
  }

 protected:
  virtual Outcome advance_migration(VolumeState& volume, bool is_expired) = 0;

  Outcome wait_for_fences(VolumeState& volume, bool is_expired) const {
    for (const VolumeState* peer : state_.list_epoch_peers(volume)) {
      if (has_pending_fence(peer->record)) {
        return wait_or_fail(is_expired, [&] { return describe_pending_fence(state_, *peer); });
      }
    }
    return Result<>{};
  }

  std::optional<uint64_t> migration_id_;  // Set while a later migration fails the task.

 private:
  VolumeId volume_id_;
  uint64_t first_grant_;  // Identifies the attachment that the request concerns.
};

class StartMigrationTask final : public MigrationTask {
 public:
  StartMigrationTask(const AdminContext& context, VolumeState& volume, const Request& request)
      : MigrationTask(context, volume),
        standby_(*state_.find_gateway(request.gateway())),
        start_time_(context.get_time()),
        pending_change_(
            volume.pending_changes.add_change({PendingChange::kMigration, standby_.name})) {
    request_.set_gateway(request.gateway());
    request_.set_forget_clients(request.forget_clients());
    record_request(volume);
  }

  Outcome advance_task(bool is_expired) override {
    Outcome outcome = MigrationTask::advance_task(is_expired);
    if (outcome) {
      withdraw_request();
    }
    return outcome;
  }

 private:
  // Makes the migration of each attached peer PENDING, once the previous one has its outcome.
  void record_request(VolumeState& volume) {
    std::vector<VolumeState*> peers = list_attached_peers(state_, volume);
    if (is_migrating(volume) || std::ranges::any_of(peers, [](const VolumeState* peer) {
          return has_migration_outcome(peer->record, Migration::ABORTING);
        })) {
      return;
    }
    const uint64_t id = has_migration_outcome(volume.record, Migration::PENDING)
                            ? volume.record.migration().id()
                            : state_.allocate_id();
    for (const VolumeState* peer : peers) {
      requested_volume_ids_.insert(peer->record.id());
    }
    std::erase_if(peers, [&](const VolumeState* peer) {
      return is_migrating(*peer) || (has_migration_outcome(peer->record, Migration::PENDING) &&
                                     peer->record.migration().id() == id);
    });
    if (!peers.empty()) {
      state_.get_writer().reserve_changes(peers.size());
    }
    for (VolumeState* peer : peers) {
      change_attachment(state_, *peer, attachment_event::RequestMigration{id, standby_.name});
    }
  }

  // Cancels each PENDING migration for which no equal request waits.
  void withdraw_request() {
    pending_change_.reset();
    for (const VolumeId id : requested_volume_ids_) {
      VolumeState* volume = state_.find_volume(id);
      if (volume != nullptr && has_migration_outcome(volume->record, Migration::PENDING) &&
          std::ranges::none_of(state_.list_epoch_peers(*volume), [&](const VolumeState* peer) {
            return peer->pending_changes.has_migration_to(volume->record.migration().destination());
          })) {
        change_attachment(state_, *volume, attachment_event::CancelMigration{});
      }
    }
  }

  Outcome advance_migration(VolumeState& volume, bool is_expired) override {
    if (!migration_id_) {
      if (Outcome started = start_migration(volume, is_expired); !started || !*started) {
        return started;
      }
      migration_id_ = volume.record.migration().id();
      standby_revision_ = standby_.get_pending_revision();
      pending_change_.reset();
    }
    if (!is_migrating(volume) && !has_migration_outcome(volume.record, Migration::HANDED_OVER)) {
      return make_outcome_error(volume.record);
    }
    return wait_for_standby(volume, is_expired);
  }

  Outcome start_migration(VolumeState& volume, bool is_expired) {
    if (Result<> current = pending_change_->check_not_cancelled(get_subject());
        !current && !is_migrating(volume)) {
      return current;
    }
    if (Result<> allowed = check_start(state_, volume, standby_.name).and_then([&] {
          return check_new_exports(context_, standby_, state_.list_epoch_peers(volume));
        });
        !allowed) {
      return allowed;
    }
    record_request(volume);
    if (!standby_.is_up()) {
      if (!standby_.is_down && !is_expired) {
        return std::nullopt;
      }
      return make_error(ErrorCode::kUnavailable, "cannot migrate '{}': gateway '{}' is down",
                        get_subject(), standby_.name);
    }
    if (!is_migrating(volume)) {
      if (Outcome prepared = prepare_grant(volume, is_expired); !prepared || !*prepared) {
        return prepared;
      }
      change_migration(state_, volume, attachment_event::StartMigration{});
    }
    const std::vector<VolumeState*> peers = list_attached_peers(state_, volume);
    // Until the cancelled abort has ended its query, the standby may refuse a promotion.
    if (!is_expired && std::ranges::any_of(peers, [&](const VolumeState* peer) {
          return standby_.releases.contains(peer->record.id());
        })) {
      return std::nullopt;
    }
    if (request_.forget_clients()) {
      for (VolumeState* peer : peers) {
        forget_export_clients(state_, standby_, peer->record.name());
      }
    }
    return Result<>{};
  }

  // Waits until no other gateway can hold the standby's grant, and the groups have recorded it.
  Outcome prepare_grant(VolumeState& volume, bool is_expired) {
    const std::vector<VolumeState*> peers = list_attached_peers(state_, volume);
    if (Outcome fenced = poll_volumes(
            peers, [&](VolumeState& peer) { return exclude_lost_standby(peer, is_expired); });
        !fenced || !*fenced) {
      return fenced;
    }
    if (Outcome fenced = wait_for_fences(volume, is_expired); !fenced || !*fenced) {
      return fenced;
    }
    return poll_volumes(peers, [&](VolumeState& peer) {
      return gate_.check_volume_ready(peer, VolumeAction::kMigrate, is_expired, standby_.name);
    });
  }

  Outcome exclude_lost_standby(VolumeState& volume, bool is_expired) {
    if (!may_have_lost_standby(volume)) {
      if (!may_have_lost_grant(volume) || !should_renew_as_precaution(state_, volume)) {
        return Result<>{};
      }
      // A paused source counts as up until its timeout, and its renewal would block the migration.
      const GatewayState& source = *state_.find_gateway(volume.record.gateway());
      if (source.presence.last_message_time <= start_time_) {
        return wait_or_fail(is_expired, [&] {
          return fmt::format("gateway '{}' of volume '{}' has not answered", source.name,
                             volume.record.name());
        });
      }
    }
    return gate_.check_volume_ready(volume, VolumeAction::kExcludeLostGrants, is_expired);
  }

  Outcome wait_for_standby(VolumeState& volume, bool is_expired) const {
    const proto::GatewayHeartbeat& heartbeat = standby_.heartbeat;
    const auto is_preparing = [&](const VolumeState* peer) {
      return std::ranges::count(heartbeat.fencing_volume_ids(), peer->record.id()) > 0;
    };
    if (heartbeat.applied_revision() >= standby_revision_ &&
        std::ranges::none_of(state_.list_epoch_peers(volume), is_preparing)) {
      return Result<>{};
    }
    return wait_or_fail(is_expired, [&] {
      const std::vector<std::string> alarms =
          list_gateway_alarms(standby_, state_.list_epoch_peers(volume));
      return fmt::format(
          "'{}' is migrating to gateway '{}', which {}{}", get_subject(), standby_.name,
          alarms.empty() ? "has not answered" : "reports: ", fmt::join(alarms, "; "));
    });
  }

  GatewayState& standby_;
  Instant start_time_;
  std::shared_ptr<const PendingChange> pending_change_;  // Until the migration has started.
  Request request_;                                      // Without the names.
  std::set<VolumeId> requested_volume_ids_;
  uint64_t standby_revision_ = 0;
};

class FinishMigrationTask final : public MigrationTask {
 public:
  FinishMigrationTask(const AdminContext& context, const VolumeState& volume)
      : MigrationTask(context, volume) {
    migration_id_ = volume.record.migration().id();
  }

 private:
  Outcome advance_migration(VolumeState& volume, bool is_expired) override {
    if (!is_handed_over_) {
      if (Result<> allowed = check_finish(volume); !allowed) {
        return allowed;
      }
      if (is_migrating(volume)) {
        const std::vector names{volume.record.gateway(), volume.record.standby_gateway()};
        change_migration(state_, volume, attachment_event::FinishMigration{});
        gateway_wait_.add_gateways(context_, names);
      } else if (Outcome confirmed =
                     gate_.check_volume_ready(volume, VolumeAction::kChange, is_expired);
                 !confirmed || !*confirmed) {
        return confirmed;  // A restored catalog may lack a later migration.
      }
      is_handed_over_ = true;
      migration_id_.reset();
    }
    Outcome fenced = wait_for_fences(volume, is_expired);
    return fenced && *fenced ? finish_after(gateway_wait_, is_expired) : fenced;
  }

  bool is_handed_over_ = false;
  GatewayWait gateway_wait_;
};

// Whether the destination of one migration agrees to its abort.
class AbortCheck {
 public:
  AbortCheck(const AdminContext& context, VolumeState& volume, bool is_forced)
      : context_(context),
        volume_id_(volume.record.id()),
        is_forced_(is_forced),
        pending_change_(volume.pending_changes.add_change({PendingChange::kAbort})) {}

  bool is_released() const { return is_released_; }
  void end_query() { query_.reset(); }
  Result<> check_not_cancelled(const VolumeState& volume) {
    return pending_change_->check_not_cancelled(volume.record.name()).or_else([&](const Error&) {
      end_query();
    });
  }

  // A standby that has written runs the guest, and so may one that does not answer.
  AdminTask::Outcome poll_check(bool is_expired) {
    is_released_ = false;
    VolumeState* volume = context_.state.find_volume(volume_id_);
    if (volume == nullptr) {
      return Result<>{};
    }
    if (Result<> current = check_not_cancelled(*volume); !current) {
      return current;
    }
    if (!is_migrating(*volume)) {
      return check_abort(*volume, is_forced_);
    }
    GatewayState& standby = *context_.state.find_gateway(volume->record.standby_gateway());
    if (standby.is_down || is_expired) {
      if (is_forced_) {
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
    is_released_ = true;
    return Result<>{};
  }

 private:
  const AdminContext& context_;
  VolumeId volume_id_;
  bool is_forced_;
  std::shared_ptr<const PendingChange> pending_change_;
  std::optional<ReleaseQuery> query_;
  bool is_released_ = false;
};

class AbortMigrationTask final : public MigrationTask {
 public:
  AbortMigrationTask(const AdminContext& context, VolumeState& volume, const Request& request,
                     std::shared_ptr<UnanimousCheck<AbortCheck>> checks)
      : MigrationTask(context, volume),
        is_forced_(request.force()),
        unpublished_gateway_(request.force() ? request.unpublished_gateway() : ""),
        checks_(std::move(checks)),
        check_(checks_->add_check(context, volume, request.force())) {}

 private:
  Outcome advance_migration(VolumeState& volume, bool is_expired) override {
    if (!migration_id_) {
      if (Outcome aborted = abort_migration(volume, is_expired); !aborted || !*aborted) {
        return aborted;
      }
      check_.end_query();
      migration_id_ = volume.record.migration().id();
    }
    if (!unpublished_gateway_.empty() &&
        unpublished_gateway_ == get_released_gateway(state_, volume)) {
      return Result<>{};
    }
    if (Outcome fenced = wait_for_fences(volume, is_expired); !fenced || !*fenced) {
      return fenced;
    }
    for (const VolumeState* peer : state_.list_epoch_peers(volume)) {
      if (peer->record.migration().id() == *migration_id_ && !is_forced_ &&
          (has_migration_outcome(peer->record, Migration::ABORTED_LATE) ||
           has_migration_outcome(peer->record, Migration::UNKNOWN))) {
        return make_outcome_error(peer->record);
      }
    }
    if (Result<> aborted = check_abort(volume, is_forced_); !aborted) {
      return aborted;
    }
    return finish_after(gateway_wait_, is_expired);
  }

  Outcome abort_migration(VolumeState& volume, bool is_expired) {
    if (Result<> current = check_.check_not_cancelled(volume); !current) {
      return current;
    }
    if (Outcome released = checks_->poll_checks(check_, is_expired); !released || !*released) {
      return released;
    }
    for (VolumeState* peer : state_.list_epoch_peers(volume)) {
      peer->pending_changes.cancel_changes(PendingChange::kMigration);
    }
    if (is_migrating(volume)) {
      const std::vector names{volume.record.gateway(), volume.record.standby_gateway()};
      change_migration(state_, volume, attachment_event::AbortMigration{check_.is_released()});
      gateway_wait_.add_gateways(context_, names);
      return Result<>{};
    }
    if (has_migration_outcome(volume.record, Migration::PENDING)) {
      change_migration(state_, volume, attachment_event::CancelMigration{.is_abort = true});
    }
    return poll_volumes(list_attached_peers(state_, volume),
                        [&](VolumeState& peer) { return abort_lost_migration(peer, is_expired); });
  }

  // Only the groups' reports show a migration that a catalog restore has lost.
  Outcome abort_lost_migration(VolumeState& volume, bool is_expired) {
    if (Outcome confirmed = gate_.check_volume_ready(volume, VolumeAction::kChange, is_expired);
        !confirmed || !*confirmed || !may_have_lost_standby(volume)) {
      return confirmed;
    }
    if (volume.record.is_fence_pending()) {
      return wait_for_fences(volume, is_expired);
    }
    change_attachment(state_, volume, attachment_event::AbortMigration{});
    return Result<>{};
  }

  bool is_forced_;
  std::string unpublished_gateway_;
  std::shared_ptr<UnanimousCheck<AbortCheck>> checks_;
  AbortCheck& check_;
  GatewayWait gateway_wait_;
};

bool is_already_unpublished(const proto::VolumeRecord& record, const Request& request) {
  return request.action() == Request::ABORT && !request.unpublished_gateway().empty() &&
         request.unpublished_gateway() != record.gateway() && record.standby_gateway().empty() &&
         !has_pending_fence(record);
}

Result<> check_request(ClusterState& state, VolumeState& volume, const Request& request) {
  switch (request.action()) {
    case Request::START:
      return find_registered_gateway(state, request.gateway()).and_then([&](const auto* gateway) {
        return check_start(state, volume, gateway->name);
      });
    case Request::FINISH:
      return check_finish(volume);
    case Request::ABORT:
      return check_abort(volume, request.force());
    default:
      return make_error(ErrorCode::kInvalidArgument, "plan_migration: action={} is not supported",
                        static_cast<int>(request.action()));
  }
}

}  // namespace

Result<AdminTasks> plan_migration(const AdminContext& context, const Request& request) {
  ClusterState& state = context.state;
  const auto volumes = find_ready_volumes(state, request.names());
  if (!volumes) {
    return tl::unexpected(volumes.error());
  }
  for (VolumeState* volume : *volumes) {
    if (Result<> allowed = check_request(state, *volume, request); !allowed) {
      if (volumes->size() == 1 && is_already_unpublished(volume->record, request)) {
        return AdminTasks{};
      }
      return tl::unexpected(allowed.error());
    }
  }
  AdminTasks tasks;
  const auto abort_checks = std::make_shared<UnanimousCheck<AbortCheck>>();
  std::set<const VolumeState*> first_peers;
  for (VolumeState* volume : *volumes) {
    if (!first_peers.insert(state.list_epoch_peers(*volume).front()).second) {
      continue;
    }
    if (request.action() == Request::START) {
      tasks.push_back(std::make_unique<StartMigrationTask>(context, *volume, request));
    } else if (request.action() == Request::FINISH) {
      tasks.push_back(std::make_unique<FinishMigrationTask>(context, *volume));
    } else {
      tasks.push_back(
          std::make_unique<AbortMigrationTask>(context, *volume, request, abort_checks));
    }
  }
  return tasks;
}

}  // namespace steadydisk
