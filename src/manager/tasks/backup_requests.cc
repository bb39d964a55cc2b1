#include "manager/tasks/backup_requests.h"

#include <map>

#include "catalog/catalog_mark.h"
#include "control/volume_access.pb.h"
#include "manager/jobs/job_context.h"
#include "manager/registry/assignment_stream.h"
#include "manager/registry/node_registry.h"
#include "manager/state/group_health.h"
#include "manager/state/names.h"
#include "manager/state/volume_description.h"
#include "manager/state/volume_guards.h"
#include "manager/tasks/growth_checks.h"
#include "manager/tasks/listing.h"
#include "manager/tasks/snapshot_protection.h"
#include "manager/tasks/snapshot_space.h"
#include "manager/tasks/volume_tasks.h"

namespace steadydisk {
namespace {

using Snapshots = std::vector<const proto::SnapshotRecord*>;

constexpr size_t kMaxIdentityLength = 64;

void fill_access(const ClusterState& state, const VolumeState& volume, const Snapshots& snapshots,
                 uint64_t grant, proto::AdminReply& reply) {
  proto::VolumeAccess access;
  access.set_cluster_id(state.get_cluster_id());
  access.set_cluster_version(state.get_cluster_version());
  *access.mutable_directory() = make_directory(state).directory_update();
  proto::VolumeAssignment& assignment = *access.mutable_assignment();
  fill_volume_layout(volume, assignment);
  assignment.set_grant(grant);
  for (const proto::SnapshotRecord* snapshot : snapshots) {
    *assignment.add_snapshots() = make_snapshot_export(*snapshot);
    *reply.add_snapshots() = make_snapshot_info(state, volume, *snapshot);
  }
  reply.set_volume_access(access.SerializeAsString());
}

// A change query does not see the blocks that a clone has yet to copy.
Result<> check_copy_finished(const VolumeState& volume) {
  if (volume.record.has_origin()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "volume '{}' is a clone that is still copying its origin; try again later",
                      volume.record.name());
  }
  return {};
}

Result<Snapshots> select_snapshots(ClusterState& state, const VolumeState& volume,
                                   const proto::AccessSnapshots& request) {
  Snapshots snapshots;
  for (const std::string& name : request.snapshots()) {
    if (const auto snapshot = find_ready_snapshot(state, request.volume(), name)) {
      snapshots.push_back(*snapshot);
    } else if (!request.is_release()) {
      return tl::unexpected(snapshot.error());
    }
  }
  if (request.snapshots().empty()) {
    for (const auto& [name, snapshot] : volume.snapshots) {
      if (snapshot.is_ready()) {
        snapshots.push_back(&snapshot);
      }
    }
    std::ranges::sort(snapshots, {}, &proto::SnapshotRecord::epoch);
  }
  return snapshots;
}

Result<Snapshots> check_new_holds(const LeaderContext& context,
                                  const proto::AccessSnapshots& request, Snapshots snapshots) {
  for (const proto::SnapshotRecord* snapshot : snapshots) {
    const size_t other_count = std::ranges::count_if(snapshot->holds(), [&](const auto& hold) {
      return hold.holder_id() != request.holder_id() &&
             hold.expiry_unix_seconds() > context.get_unix_seconds();
    });
    if (request.holder_id() != 0 && !request.is_release() &&
        other_count >= context.options.limits.holds_per_snapshot) {
      return make_error(
          ErrorCode::kFailedPrecondition,
          "snapshot '{}@{}' is being read by {} exports or diffs, and the limit is {}",
          request.volume(), snapshot->name(), other_count,
          context.options.limits.holds_per_snapshot);
    }
  }
  return snapshots;
}

// The name here of the stream's base, which is empty for a full stream.
Result<std::string> find_base(const VolumeState& volume, const proto::ChangeImport& request) {
  if (request.base_identity().empty()) {
    return "";
  }
  for (const auto& [name, snapshot] : volume.snapshots) {
    if (snapshot.is_ready() && snapshot.identity() == request.base_identity()) {
      return name;
    }
  }
  const auto same_name_snapshot = volume.snapshots.find(request.base_snapshot());
  return make_error(
      ErrorCode::kFailedPrecondition,
      "wrong base: the stream needs the snapshot '{}' with identity={}, but {}",
      request.base_snapshot(), request.base_identity(),
      same_name_snapshot == volume.snapshots.end()
          ? fmt::format("volume '{}' has no such snapshot", request.volume())
          : fmt::format("'{}@{}' has identity={}", request.volume(), same_name_snapshot->first,
                        same_name_snapshot->second.identity()));
}

Result<> check_import_target(const VolumeState& volume, const proto::ChangeImport& request) {
  const proto::VolumeRecord& record = volume.record;
  if (!record.gateway().empty() || record.is_fence_pending()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "volume '{}' is attached; an import needs it detached", record.name());
  }
  if (volume.snapshots.contains(request.snapshot())) {
    return make_error(ErrorCode::kAlreadyExists, "snapshot '{}@{}' already exists", record.name(),
                      request.snapshot());
  }
  // Its cut could come after the import's first writes.
  if (!std::ranges::all_of(volume.snapshots,
                           [](const auto& entry) { return entry.second.is_ready(); })) {
    return make_error(ErrorCode::kUnavailable, "volume '{}' has a pending snapshot; try again",
                      record.name());
  }
  if (record.target_size_bytes() != 0) {
    return make_error(ErrorCode::kFailedPrecondition, "volume '{}' is being resized",
                      record.name());
  }
  if (record.size_bytes() != request.size_bytes()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the stream has size_bytes={}, but volume '{}' has {}{}",
                      request.size_bytes(), record.name(), record.size_bytes(),
                      record.size_bytes() < request.size_bytes() ? "; resize it first" : "");
  }
  return {};
}

