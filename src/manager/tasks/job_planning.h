#pragma once

#include <vector>

#include "manager/jobs/job_context.h"

namespace steadydisk {

// Splits `request` into jobs, and changes nothing. The result is not empty.
Result<std::vector<proto::Job>> plan_jobs(const JobContext& context,
                                          const proto::StartJobs& request);

}  // namespace steadydisk
