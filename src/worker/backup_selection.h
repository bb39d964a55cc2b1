#pragma once

#include <set>
#include <string>
#include <vector>

#include "control/jobs.pb.h"
#include "repository/backup_reader.h"

// Every function that takes a store blocks.
namespace steadydisk::worker {

bool is_selected(const proto::BackupSelection& selection, const repository::BackupHeader& header);
// A member of a group's backup that is still running, or was interrupted.
bool is_uncommitted(const repository::UnusableBackup& backup);

// Omits the backups that `selection` does not match.
repository::BackupListing filter_backups(repository::BackupListing listing,
                                         const proto::BackupSelection& selection);
// `shard` counts only if is_sharded(selection). An unreadable manifest matches any snapshot.
Result<repository::BackupListing> select_backups(repository::ObjectStore& store,
                                                 const proto::BackupSelection& selection,
                                                 uint32_t shard = 0);

// Adds the ids of the backups that a tombstone has kept, and that are not listed.
void add_unlisted_ids(const std::vector<repository::Lineage>& lineages, std::set<std::string>& ids);

// Those of the usable backups, and then the intact ones of the others.
std::vector<repository::BackupHeader> list_headers(const repository::BackupListing& listing);

// A repeated attempt can back a snapshot up twice. This keeps the newest copy in each lineage.
void remove_duplicates(std::vector<repository::BackupHeader>& backups);

// Fails if `selection` matches backups of different snapshots. An unusable one counts too.
Result<> check_single_snapshot(const repository::BackupListing& listing,
                               const proto::BackupSelection& selection);

// The error for a `listing` without a usable backup.
Error explain_empty_listing(const repository::BackupListing& listing,
                            const proto::BackupSelection& selection);

}  // namespace steadydisk::worker
