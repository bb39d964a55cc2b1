#pragma once

#include <vector>

#include "repository/objects/object_store.h"
#include "worker/standby_plan.h"

// These functions block.
namespace steadydisk::worker {

struct Source {
  std::vector<Candidates> candidates;  // By member.
  Identities published_identities;     // As for select_next_cut().
};

// Until the standby has applied a backup, this selects the source's lineages. It fails with
// kCorruption if the newest backup is damaged. `report` can get a baseline despite a failure.
Result<Source> read_source(repository::ObjectStore& store, const proto::StandbyJob& job,
                           proto::StandbyReport& report);

// As select_next_cut(), but a partly imported cut has no priority if a member is marked as damaged.
Result<Cut> select_unmarked_cut(repository::ObjectStore& store, const proto::StandbyJob& job,
                                const Source& source);

// Fails if the source has backed up a newer volume under the name of a member.
Result<> check_lineages_continue(repository::ObjectStore& store, const proto::Standby& standby);

}  // namespace steadydisk::worker
