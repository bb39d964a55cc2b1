#pragma once

#include "manager/jobs/job_context.h"

// A prune's first attempt resolves its names and its keep count to job numbers. Only once those are
// durable does another attempt remove them. See journal/bug-prune-selects-again.md.
namespace steadydisk {

// Sets the stage and the lineages of `assignment`. The job's volumes must have been prepared.
void prepare_prune_stage(const JobContext& context, proto::JobRecord& record,
                         proto::JobAssignment& assignment);

// Takes the result of a successful attempt. Returns true if the job needs another one, and
// otherwise adds the totals of the earlier ones to `result`.
bool advance_prune_stage(JobContext& context, proto::JobRecord& record, proto::JobResult& result);

}  // namespace steadydisk
