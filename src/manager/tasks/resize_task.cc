#include "manager/tasks/resize_task.h"

#include "group/layout.h"
#include "manager/state/attachment_state.h"
#include "manager/state/volume_guards.h"
#include "manager/tasks/growth_checks.h"
#include "manager/tasks/listing.h"
#include "manager/tasks/volume_tasks.h"

namespace steadydisk {
namespace {

Result<> check_resize(const VolumeState& volume, uint64_t size_bytes) {
  const proto::VolumeRecord& record = volume.record;
  if (size_bytes < record.size_bytes()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "volume '{}' has size_bytes={}, and shrinking it to size_bytes={} would "
                      "discard data",
                      record.name(), record.size_bytes(), size_bytes);
  }
  if (record.target_size_bytes() != 0 && record.target_size_bytes() != size_bytes) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "volume '{}' is still being resized to size_bytes={}", record.name(),
                      record.target_size_bytes());
  }
  return check_not_migrating(volume).and_then([&] { return check_volume_is_idle(volume); });
}

class ResizeTask final : public AdminTask {
 public:
  ResizeTask(const AdminContext& context, const VolumeState& volume, uint64_t size_bytes)
      : AdminTask(context, volume.record.name()),
        volume_id_(volume.record.id()),
        size_bytes_(size_bytes) {}

  Outcome advance_task(bool is_expired) override {
    VolumeState* volume = state_.find_volume(volume_id_);
    if (volume == nullptr) {
      return fail_as_deleted();
    }
    const proto::VolumeRecord& record = volume->record;
    if (record.size_bytes() < size_bytes_ && record.target_size_bytes() != size_bytes_) {
      if (Outcome started = start_resize(*volume, is_expired); !started || !*started) {
        return started;
      }
    }
    if (record.size_bytes() < size_bytes_) {
      return wait_or_fail(is_expired, [&] {
        return fmt::format("volume '{}' grows once its new groups have started: {}", record.name(),
                           describe_stalled_volume(state_, *volume));
      });
    }
    // Also for a gateway that is down, which would restart with the size in its state file.
    if (record.is_renewal_pending() && !record.gateway().empty()) {
      return wait_or_fail(is_expired, [&] { return describe_pending_fence(state_, *volume); });
    }
    return Result<>{};
  }

  void fill_reply(proto::AdminReply& reply) const override {
    *reply.add_volumes() =
        make_volume_info(state_, *state_.find_volume(volume_id_), /*with_groups=*/false);
  }

  size_t count_awaited_groups() const override {
    return count_uncommitted_groups(volume_id_, GroupEntry::kBarrier, 1);
  }

 private:
  Outcome start_resize(VolumeState& volume, bool is_expired) {
    if (Result<> allowed = check_resize(volume, size_bytes_); !allowed) {
      return allowed;
    }
    if (volume.record.is_fence_pending()) {
      return wait_or_fail(is_expired, [&] { return describe_pending_fence(state_, volume); });
    }
    if (Outcome confirmed = gate_.check_volume_ready(volume, VolumeAction::kChange, is_expired);
        !confirmed || !*confirmed) {
      return confirmed;
    }
    const bool needs_groups =
        get_layout(volume.record).get_group_count(size_bytes_) > volume.groups.size();
    if (needs_groups) {
      if (!is_expired && state_.has_unreported_node()) {
        return std::nullopt;
      }
      if (Result<> capacity = check_new_groups(
              context_, volume,
              get_layout(volume.record).get_group_count(size_bytes_) - volume.groups.size());
          !capacity) {
        return capacity;
      }
    }
    if (Result<> allowed = state_.get_tenants().check_quota(
            volume.record.name(), {.provisioned_bytes = size_bytes_ - volume.get_planned_size()});
        !allowed) {
      return allowed;
    }
    volume.record.set_initial_snapshot_epoch(volume.record.snapshot_epoch());
    state_.grow_volume(volume, size_bytes_,
                       [&] { return context_.planner.plan_new_group().value(); });
    if (!needs_groups) {
      finish_resize(state_, volume);
    }
    return Result<>{};
  }

  VolumeId volume_id_;
  uint64_t size_bytes_;
};

}  // namespace

Result<AdminTasks> plan_resize(const AdminContext& context, const proto::ResizeVolume& request) {
  return find_ready_volume(context.state, request.name()).and_then([&](const VolumeState* volume) {
    return validate_volume_size(request.size_bytes())
        .and_then([&] { return check_resize(*volume, request.size_bytes()); })
        .map([&] {
          AdminTasks tasks;
          tasks.push_back(std::make_unique<ResizeTask>(context, *volume, request.size_bytes()));
          return tasks;
        });
  });
}

}  // namespace steadydisk
