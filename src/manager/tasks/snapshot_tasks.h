#pragma once

#include "manager/tasks/admin_task.h"

namespace steadydisk {

// Both validate the whole request before anything changes. Only a consistency group that has the
// snapshot in part fails by itself.
Result<AdminTasks> plan_snapshot_creation(const AdminContext& context,
                                          const proto::AdminRequest& admin_request,
                                          proto::AdminReply& reply);
Result<AdminTasks> plan_snapshot_deletion(const AdminContext& context,
                                          const proto::SnapshotSelection& request,
                                          uint64_t request_id);

}  // namespace steadydisk
