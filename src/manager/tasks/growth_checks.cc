#include "manager/tasks/growth_checks.h"

#include "manager/state/assignment_size.h"

namespace steadydisk {
namespace {

Result<> check_cluster_count(std::string_view objects, size_t count, size_t limit) {
  if (count > limit) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the cluster would have {} {}, and the limit is {}", count, objects, limit);
  }
  return {};
}

Result<> check_gateway_growth(const LeaderContext& context, const GatewayState& gateway,
                              uint64_t additional_bytes) {
  const uint64_t limit_bytes = context.options.limits.assignment_bytes_per_gateway;
  if (additional_bytes > 0 && gateway.assignment_bytes + additional_bytes > limit_bytes) {
    return make_error(
        ErrorCode::kFailedPrecondition,
        "the exports of gateway '{}' would need assignment_bytes={}, and the limit is "
        "{}; detach volumes or delete snapshots",
        gateway.name, gateway.assignment_bytes + additional_bytes, limit_bytes);
  }
  return {};
}

Result<> check_assignment_growth(const LeaderContext& context, const VolumeState& volume,
                                 uint64_t additional_bytes) {
  for (const std::string& name : volume.gateway_names) {
    if (Result<> allowed =
            check_gateway_growth(context, *context.state.find_gateway(name), additional_bytes);
        !allowed) {
      return allowed;
    }
  }
  return {};
}

Result<> check_group_capacity(const AdminContext& context, size_t group_count) {
  return check_cluster_count("replica groups", context.state.get_group_count() + group_count,
                             context.options.limits.group_count)
      .and_then([&] { return context.planner.check_capacity(group_count); });
}

}  // namespace

Result<> check_new_volumes(const AdminContext& context, const proto::VolumeRecord& record,
                           size_t volume_count) {
  return check_cluster_count("volumes", context.state.get_volumes().size() + volume_count,
                             context.options.limits.volume_count)
      .and_then([&] {
        return check_group_capacity(
            context, volume_count * get_layout(record).get_group_count(record.size_bytes()));
      });
}

Result<> check_new_groups(const AdminContext& context, const VolumeState& volume,
                          uint32_t group_count) {
  return check_assignment_growth(
             context, volume,
             estimate_assignment_bytes(volume, group_count) - estimate_assignment_bytes(volume))
      .and_then([&] { return check_group_capacity(context, group_count); });
}

Result<> check_snapshot_count(const LeaderContext& context) {
  return check_cluster_count("snapshots", context.state.get_snapshot_count() + 1,
                             context.options.limits.snapshot_count);
}

Result<> check_new_snapshot(const LeaderContext& context, const VolumeState& volume) {
  const ClusterLimits& limits = context.options.limits;
  if (volume.snapshots.size() >= limits.snapshots_per_volume) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "volume '{}' has {} snapshots, and the limit is {}; delete some first",
                      volume.record.name(), volume.snapshots.size(), limits.snapshots_per_volume);
  }
  return check_snapshot_count(context).and_then(
      [&] { return check_assignment_growth(context, volume, kAssignmentBytesPerSnapshot); });
}

Result<> check_new_exports(const LeaderContext& context, const GatewayState& gateway,
                           const std::vector<VolumeState*>& volumes, bool is_snapshot) {
  uint64_t additional_bytes = 0;
  for (const VolumeState* volume : volumes) {
    additional_bytes += estimate_assignment_bytes(*volume, 0, is_snapshot ? 1 : 0);
    if (gateway.volume_ids.contains(volume->record.id())) {
      additional_bytes -= estimate_assignment_bytes(*volume);
    }
  }
  return check_gateway_growth(context, gateway, additional_bytes);
}

}  // namespace steadydisk
