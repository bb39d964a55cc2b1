#include "manager/tasks/consistency_group_task.h"

#include "manager/state/attachment_state.h"
#include "manager/state/names.h"
#include "manager/state/volume_guards.h"
#include "manager/tasks/listing.h"
#include "manager/tasks/volume_tasks.h"

namespace steadydisk {
namespace {

using Volumes = std::vector<VolumeState*>;

// The volumes that share an epoch counter with one of `volumes`, before or after the change.
Volumes list_involved_volumes(ClusterState& state, const Volumes& volumes,
                              const std::string& group) {
  Volumes involved = state.list_consistency_group(group);
  for (VolumeState* volume : volumes) {
    if (std::ranges::count(involved, volume) == 0) {
      std::ranges::copy(state.list_epoch_peers(*volume), std::back_inserter(involved));
    }
  }
  return involved;
}

Result<> check_join(ClusterState& state, const Volumes& volumes, const std::string& group) {
  size_t new_count = 0;
  for (const VolumeState* volume : volumes) {
    const std::string& current = volume->record.consistency_group();
    if (!current.empty() && current != group) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "volume '{}' is in consistency group '{}'; it must leave that first",
                        volume->record.name(), current);
    }
    new_count += current.empty() ? 1 : 0;
  }
  if (Result<> size = check_consistency_group_size(state, group, new_count); !size) {
    return size;
  }
  const proto::VolumeRecord* attached = nullptr;
  for (const VolumeState* volume : list_involved_volumes(state, volumes, group)) {
    const proto::VolumeRecord& record = volume->record;
    if (record.gateway().empty()) {
      continue;
    }
    if (attached != nullptr && attached->gateway() != record.gateway()) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "a consistency group has one gateway, but volume '{}' is attached to '{}' "
                        "and volume '{}' to '{}'",
                        attached->name(), attached->gateway(), record.name(), record.gateway());
    }
    attached = &record;
  }
  return {};
}

Result<> check_change(ClusterState& state, const Volumes& volumes, const std::string& group) {
  if (Result<> joinable = group.empty() ? Result<>{} : check_join(state, volumes, group);
      !joinable) {
    return joinable;
  }
  for (const VolumeState* volume : list_involved_volumes(state, volumes, group)) {
    if (Result<> idle =
            check_not_migrating(*volume).and_then([&] { return check_volume_is_idle(*volume); });
        !idle) {
      return idle;
    }
    if (volume->record.target_size_bytes() != 0) {
      return make_error(ErrorCode::kFailedPrecondition, "volume '{}' is being resized",
                        volume->record.name());
    }
  }
  for (const VolumeState* volume : volumes) {
    const std::string& gateway = volume->record.gateway();
    if (!gateway.empty() && state.find_gateway(gateway)->is_down) {
      return make_error(ErrorCode::kUnavailable, "gateway '{}' of volume '{}' is down", gateway,
                        volume->record.name());
    }
  }
  return {};
}

void join_group(ClusterState& state, const Volumes& volumes, const std::string& group) {
  const Volumes members = list_involved_volumes(state, volumes, group);
  const uint64_t consistency_group_id = members.front()->record.consistency_group_id();
  SnapshotEpoch epoch = 0;
  for (const VolumeState* member : members) {
    epoch = std::max(epoch, member->record.snapshot_epoch());
  }
  const uint64_t join_id = state.allocate_id();
  state.get_writer().reserve_changes(2 * members.size());
  for (VolumeState* member : members) {
    member->record.set_snapshot_epoch(epoch);
    if (member->record.consistency_group().empty()) {
      member->record.set_join_id(join_id);
      change_attachment(state, *member,
                        attachment_event::ChangeSnapshotClock{group, consistency_group_id});
    }
    // The groups would otherwise retain the epochs that they skip.
    state.request_snapshot_update(*member);
    state.publish_volume(*member);
  }
}

void leave_group(ClusterState& state, VolumeState& volume) {
  // Both clocks then start at the highest epoch, which completes the cut of a pending snapshot.
  for (VolumeState* peer : state.list_epoch_peers(volume)) {
    state.publish_volume(*peer);
  }
  change_attachment(
      state, volume,
      attachment_event::ChangeSnapshotClock{.consistency_group_id = state.allocate_id()});
}

class ConsistencyGroupTask final : public AdminTask {
 public:
  ConsistencyGroupTask(const AdminContext& context, const Volumes& volumes, std::string group)
      : AdminTask(context, volumes.front()->record.name()), group_(std::move(group)) {
    for (VolumeState* volume : volumes) {
      volume_ids_.push_back(volume->record.id());
      pending_changes_.push_back(
          volume->pending_changes.replace_change(PendingChange::kRegroup, group_));
    }
  }

  Outcome advance_task(bool is_expired) override {
    Volumes volumes;
    for (const VolumeId id : volume_ids_) {
      volumes.push_back(state_.find_volume(id));
    }
    if (std::ranges::count(volumes, nullptr) > 0) {
      return fail_as_deleted();
    }
    if (!is_changed_) {
      for (size_t index = 0; index < volumes.size(); ++index) {
        if (pending_changes_[index]->is_cancelled) {
          return pending_changes_[index]->check_not_cancelled(volumes[index]->record.name());
        }
      }
      if (Result<> allowed = check_change(state_, volumes, group_); !allowed) {
        return allowed;
      }
    }
    // An unfenced former writer would go on with the former clocks.
    for (VolumeState* volume : list_involved_volumes(state_, volumes, group_)) {
      if (Outcome confirmed = gate_.check_volume_ready(*volume, VolumeAction::kChange, is_expired);
          !confirmed || !*confirmed) {
        return confirmed;
      }
      if (volume->record.is_fence_pending() ||
          volume->record.consistency_group_change() != proto::VolumeRecord::UNCHANGED) {
        return wait_or_fail(is_expired, [&] { return describe_pending_fence(state_, *volume); });
      }
    }
    if (std::exchange(is_changed_, true)) {
      return Result<>{};
    }
    if (!group_.empty()) {
      join_group(state_, volumes, group_);
    }
    for (VolumeState* volume : volumes) {
      if (group_.empty() && !volume->record.consistency_group().empty()) {
        leave_group(state_, *volume);
      }
    }
    return advance_task(is_expired);
  }

 private:
  std::vector<VolumeId> volume_ids_;
  std::vector<std::shared_ptr<const PendingChange>> pending_changes_;  // As in `volume_ids_`.
  std::string group_;
  bool is_changed_ = false;
};

}  // namespace

Result<AdminTasks> plan_consistency_group_change(const AdminContext& context,
                                                 const proto::SetConsistencyGroup& request) {
  const std::string& group = request.consistency_group();
  for (const std::string& name : request.names()) {
    if (Result<> valid = validate_group_tenant(name, group); !valid) {
      return tl::unexpected(valid.error());
    }
  }
  return (group.empty() ? Result<>{} : validate_owned_name("consistency group", group))
      .and_then([&] { return find_ready_volumes(context.state, request.names()); })
      .map([&](const Volumes& volumes) {
        AdminTasks tasks;
        tasks.push_back(std::make_unique<ConsistencyGroupTask>(context, volumes, group));
        return tasks;
      });
}

}  // namespace steadydisk
