#pragma once

#include "manager/server/leader_context.h"

// The requests that serve orchestrators: labels, shared snapshots, gateways and capacity. None
// involves a node or a gateway, so none has a task.
namespace steadydisk {

// Merges `changes` into the labels of `record`, which stays unchanged after a failure.
Result<> apply_labels(const LeaderContext& context,
                      const google::protobuf::RepeatedPtrField<proto::VolumeLabel>& changes,
                      proto::VolumeRecord& record);
Result<> label_volume(const LeaderContext& context, const proto::LabelVolume& request,
                      proto::AdminReply& reply);
Result<> share_snapshots(const LeaderContext& context, const proto::ShareSnapshots& request);
void list_gateways(const ClusterState& state, proto::AdminReply& reply);
Result<> get_capacity(ClusterState& state, const proto::GetCapacity& request,
                      proto::AdminReply& reply);

}  // namespace steadydisk
