#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <string>

#include "manager/jobs/job_context.h"

namespace steadydisk {

Result<proto::JobListing> list_jobs(const JobContext& context, uint64_t batch_id);

// By repository and volume id: the age at which the newest backup of a scheduled volume is overdue.
using BackupAgeLimits = std::map<std::string, absl::flat_hash_map<VolumeId, int64_t>>;
// It omits the workers.
proto::BackupStatus make_backup_status(const JobContext& context,
                                       const BackupAgeLimits& max_age_seconds);

}  // namespace steadydisk
