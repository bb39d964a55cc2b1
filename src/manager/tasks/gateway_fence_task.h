#pragma once

#include "manager/tasks/admin_task.h"

namespace steadydisk {

// Detaches everything from a gateway by force. A volume that is migrating from it goes to its
// destination, where the guest may already run, and a migration to it is aborted.
Result<AdminTasks> plan_gateway_fence(const AdminContext& context,
                                      const proto::FenceGateway& request);

}  // namespace steadydisk
