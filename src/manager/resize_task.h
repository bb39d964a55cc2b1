#pragma once

#include "manager/admin_task.h"

namespace steadydisk {

// Grows a volume, attached or not. It is idempotent, and continues after a timeout or a failover.
Result<AdminTasks> plan_resize(const AdminContext& context, const proto::ResizeVolume& request);

// Call once every group of the target size has started.
void finish_resize(ClusterState& state, VolumeState& volume);

}  // namespace steadydisk
