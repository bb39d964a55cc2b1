#include "manager/tasks/attachment_tasks.h"

#include <set>

#include "base/check.h"
#include "base/export_name.h"
#include "manager/jobs/job_context.h"
#include "manager/state/attachment_state.h"
#include "manager/state/export_names.h"
#include "manager/state/names.h"
#include "manager/state/volume_guards.h"
#include "manager/tasks/former_clients.h"
#include "manager/tasks/growth_checks.h"
#include "manager/tasks/listing.h"
#include "manager/tasks/release_query.h"
#include "manager/tasks/snapshot_protection.h"
#include "manager/tasks/unanimous_check.h"

namespace steadydisk {
namespace {

// A volume or one of its snapshots.
struct Export {
  std::string name;
  VolumeId volume_id = 0;
  std::string snapshot_name;
  uint64_t snapshot_id = 0;      // Zero for the volume itself.
  bool is_volume_named = false;  // The same request also names the volume itself.

  // Null if the volume or the snapshot has been deleted.
  VolumeState* find_volume(ClusterState& state) const {
    VolumeState* volume = state.find_volume(volume_id);
    if (volume == nullptr || snapshot_id == 0) {
      return volume;
    }
    const auto snapshot = volume->snapshots.find(snapshot_name);
    return snapshot != volume->snapshots.end() && snapshot->second.id() == snapshot_id ? volume
                                                                                       : nullptr;
  }
};

Result<Export> resolve_export(ClusterState& state, const std::string& name) {
  const ExportName parts = split_export_name(name);
  if (!parts.snapshot) {
    return find_ready_volume(state, name).map([&](const VolumeState* volume) {
      return Export{name, volume->record.id()};
    });
  }
  return find_ready_snapshot(state, parts.volume, *parts.snapshot)
      .map([&](const proto::SnapshotRecord* snapshot) {
        return Export{name, snapshot->volume_id(), snapshot->name(), snapshot->id()};
      });
}

Result<std::vector<Export>> resolve_exports(ClusterState& state,
                                            const std::vector<std::string>& names) {
  if (Result<> valid = validate_name_list(names); !valid) {
    return tl::unexpected(valid.error());
  }
  const std::set<std::string_view> name_set(names.begin(), names.end());
  std::vector<Export> exports;
  for (const std::string& name : names) {
    Result<Export> resolved = resolve_export(state, name);
    if (!resolved) {
      return tl::unexpected(resolved.error());
    }
    resolved->is_volume_named = name_set.contains(split_export_name(name).volume);
    exports.push_back(std::move(*resolved));
  }
  return exports;
}

Result<> check_attachable(const AdminContext& context, VolumeState& volume,
                          const std::string& gateway) {
  const proto::VolumeRecord& record = volume.record;
  if (Result<> writable = context.jobs->standbys.check_not_standby(record.name()); !writable) {
    return writable;
  }
  if (!record.gateway().empty() && record.gateway() != gateway) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "volume '{}' is attached to gateway '{}'; detach it first", record.name(),
                      record.gateway());
  }
  for (const VolumeState* peer : context.state.list_epoch_peers(volume)) {
    if (record.gateway().empty()) {
      if (Result<> idle = check_not_migrating(*peer)
                              .and_then([&] { return check_volume_is_idle(*peer); })
                              .and_then([&] { return check_standby_not_lost(peer->record); });
          !idle) {
        return idle;
      }
    }
    if (!peer->record.gateway().empty() && peer->record.gateway() != gateway) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "volume '{}' must be on the gateway of its consistency group '{}': volume "
                        "'{}' is attached to gateway '{}'",
                        record.name(), record.consistency_group(), peer->record.name(),
                        peer->record.gateway());
    }
  }
  return check_volume_is_idle(volume);
}

class AttachTask final : public AdminTask {
 public:
  AttachTask(const AdminContext& context, Export target, GatewayState& gateway,
             bool forgets_clients)
      : AdminTask(context, target.name),
        export_(std::move(target)),
        gateway_(gateway),
        forgets_clients_(forgets_clients),
        pending_change_(export_.find_volume(state_)->pending_changes.add_change(
            {PendingChange::kAttach, gateway.name, export_.snapshot_id})) {}