Result<> begin_import(VolumeState& volume, const proto::ChangeImport& request) {
  return find_base(volume, request).and_then([&](const std::string& base_name) {
    const proto::ImportState& unfinished = volume.record.import_state();
    if (!unfinished.identity().empty() && unfinished.identity() == request.identity() &&
        unfinished.base_snapshot() == base_name) {
      return Result<>();
    }
    return check_volume_is_idle(volume)
        .and_then([&] { return check_copy_finished(volume); })
        .and_then([&] { return check_import_target(volume, request); })
        .and_then([&] { return make_import_state(request); })
        .map([&](proto::ImportState import_state) {
          import_state.set_base_snapshot(base_name);
          *volume.record.mutable_import_state() = std::move(import_state);
        });
  });
}

Result<> apply_import_action(ClusterState& state, VolumeState& volume,
                             const proto::ChangeImport& request, bool has_volume_id) {
  proto::VolumeRecord& record = volume.record;
  const auto record_offset = [&] {
    proto::ImportState& import_state = *record.mutable_import_state();
    // After an unchecked offset, only a new start makes the later ones reliable.
    const bool is_checked =
        has_volume_id && import_state.checked_offset() == import_state.applied_offset();
    import_state.set_applied_offset(request.applied_offset());
    import_state.set_checked_offset(is_checked ? request.applied_offset() : 0);
  };
  const auto issue_grant = [&] {
    // The client gets the grant once the manager's fence with it has committed.
    const bool needs_fence = may_have_lost_grant(volume);
    record.set_grant(get_unused_grant(volume));
    record.mutable_import_state()->set_grant(record.grant());
    if (needs_fence) {
      request_fence(state, volume);
    }
  };
  // A promotion's revert has replaced the import, and needs its grant.
  if (record.has_revert() && record.has_import_state()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "volume '{}' is being reverted to snapshot '{}'; try again after that",
                      record.name(), record.revert().name());
  }
  switch (request.action()) {
    case proto::ChangeImport::BEGIN:
      return begin_import(volume, request).map(issue_grant);
    case proto::ChangeImport::TAKE_OVER:
      // The client of an import may undo only what it has written itself.
      return check_import_grant(
                 volume, request.grant() != 0 ? request.grant() : record.import_state().grant())
          .map(issue_grant);
    case proto::ChangeImport::START_WRITES:
      return check_import_grant(volume, request.grant()).map([&] {
        record.mutable_import_state()->set_is_started(true);
        record.mutable_import_state()->set_data_bytes(request.data_bytes());
        record_offset();
        set_import_mark(state, volume, /*is_unfinished=*/true);
      });
    case proto::ChangeImport::RECORD_PROGRESS:
      return check_import_grant(volume, request.grant()).map(record_offset);
    case proto::ChangeImport::REFRESH:
      return check_import_grant(volume, request.grant());
    case proto::ChangeImport::CANCEL:
      return check_import_grant(volume, request.grant()).map([&] {
        set_import_mark(state, volume, /*is_unfinished=*/false);
      });
    default:
      return make_error(ErrorCode::kUnsupportedVersion, "this manager does not know action={}",
                        static_cast<int>(request.action()));
  }
}

uint64_t estimate_unwritten_bytes(const ClusterState& state, const VolumeState& volume) {
  const proto::VolumeRecord& record = volume.record;
  const proto::ImportState& import_state = record.import_state();
  uint64_t size_bytes = import_state.data_bytes();
  // A volume without a snapshot holds only what its import has written.
  for (size_t index = 0; volume.snapshots.empty() && index < volume.groups.size(); ++index) {
    size_bytes -= std::min(size_bytes, assess_group(state, volume.groups[index]).used_bytes);
  }
  return std::min(size_bytes, record.size_bytes() -
                                  std::min(import_state.applied_offset(), record.size_bytes()));
}

