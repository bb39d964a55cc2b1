#pragma once

#include "manager/tasks/admin_task.h"

namespace steadydisk {

// Validates the whole request before anything changes, and is idempotent. A migration always
// covers all attached volumes of a consistency group.
Result<AdminTasks> plan_migration(const AdminContext& context,
                                  const proto::MigrateVolumes& request);

}  // namespace steadydisk