  Outcome advance_task(bool is_expired) override {
    VolumeState* volume = export_.find_volume(state_);
    if (volume == nullptr) {
      return fail_as_deleted();
    }
    if (revision_ == 0) {
      if (gateway_.is_down || (!gateway_.is_up() && is_expired)) {
        return make_error(ErrorCode::kUnavailable, "cannot attach '{}': gateway '{}' is down",
                          export_.name, gateway_.name);
      }
      if (!gateway_.is_up()) {
        return std::nullopt;
      }
      if (Result<> allowed =
              check_new_exports(context_, gateway_, {volume}, export_.snapshot_id != 0);
          !allowed) {
        return allowed;
      }
      if (Outcome granted = export_.snapshot_id != 0 ? attach_snapshot(*volume, is_expired)
                                                     : grant_volume(*volume, is_expired);
          !granted || !*granted) {
        return granted;
      }
      if (forgets_clients_) {
        forget_export_clients(state_, gateway_, export_.name);
      }
      revision_ = gateway_.get_pending_revision();
    }
    if (export_.snapshot_id != 0) {
      assigned_export_ =
          make_snapshot_export(state_, volume->record, volume->snapshots.at(export_.snapshot_name));
    } else if (volume->record.gateway() == gateway_.name) {
      assigned_export_ = make_attachment_export(state_, volume->record, gateway_.name);
    }
    return wait_for_gateway(*volume, is_expired);
  }

  void fill_reply(proto::AdminReply& reply) const override {
    *reply.add_exports() = make_export_info(state_, gateway_, assigned_export_);
  }

 private:
  Outcome wait_for_later_detaches(bool is_expired) const {
    if (Result<> current = pending_change_->check_not_cancelled(export_.name);
        !current || !pending_change_->is_suspended()) {
      return current;
    }
    return wait_or_fail(is_expired, [&] {
      return fmt::format("a later detach of '{}' has not ended", export_.name);
    });
  }

  Outcome attach_snapshot(VolumeState& volume, bool is_expired) {
    proto::SnapshotRecord snapshot = volume.snapshots.at(export_.snapshot_name);
    if (std::ranges::count(snapshot.gateways(), gateway_.name) == 0) {
      if (Outcome current = wait_for_later_detaches(is_expired); !current || !*current) {
        return current;
      }
      snapshot.add_gateways(gateway_.name);
      state_.put_snapshot(volume, snapshot);
    }
    return Result<>{};
  }

  Outcome grant_volume(VolumeState& volume, bool is_expired) {
    if (Result<> attachable = check_attachable(context_, volume, gateway_.name); !attachable) {
      return attachable;
    }
    if (volume.record.gateway().empty()) {
      if (Outcome current = wait_for_later_detaches(is_expired); !current || !*current) {
        return current;
      }
      if (Outcome ready =
              gate_.check_volume_ready(volume, VolumeAction::kAttach, is_expired, gateway_.name);
          !ready || !*ready) {
        return ready;
      }
      STEADYDISK_CHECK(!may_have_lost_grant(volume), "volume={}", export_.name);
      change_attachment(state_, volume, attachment_event::Attach{gateway_.name});
    }
    // Until the cancelled detach has ended its query, the gateway may refuse new clients.
    if (gateway_.releases.contains(export_.volume_id) && !is_expired) {
      return std::nullopt;
    }
    grant_ = volume.record.first_grant();
    return Result<>{};
  }

  Outcome wait_for_gateway(const VolumeState& volume, bool is_expired) {
    if (grant_ != 0 && (grant_ != volume.record.first_grant() || volume.record.gateway().empty())) {
      return make_error(ErrorCode::kFailedPrecondition, "'{}' was detached by another request",
                        export_.name);
    }
    const proto::GatewayHeartbeat& heartbeat = gateway_.heartbeat;
    const bool is_applied = heartbeat.applied_revision() >= revision_;
    // A snapshot needs no fence, and a volume's fence ends only once the gateway has the key.
    const auto& unserved_ids =
        grant_ == 0 ? heartbeat.missing_key_volume_ids() : heartbeat.fencing_volume_ids();
    if (is_applied && std::ranges::count(unserved_ids, export_.volume_id) == 0) {
      return Result<>{};
    }
    return wait_or_fail(is_expired, [&] {
      return fmt::format("'{}' is assigned to gateway '{}', which does not serve it yet: {}",
                         export_.name, gateway_.name,
                         is_applied ? describe_unfenced_export(state_, gateway_, volume)
                                    : "the gateway has not answered");
    });
  }

