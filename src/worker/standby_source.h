#pragma once

#include "repository/objects/object_store.h"
#include "worker/standby_plan.h"

namespace steadydisk::worker {

// Until a member has applied a backup, this selects the other cluster's lineage of its name. It
// fails with kCorruption if the newest backup is damaged. Blocks.
Result<Candidates> list_candidates(repository::ObjectStore& store, const proto::StandbyJob& job,
                                   const proto::Standby::Member& member);

}  // namespace steadydisk::worker
