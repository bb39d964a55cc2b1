#pragma once

#include "manager/tasks/admin_task.h"

namespace steadydisk {

// Sets the IOPS and bandwidth limits of volumes, and waits until their gateways enforce them.
Result<AdminTasks> plan_limit_change(const AdminContext& context,
                                     const proto::AdminRequest& request);

}  // namespace steadydisk