  Export export_;
  GatewayState& gateway_;
  bool forgets_clients_;
  NamedExport assigned_export_;
  std::shared_ptr<const PendingChange> pending_change_;
  uint64_t revision_ = 0;
  uint64_t grant_ = 0;
};

// Whether an unforced detach of one export would take it from no client.
class DetachCheck {
 public:
  DetachCheck(const AdminContext& context, Export target)
      : context_(context),
        state_(context.state),
        export_(std::move(target)),
        pending_change_(export_.find_volume(state_)->pending_changes.add_change(
            {.kind = PendingChange::kDetach, .snapshot_id = export_.snapshot_id})) {}

  Result<> check_not_cancelled() {
    return pending_change_->check_not_cancelled(export_.name).or_else([&](const Error&) {
      end_query();
    });
  }

  AdminTask::Outcome poll_check(bool is_expired) {
    if (Result<> current = check_not_cancelled(); !current) {
      return current;
    }
    VolumeState* volume = export_.find_volume(state_);
    if (volume != nullptr && export_.snapshot_id != 0) {
      if (!has_unreported_gateway(state_, export_.volume_id)) {
        return check_snapshot_is_unused(*volume);
      }
      if (!is_expired) {
        return std::nullopt;
      }
      return make_error(ErrorCode::kUnavailable, "a gateway of '{}' has yet to report its clients",
                        export_.name);
    }
    return volume == nullptr || volume->record.gateway().empty()
               ? Result<>{}
               : release_volume(*volume, is_expired);
  }
  void end_query() { release_query_.reset(); }
  const PendingChange& get_pending_change() const { return *pending_change_; }

 private:
  Result<> check_snapshot_is_unused(const VolumeState& volume) const {
    const proto::SnapshotRecord& snapshot = volume.snapshots.at(export_.snapshot_name);
    for (const std::string& name : snapshot.gateways()) {
      // The volume's own gateway continues to export it.
      if (name == volume.record.gateway() && !export_.is_volume_named) {
        continue;
      }
      const GatewayState& gateway = *state_.find_gateway(name);
      if (has_snapshot_client(gateway, snapshot)) {
        return make_error(ErrorCode::kFailedPrecondition,
                          "snapshot '{}' is in use on gateway '{}'; disconnect its client, or use "
                          "--force",
                          export_.name, name);
      }
      if (may_have_unreported_client(gateway, snapshot)) {
        return make_error(ErrorCode::kFailedPrecondition,
                          "snapshot '{}' may be in use on gateway '{}', which is silent; wait for "
                          "it, or use --force",
                          export_.name, name);
      }
    }
    return {};
  }

  AdminTask::Outcome release_volume(VolumeState& volume, bool is_expired) {
    if (Result<> settled = check_not_migrating(volume); !settled) {
      return settled;
    }
    GatewayState& gateway = *state_.find_gateway(volume.record.gateway());
    if (gateway.is_down || is_expired) {
      return make_error(ErrorCode::kUnavailable,
                        "gateway '{}' does not answer, so volume '{}' may be in use; use --force "
                        "to fence the gateway",
                        gateway.name, export_.name);
    }
    if (!release_query_ || &release_query_->get_gateway() != &gateway) {
      release_query_.emplace(context_, gateway, export_.volume_id);
    }
    const std::optional<bool> is_released = release_query_->poll_gateway(volume.record.grant());
    if (!is_released) {
      return std::nullopt;
    }
    if (!*is_released) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "volume '{}' is in use on gateway '{}'; disconnect its clients and those "
                        "of its snapshots, or use "
                        "--force",
                        export_.name, gateway.name);
    }
    return Result<>{};
  }

  const AdminContext& context_;
  ClusterState& state_;
  Export export_;
  std::shared_ptr<const PendingChange> pending_change_;
  std::optional<ReleaseQuery> release_query_;
};

class DetachTask final : public AdminTask {
 public:
  DetachTask(const AdminContext& context, Export target, bool is_forced,
             std::shared_ptr<UnanimousCheck<DetachCheck>> checks)
      : AdminTask(context, target.name),
        export_(std::move(target)),
        is_forced_(is_forced),
        first_grant_(state_.find_volume(export_.volume_id)->record.first_grant()),
        checks_(std::move(checks)),
        check_(checks_->add_check(context, export_)) {}

