#pragma once

#include "repository/objects/object_store.h"
#include "worker/standby_plan.h"

// Both functions block.
namespace steadydisk::worker {

// Until a member has applied a backup, this selects the other cluster's lineage of its name. It
// fails with kCorruption if the newest backup is damaged.
Result<Candidates> list_candidates(repository::ObjectStore& store, const proto::StandbyJob& job,
                                   const proto::Standby::Member& member);

// Fails if the source's consistency group has a volume that `cut` lacks.
Result<> check_cut_is_whole(repository::ObjectStore& store, const proto::Standby& standby,
                            const std::vector<repository::BackupHeader>& cut);

}  // namespace steadydisk::worker
