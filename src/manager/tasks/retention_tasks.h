#pragma once

#include "manager/tasks/admin_task.h"

// A schedule of a restored catalog must not delete what a later request has retained. So such a
// request succeeds only once the volumes' groups hold rollback evidence, which pauses retention.
// Call these after the request has been applied to the catalog.
namespace steadydisk {

AdminTasks plan_retention_evidence(const AdminContext& context,
                                   const proto::ProtectSnapshots& request);
AdminTasks plan_retention_evidence(const AdminContext& context,
                                   const proto::ChangeSchedules& request);

}  // namespace steadydisk