// An import of a known size begins only if it fits. Any import stops once it has no space.
Result<> admit_import_writes(const AdminContext& context, const VolumeState& volume,
                             const proto::ChangeImport& request) {
  const bool is_beginning = request.data_bytes() != 0;
  if (!is_beginning && request.action() != proto::ChangeImport::RECORD_PROGRESS) {
    return {};
  }
  std::map<VolumeId, uint64_t> import_bytes;
  if (is_beginning) {
    const auto add_import = [&](const std::string& volume_name) {
      if (const VolumeState* other = context.state.find_volume(volume_name)) {
        import_bytes[other->record.id()] = estimate_unwritten_bytes(context.state, *other);
      }
    };
    for (const auto& [attempt_id, entry] : context.jobs->queue.get_attempts()) {
      const auto& job = entry->record.job();
      for (const auto& member : job.standby().standby().members()) {
        add_import(member.volume());
      }
      if (job.has_restore()) {
        add_import(job.volumes(0).name());
      }
    }
    import_bytes[volume.record.id()] = std::min(request.data_bytes(), volume.record.size_bytes());
  }
  return check_import_space(context.state, volume, import_bytes);
}

class ImportTask final : public AdminTask {
 public:
  ImportTask(const AdminContext& context, const VolumeState& volume,
             const proto::AdminRequest& request)
      : AdminTask(context, volume.record.name()),
        volume_id_(volume.record.id()),
        request_(request.change_import()),
        has_volume_id_(request.subject_id() != 0) {}

  Outcome advance_task(bool is_expired) override {
    VolumeState* volume = state_.find_volume(volume_id_);
    if (volume == nullptr) {
      return fail_as_deleted();
    }
    if (!volume->record.is_ready()) {
      return wait_or_fail(is_expired, [&] {
        return fmt::format("volume '{}' is still being created: {}", get_subject(),
                           describe_stalled_volume(state_, *volume));
      });
    }
    const proto::ChangeImport::Action action = request_.action();
    // Repeating it succeeds until the volume has another writer.
    if (action == proto::ChangeImport::CANCEL && !volume->record.has_import_state() &&
        volume->record.grant() == request_.grant()) {
      return Result<>{};
    }
    const bool issues_grant =
        action == proto::ChangeImport::BEGIN || action == proto::ChangeImport::TAKE_OVER;
    if (!is_applied_) {
      const auto marking_action = is_import_unfinished(volume->record)
                                      ? proto::ChangeImport::CANCEL
                                      : proto::ChangeImport::START_WRITES;
      if (issues_grant || action == marking_action) {
        if (Outcome confirmed =
                gate_.check_volume_ready(*volume, VolumeAction::kChange, is_expired);
            !confirmed || !*confirmed) {
          return confirmed;
        }
      }
      if (action == proto::ChangeImport::BEGIN) {
        if (Result<> allowed = check_new_snapshot(context_, *volume).and_then([&] {
              return state_.get_tenants().check_quota(get_subject(), {.snapshot_count = 1});
            });
            !allowed) {
          return allowed;
        }
      }
      if (Result<> applied = admit_import_writes(context_, *volume, request_).and_then([&] {
            return apply_import_action(state_, *volume, request_, has_volume_id_);
          });
          !applied) {
        return applied;
      }
      if (action == proto::ChangeImport::BEGIN) {
        volume->record.set_has_standby_import(
            context_.jobs->standbys.find_by_volume(get_subject()) != nullptr);
      }
      if (action != proto::ChangeImport::REFRESH) {
        state_.save_volume(*volume);
      }
      is_applied_ = true;
      expects_unfinished_ = is_import_unfinished(volume->record);
      grant_ = volume->record.grant();
    }
    if (issues_grant && volume->record.is_fence_pending()) {
      return wait_or_fail(is_expired, [&] { return describe_stalled_volume(state_, *volume); });
    }
    // The reply would name the grant of a request that has followed during that wait.
    if (issues_grant) {
      return check_import_grant(*volume, grant_);
    }
    if (action != proto::ChangeImport::START_WRITES && action != proto::ChangeImport::CANCEL) {
      return Result<>{};
    }
    Outcome marked = wait_for_mark(*volume, is_expired);
    if (marked && *marked && action == proto::ChangeImport::CANCEL) {
      const proto::ImportState& import_state = volume->record.import_state();
      const bool deletes_volume =
          request_.deletes_volume() ||
          (import_state.abort_deletes_volume() && !import_state.is_started());
      // A volume that had snapshots before the import began stays.
      if (!deletes_volume || !delete_volume(context_, *volume, /*is_forced=*/false)) {
        volume->record.clear_import_state();
        state_.save_volume(*volume);
      }
    }
    return marked;
  }

