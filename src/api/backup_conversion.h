#pragma once

#include "api/steadydisk_v1.pb.h"
#include "control/admin.pb.h"

// Translates the calls for backups.
namespace steadydisk::api {

proto::StartJobs convert_jobs(const v1::CreateBackupsRequest& input);
proto::StartJobs convert_jobs(const v1::RestoreBackupRequest& input);
proto::StartJobs convert_jobs(const v1::VerifyBackupsRequest& input);
proto::StartJobs convert_jobs(const v1::PruneBackupsRequest& input);

v1::Batch convert_batch(const proto::JobBatch& batch);
v1::ListBackupsResponse convert_backup_page(const proto::BackupPage& page);

}  // namespace steadydisk::api
