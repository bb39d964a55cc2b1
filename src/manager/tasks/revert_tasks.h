#pragma once

#include "manager/tasks/admin_task.h"

namespace steadydisk {

// Fails if a revert cannot start, or with `is_started` if it may be pausing for space.
Result<> check_revert_space(const ClusterState& state, const VolumeState& volume, bool is_started);

// Starts the revert of detached volumes, and replies once the catalog has recorded it. The groups
// then do the work, whichever manager leads. It validates the whole request first, and lists
// the snapshots in `reply`.
Result<AdminTasks> plan_revert(const AdminContext& context, const proto::SnapshotSelection& request,
                               uint64_t request_id, proto::AdminReply& reply);

// Stops the reverts to the selected snapshots. The blocks that they have restored stay restored.
Result<AdminTasks> plan_revert_abort(const AdminContext& context,
                                     const proto::SnapshotSelection& request,
                                     proto::AdminReply& reply);

}  // namespace steadydisk
