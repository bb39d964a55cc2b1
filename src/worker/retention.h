#pragma once

#include <cstdint>
#include <set>
#include <vector>

#include "control/jobs.pb.h"
#include "repository/backup_reader.h"

namespace steadydisk::worker {

// Omits the backups that have started since the prune was requested.
repository::BackupListing omit_newer_backups(repository::BackupListing listing,
                                             const proto::LineageState& state);

// Adds to the corrupt `numbers` the increments in one lineage's `listing` that may have inherited
// their damage.
std::set<uint64_t> list_suspect_backups(const repository::BackupListing& listing,
                                        std::set<uint64_t> numbers);

// The backups that the keep count of `job` counts, newest first. Those of one snapshot count once.
std::vector<repository::BackupHeader> list_counted_backups(
    const proto::Job& job, const proto::LineageState& state,
    const repository::BackupListing& listing);

// The job numbers of the backups in `listing`, which has the lineage of `volume`, that `job`
// removes. A keep count omits locked backups, the sources of restores and `retained_numbers`.
// Unless it is zero, it also omits the lineage's base.
std::set<uint64_t> select_removed_backups(const proto::Job& job, const proto::JobVolume& volume,
                                          const proto::LineageState& state,
                                          const repository::BackupListing& listing,
                                          uint64_t now_unix_seconds,
                                          const std::set<uint64_t>& retained_numbers = {});

}  // namespace steadydisk::worker
