#pragma once

#include "manager/jobs/job_context.h"

// Everything that the manager does differently for each kind of job.
namespace steadydisk {

// Also adds the job's lineages. A schedule's job replaces that schedule's waiting job of the same
// kind and volumes, so an outage of the repository accumulates neither jobs nor held snapshots.
void submit_job(JobContext& context, proto::Job job, uint64_t batch_id);

// Fills the fields of `job` that belong to one attempt. An error ends the job.
Result<> prepare_attempt(JobContext& context, proto::Job& job, uint64_t attempt_id);

// Updates the lineages, and then finishes the job or schedules its next attempt.
void finish_attempt(JobContext& context, JobEntry& entry, proto::JobResult result);

// True if `snapshot` is the newest backup in `repository`, or has an unfinished job for that.
bool is_backup_started(const JobContext& context, const std::string& repository,
                       const proto::SnapshotRecord& snapshot);

// True if an unfinished job reads `snapshot`, or has it as its base.
bool is_snapshot_in_use(const JobContext& context, const proto::SnapshotRecord& snapshot);

}  // namespace steadydisk
