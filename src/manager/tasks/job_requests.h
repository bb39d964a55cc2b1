#pragma once

#include "manager/tasks/admin_task.h"

// The administrative requests for repositories and jobs.
namespace steadydisk {

Result<AdminTasks> plan_repository_change(const AdminContext& context,
                                          const proto::AdminRequest& request,
                                          proto::AdminReply& reply);
Result<AdminTasks> plan_job_start(const AdminContext& context, const proto::AdminRequest& request,
                                  proto::AdminReply& reply);
Result<AdminTasks> plan_backup_listing(const AdminContext& context,
                                       const proto::ListBackups& request);
Result<> fill_job_listing(const AdminContext& context, uint64_t batch_id, proto::AdminReply& reply);
Result<> cancel_jobs(const AdminContext& context, uint64_t batch_id, proto::AdminReply& reply);

proto::BackupStatus get_backup_status(const AdminContext& context);

}  // namespace steadydisk
