#pragma once

#include "manager/jobs/job_context.h"

// Everything that the manager does differently for each kind of job.
namespace steadydisk {

// Also adds the job's lineages. A schedule's job replaces that schedule's waiting job of the same
// kind and volumes, so an outage of the repository accumulates neither jobs nor held snapshots.
// It also advances deadlines, so that a lineage's backups start in the order of their snapshots,
// and no later job passes a waiting one.
void submit_job(JobContext& context, proto::Job job, uint64_t batch_id);

// Fills the fields of `record` and `assignment` that belong to the attempt, whose id `assignment`
// has. An error ends the job.
Result<> prepare_attempt(JobContext& context, proto::JobRecord& record,
                         proto::JobAssignment& assignment);
// For an error of prepare_attempt(). A schedule's group continues with the volumes that still have
// their snapshot, as it would have if the deletion had preceded the job. Destroys `entry`.
void fail_unprepared_job(JobContext& context, JobEntry& entry, const Error& error);
// Adds the lineages that expect the oldest objects, by which the worker recognizes that a known
// repository has been emptied.
void prepare_initialization(const JobContext& context, const proto::Job& job,
                            proto::JobAssignment& assignment);

// Records its running attempt as failed. Destroys `entry`.
void cancel_job(JobContext& context, JobEntry& entry, const std::string& message);

// Updates the lineages, and then finishes the job or schedules its next attempt.
void finish_attempt(JobContext& context, JobEntry& entry, proto::JobResult result);

// True if `snapshot` is the newest backup in `repository`, of all or of the snapshot's schedule, or
// has an unfinished job for that.
bool is_backup_started(const JobContext& context, const std::string& repository,
                       const proto::SnapshotRecord& snapshot);

// True if an unfinished job reads `snapshot`, or has it as its base.
bool is_snapshot_in_use(const JobContext& context, const proto::SnapshotRecord& snapshot);

}  // namespace steadydisk
