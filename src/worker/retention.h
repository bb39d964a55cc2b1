#pragma once

#include <cstdint>
#include <set>

#include "control/jobs.pb.h"
#include "repository/backup_reader.h"

namespace steadydisk::worker {

// Omits the backups that have started since the prune was requested.
repository::BackupListing omit_newer_backups(repository::BackupListing listing,
                                             const proto::LineageState& state);

// The job numbers of the backups in `listing`, which has the lineage of `volume`, that `job`
// removes. A keep count omits locked backups and the sources of restores. Unless it is zero, it
// also omits the lineage's base.
std::set<uint64_t> select_removed_backups(const proto::Job& job, const proto::JobVolume& volume,
                                          const proto::LineageState& state,
                                          const repository::BackupListing& listing,
                                          uint64_t now_unix_seconds);

}  // namespace steadydisk::worker