  void fill_reply(proto::AdminReply& reply) const override {
    if (request_.action() == proto::ChangeImport::CANCEL) {
      return;
    }
    const VolumeState& volume = state_.get_volume(volume_id_);
    const proto::ImportState& import_state = volume.record.import_state();
    *reply.mutable_import_state() = import_state;
    const auto base = volume.snapshots.find(import_state.base_snapshot());
    fill_access(state_, volume,
                base == volume.snapshots.end() ? Snapshots() : Snapshots{&base->second},
                import_state.grant(), reply);
  }

 private:
  Outcome wait_for_mark(const VolumeState& volume, bool is_expired) const {
    if (is_import_unfinished(volume.record) != expects_unfinished_) {
      return make_error(ErrorCode::kFenced, "another request has changed the import of volume '{}'",
                        get_subject());
    }
    if (!volume.record.is_snapshot_update_pending()) {
      return check_import_grant(volume, request_.grant());
    }
    return wait_or_fail(is_expired, [&] { return describe_stalled_volume(state_, volume); });
  }

  VolumeId volume_id_;
  proto::ChangeImport request_;
  bool has_volume_id_;
  bool is_applied_ = false;
  bool expects_unfinished_ = false;
  uint64_t grant_ = 0;
};

}  // namespace

Result<> access_snapshots(const LeaderContext& context, const proto::AccessSnapshots& request,
                          proto::AdminReply& reply) {
  return find_ready_volume(context.state, request.volume()).and_then([&](VolumeState* volume) {
    return check_copy_finished(*volume)
        .and_then([&] { return select_snapshots(context.state, *volume, request); })
        .and_then([&](Snapshots snapshots) {
          return check_new_holds(context, request, std::move(snapshots));
        })
        .map([&](const Snapshots& snapshots) {
          for (const proto::SnapshotRecord* snapshot : snapshots) {
            if (request.holder_id() != 0) {
              update_snapshot_hold(context, *volume, snapshot->name(), request.holder_id(),
                                   !request.is_release());
            }
          }
          fill_access(context.state, *volume, snapshots, /*grant=*/0, reply);
        });
  });
}

Result<AdminTasks> plan_import_change(const AdminContext& context,
                                      const proto::AdminRequest& request) {
  const proto::ChangeImport& change = request.change_import();
  // After kNotFound the command would create the volume, only to delete it again.
  if (change.action() == proto::ChangeImport::BEGIN && change.base_snapshot().empty() &&
      request.subject_id() == 0 && context.state.find_volume(change.volume()) == nullptr) {
    if (Result<> allowed = check_snapshot_count(context).and_then([&] {
          return context.state.get_tenants().check_quota(change.volume(), {.snapshot_count = 1});
        });
        !allowed) {
      return tl::unexpected(allowed.error());
    }
  }
  const VolumeState* volume = context.state.find_volume(change.volume());
  if (volume == nullptr) {
    return make_error(ErrorCode::kNotFound, "volume '{}' does not exist", change.volume());
  }
  AdminTasks tasks;
  tasks.push_back(std::make_unique<ImportTask>(context, *volume, request));
  return tasks;
}

Result<proto::ImportState> make_import_state(const proto::ChangeImport& request) {
  if (request.identity().empty() || request.identity().size() > kMaxIdentityLength) {
    return make_error(ErrorCode::kInvalidArgument, "the stream's identity has length={}",
                      request.identity().size());
  }
  if (request.cut_identity().size() > kMaxIdentityLength) {
    return make_error(ErrorCode::kInvalidArgument, "the stream's cut_identity has length={}",
                      request.cut_identity().size());
  }
  return validate_name("snapshot", request.snapshot()).map([&] {
    proto::ImportState import_state;
    import_state.set_snapshot(request.snapshot());
    import_state.set_identity(request.identity());
    import_state.set_created_unix_seconds(request.created_unix_seconds());
    import_state.set_cut_identity(request.cut_identity());
    return import_state;
  });
}

void set_import_mark(ClusterState& state, VolumeState& volume, bool is_unfinished) {
  if (set_import_unfinished(volume.record, is_unfinished, state.get_cluster_version())) {
    volume.record.set_import_mark_count(volume.record.import_mark_count() + 1);
    state.request_snapshot_update(volume);
  }
}

Result<> check_import_grant(const VolumeState& volume, uint64_t grant) {
  if (!volume.record.has_import_state()) {
    return make_error(grant == 0 ? ErrorCode::kFailedPrecondition : ErrorCode::kFenced,
                      "volume '{}' has no unfinished import", volume.record.name());
  }
  if (volume.record.import_state().grant() != grant) {
    return make_error(ErrorCode::kFenced, "another client has taken over the import of volume '{}'",
                      volume.record.name());
  }
  return {};
}

}  // namespace steadydisk
