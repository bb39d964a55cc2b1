#pragma once

#include "manager/tasks/admin_task.h"

namespace steadydisk {

// Only changes the records. StandbyDriver then completes a promotion or a demotion.
Result<> change_standbys(const AdminContext& context, const proto::AdminRequest& request,
                         proto::AdminReply& reply);

// Fails if `request` would change a standby volume, unless it is from that standby's job.
Result<> check_no_standby_is_changed(const JobContext& jobs, const proto::AdminRequest& request);

}  // namespace steadydisk
