#pragma once

#include "manager/tasks/admin_task.h"

namespace steadydisk {

// Both validate the whole request before anything changes, and are idempotent. A migration always
// covers all attached volumes of a consistency group.
Result<AdminTasks> plan_migration(const AdminContext& context,
                                  const proto::MigrateVolumes& request);
// Detaches everything from a gateway by force. A volume that is migrating from it goes to its
// destination, where the guest may already run, and a migration to it is aborted.
Result<AdminTasks> plan_gateway_fence(const AdminContext& context,
                                      const proto::FenceGateway& request);

}  // namespace steadydisk
