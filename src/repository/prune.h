#pragma once

#include <vector>

#include "repository/format/object_name.h"
#include "repository/objects/object_store.h"

namespace steadydisk::repository {

struct PruneSummary {
  uint64_t deleted_object_count = 0;
  uint64_t deleted_bytes = 0;
  // Deletions that an object lock or a permission refused. The next prune repeats them.
  uint64_t refused_object_count = 0;
  std::string first_refusal;
};

// Removes the backups `removed_job_numbers` and every older job without a manifest from the
// lineage of `job`, and deletes the objects that no remaining backup needs. Blocks.
//
// It deletes nothing unless it can read every remaining manifest. After a failure, the named
// backups are either all visible or all removed, and another prune completes the deletion.
// It refuses a backup whose object lock ends after `now_unix_seconds`.
// kFenced means that a newer job has started. journal/repository.md has the safety argument.
Result<PruneSummary> prune_lineage(ObjectStore& store, const JobId& job,
                                   const std::vector<uint64_t>& removed_job_numbers,
                                   uint64_t now_unix_seconds);

}  // namespace steadydisk::repository
