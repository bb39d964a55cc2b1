#pragma once

#include "manager/tasks/admin_task.h"

namespace steadydisk {

// Grows a volume, attached or not. It is idempotent, and continues after a timeout or a failover.
Result<AdminTasks> plan_resize(const AdminContext& context, const proto::ResizeVolume& request);

}  // namespace steadydisk
