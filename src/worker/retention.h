#pragma once

#include <cstdint>
#include <set>

#include "control/jobs.pb.h"
#include "repository/backup_reader.h"

namespace steadydisk::worker {

// The job numbers of the backups in `listing`, which has the lineage of `volume`, that `job`
// removes. A keep count omits locked backups. Unless it is zero, it also omits the lineage's base,
// which is the only backup that is known to have succeeded.
std::set<uint64_t> select_removed_backups(const proto::Job& job, const proto::JobVolume& volume,
                                          const repository::BackupListing& listing,
                                          uint64_t now_unix_seconds);

}  // namespace steadydisk::worker
