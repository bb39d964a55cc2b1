#pragma once

#include "manager/tasks/admin_task.h"

namespace steadydisk {

// Makes existing volumes join or leave a consistency group, attached or not. It validates the whole
// request before anything changes, and is idempotent.
Result<AdminTasks> plan_consistency_group_change(const AdminContext& context,
                                                 const proto::SetConsistencyGroup& request);

}  // namespace steadydisk
