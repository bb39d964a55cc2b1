#pragma once

#include "manager/tasks/admin_task.h"

namespace steadydisk {

// Both validate the whole request before anything changes, and are idempotent.
Result<AdminTasks> plan_attachment(const AdminContext& context,
                                   const proto::AttachVolumes& request);
Result<AdminTasks> plan_detachment(const AdminContext& context,
                                   const proto::DetachVolumes& request);

}  // namespace steadydisk
