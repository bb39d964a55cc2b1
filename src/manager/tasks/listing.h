#pragma once

#include <string>

#include "manager/tasks/admin_task.h"

namespace steadydisk {

// Fails unless the volume exists and is ready.
Result<VolumeState*> find_ready_volume(ClusterState& state, const std::string& name);
// Also fails if the list is empty or has a duplicate.
Result<std::vector<VolumeState*>> find_ready_volumes(
    ClusterState& state, const google::protobuf::RepeatedPtrField<std::string>& names);
Result<GatewayState*> find_registered_gateway(ClusterState& state, const std::string& name);
// Fails unless the snapshot exists and is ready.
Result<const proto::SnapshotRecord*> find_ready_snapshot(ClusterState& state,
                                                         const std::string& volume_name,
                                                         const std::string& snapshot_name);

proto::VolumeInfo make_volume_info(const ClusterState& state, const VolumeState& volume,
                                   bool with_groups);
proto::SnapshotInfo make_snapshot_info(const ClusterState& state, const VolumeState& volume,
                                       const proto::SnapshotRecord& snapshot);

Result<AdminTasks> plan_volume_listing(const AdminContext& context,
                                       const proto::ListVolumes& request, proto::AdminReply& reply);
Result<> locate_volume(ClusterState& state, const proto::LocateVolume& request,
                       proto::AdminReply& reply);
Result<> list_volume_counters(ClusterState& state, const proto::ListVolumeCounters& request,
                              Instant now, proto::AdminReply& reply);
Result<> list_snapshots(ClusterState& state, const proto::ListSnapshots& request,
                        proto::AdminReply& reply);

}  // namespace steadydisk
