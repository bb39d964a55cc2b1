#pragma once

#include "manager/tasks/admin_task.h"

namespace steadydisk {

// Adds the software of the nodes and gateways that `status` lists, and its UpgradeStatus.
void add_upgrade_status(const AdminContext& context, proto::ClusterStatus& status);

// Raises the cluster version to the newest that this manager supports, if every daemon is running
// and supports it too. An absent daemon prevents that whatever it last reported, because it may
// have returned to the older release since, and may be serving without a manager.
AdminTasks plan_upgrade_finalization(const AdminContext& context,
                                     const proto::FinalizeUpgrade& request);

}  // namespace steadydisk
