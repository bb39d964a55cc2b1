#pragma once

#include "manager/tasks/admin_task.h"

// The requests that serve orchestrators: labels, shared snapshots, gateways and capacity.
namespace steadydisk {

// Merges `changes` into the labels of `record`, which stays unchanged after a failure.
Result<> apply_labels(const LeaderContext& context,
                      const google::protobuf::RepeatedPtrField<proto::VolumeLabel>& changes,
                      proto::VolumeRecord& record);
TaskOutcome wait_for_description(const ClusterState& state, const VolumeState& volume,
                                 uint64_t revision, bool is_expired);
Result<AdminTasks> label_volume(const AdminContext& context, const proto::LabelVolume& request,
                                proto::AdminReply& reply);
Result<> share_snapshots(const LeaderContext& context, const proto::ShareSnapshots& request);
void list_gateways(const ClusterState& state, proto::AdminReply& reply);
Result<> get_capacity(ClusterState& state, const proto::GetCapacity& request,
                      proto::AdminReply& reply);

}  // namespace steadydisk