  Outcome advance_task(bool is_expired) override {
    VolumeState* volume = export_.find_volume(state_);
    if (volume == nullptr) {
      return Result<>{};
    }
    if (export_.snapshot_id != 0) {
      if (!is_snapshot_detached_) {
        if (Outcome allowed = poll_checks(is_expired); !allowed || !*allowed) {
          return allowed;
        }
      }
      detach_snapshot(*volume);
    } else if (!volume->record.gateway().empty() && volume->record.first_grant() == first_grant_) {
      if (Outcome allowed = poll_checks(is_expired); !allowed || !*allowed) {
        return allowed;
      }
      const std::vector<std::string> gateway_names = volume->gateway_names;
      revoke_attachment(state_, *volume);
      check_.end_query();
      gateway_wait_.add_gateways(context_, gateway_names);
    } else if (is_forced_ && volume->record.gateway().empty() && has_lost_grant_evidence(*volume) &&
               !is_grant_in_use(state_, *volume)) {
      return gate_.check_volume_ready(*volume, VolumeAction::kExcludeLostGrants, is_expired);
    } else if (!have_checks_passed_ && check_.get_pending_change().has_suspended_attach) {
      if (Outcome allowed = poll_checks(is_expired); !allowed || !*allowed) {
        return allowed;
      }
    }
    if (export_.snapshot_id == 0 && volume->record.is_fence_pending()) {
      return wait_or_fail(is_expired, [&] {
        return fmt::format("volume '{}' is detached, but its former gateway is not yet fenced: {}",
                           export_.name, describe_stalled_volume(state_, *volume));
      });
    }
    return finish_after(gateway_wait_, is_expired);
  }

 private:
  Outcome poll_checks(bool is_expired) {
    if (Result<> current = check_.check_not_cancelled(); !current || is_forced_) {
      return current;
    }
    Outcome outcome = checks_->poll_checks(check_, is_expired);
    have_checks_passed_ = outcome && *outcome;
    if (have_checks_passed_) {
      export_.find_volume(state_)->pending_changes.cancel_suspended_attaches(
          check_.get_pending_change());
    }
    return outcome;
  }

  void detach_snapshot(VolumeState& volume) {
    proto::SnapshotRecord snapshot = volume.snapshots.at(export_.snapshot_name);
    const std::vector<std::string> names(snapshot.gateways().begin(), snapshot.gateways().end());
    if (!std::exchange(is_snapshot_detached_, true) && !names.empty()) {
      snapshot.clear_gateways();
      state_.put_snapshot(volume, snapshot);
      gateway_wait_.add_gateways(context_, names);
    }
  }

  Export export_;
  bool is_forced_;
  uint64_t first_grant_;  // Of the attachment to end. A later one is not this request's concern.
  std::shared_ptr<UnanimousCheck<DetachCheck>> checks_;
  DetachCheck& check_;
  bool have_checks_passed_ = false;
  bool is_snapshot_detached_ = false;
  GatewayWait gateway_wait_;
};

}  // namespace

Result<AdminTasks> plan_attachment(const AdminContext& context,
                                   const proto::AttachVolumes& request) {
  ClusterState& state = context.state;
  auto exports = resolve_exports(state, {request.names().begin(), request.names().end()});
  if (!exports) {
    return tl::unexpected(exports.error());
  }
  const Result<GatewayState*> registered = find_registered_gateway(state, request.gateway());
  if (!registered) {
    return tl::unexpected(registered.error());
  }
  GatewayState* gateway = *registered;
  AdminTasks tasks;
  for (Export& target : *exports) {
    if (target.snapshot_id == 0) {
      if (Result<> attachable =
              check_attachable(context, *target.find_volume(state), gateway->name);
          !attachable) {
        return tl::unexpected(attachable.error());
      }
    }
    tasks.push_back(std::make_unique<AttachTask>(context, std::move(target), *gateway,
                                                 request.forget_clients()));
  }
  return tasks;
}

Result<AdminTasks> plan_detachment(const AdminContext& context,
                                   const proto::DetachVolumes& request) {
  return resolve_exports(context.state, {request.names().begin(), request.names().end()})
      .map([&](std::vector<Export> exports) {
        const auto checks = std::make_shared<UnanimousCheck<DetachCheck>>();
        AdminTasks tasks;
        for (Export& target : exports) {
          tasks.push_back(
              std::make_unique<DetachTask>(context, std::move(target), request.force(), checks));
        }
        return tasks;
      });
}

}  // namespace steadydisk
