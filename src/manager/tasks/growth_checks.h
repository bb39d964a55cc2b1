#pragma once

#include "manager/tasks/admin_task.h"

// Each of these fails with kFailedPrecondition if a change would exceed the ClusterLimits.
namespace steadydisk {

// Both also fail unless the groups can be placed.
Result<> check_new_volumes(const AdminContext& context, const proto::VolumeRecord& record,
                           size_t volume_count);
Result<> check_new_groups(const AdminContext& context, const VolumeState& volume,
                          uint32_t group_count);

Result<> check_snapshot_count(const LeaderContext& context);
Result<> check_new_snapshot(const LeaderContext& context, const VolumeState& volume);
// Precedes the export of `volumes`, or of one snapshot of each, by `gateway`.
Result<> check_new_exports(const LeaderContext& context, const GatewayState& gateway,
                           const std::vector<VolumeState*>& volumes, bool is_snapshot = false);

}  // namespace steadydisk
