#pragma once

#include <cstdint>
#include <set>
#include <string>

#include "control/jobs.pb.h"
#include "repository/backup_reader.h"
#include "repository/format/object_name.h"
#include "repository/objects/object_store.h"

// Keeps the catalog's record of a damaged backup through a catalog restore or `repository remove`,
// and reports the damage that another cluster has found:
//   backups/LINEAGE/damaged-JOB
// Release 0.3.0 ignores it. Every function blocks.
namespace steadydisk::worker {

Result<> mark_damaged_backups(repository::ObjectStore& store, const std::string& lineage,
                              const std::set<uint64_t>& job_numbers);
Result<std::set<uint64_t>> list_damaged_backups(repository::ObjectStore& store,
                                                const std::string& lineage);
// Selects as filter_backups() does. Without an id, it omits the backups that are marked or have
// inherited damage, if their snapshot has another one.
Result<repository::BackupListing> select_intact_copies(repository::ObjectStore& store,
                                                       repository::BackupListing listing,
                                                       const proto::BackupSelection& selection);
// Skips the locked ones.
Result<> delete_damage_marks(repository::ObjectStore& store, const std::string& lineage,
                             const IntervalSet& job_numbers);

}  // namespace steadydisk::worker
