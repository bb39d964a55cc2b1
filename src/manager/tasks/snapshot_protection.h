#pragma once

#include "manager/tasks/admin_task.h"

namespace steadydisk {

// How long a hold lasts without a renewal.
inline constexpr int64_t kHoldSeconds = 60;

// By the gateway's last report, which stays valid while it is silent.
bool has_snapshot_client(const GatewayState& gateway, const proto::SnapshotRecord& snapshot);
// A silent gateway still opens each snapshot that it has received.
bool may_have_unreported_client(const GatewayState& gateway, const proto::SnapshotRecord& snapshot);

// Fails with the reason if the snapshot is protected, attached, the base of an import or, unless
// `ignores_readers`, being read. A reader whose snapshot is deleted all the same gets an error, so
// this check may depend on clocks and heartbeats.
Result<> check_snapshot_deletable(const AdminContext& context, const VolumeState& volume,
                                  const proto::SnapshotRecord& snapshot, bool ignores_readers);

// Adds, renews or removes the hold of `holder_id`.
void update_snapshot_hold(const LeaderContext& context, VolumeState& volume,
                          const std::string& snapshot_name, uint64_t holder_id, bool is_held);

Result<> protect_snapshots(const LeaderContext& context, const proto::ProtectSnapshots& request);

// True until each gateway of the volume has reported its readers to this leader, or has timed out.
bool has_unreported_gateway(ClusterState& state, VolumeId volume_id);

}  // namespace steadydisk
