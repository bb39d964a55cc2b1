#pragma once

#include <absl/functional/function_ref.h>

#include <string>

#include "manager/jobs/job_context.h"

// A prune's first attempt resolves its names and its keep count to job numbers. Only once those are
// durable does another attempt remove them. See journal/bug-prune-selects-again.md.
namespace steadydisk {

// Returns a copy of `discovery`, a prune without volumes, that prunes `lineage`.
proto::Job make_lineage_prune(const proto::Job& discovery, const proto::LineageRecord& lineage);

// Runs `add_record`, which returns the volume_id of a new LineageRecord, or zero. No discovery
// reports a recorded lineage, so each unfinished one gets that lineage's prune in its batch now.
// Its id precedes the lineage's next attempt, so it removes no later backup.
VolumeId register_lineage(JobContext& context, const std::string& repository,
                          absl::FunctionRef<VolumeId()> add_record);

// Registers the lineages of this cluster that `page` has. Returns the number of its entries whose
// lineage has a record afterwards.
int adopt_lineages(JobContext& context, const std::string& repository,
                   const proto::BackupPage& page);

// Sets the stage and the lineages of `assignment`. The job's volumes must have been prepared.
void prepare_prune_stage(const JobContext& context, proto::JobRecord& record,
                         proto::JobAssignment& assignment);

// Takes the result of a successful attempt. Returns true if the job needs another one, and
// otherwise adds the totals of the earlier ones to `result`.
bool advance_prune_stage(JobContext& context, proto::JobRecord& record, proto::JobResult& result);

}  // namespace steadydisk
