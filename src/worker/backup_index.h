#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "repository/lineage.h"

// Shows without a listing which backups a lineage may have:
//   backups/LINEAGE/slot-SLOT    Job numbers. Each backup replaces the older of two slots.
// A number counts only if a read finds its manifest, so an outdated or damaged slot fails no job.
// Release 0.3.0 ignores them. Every function blocks.
namespace steadydisk::worker {

// The ascending numbers of both slots.
Result<std::vector<uint64_t>> read_backup_index(repository::ObjectStore& store,
                                                const std::string& name);

// The ascending numbers of the backups that `lineage` has, or that exist and are indexed or have a
// listed pack.
Result<std::vector<uint64_t>> list_existing_backups(const repository::Lineage& lineage);

// Indexes the existing backups and `job`, before that writes its manifest. Fails with kUnavailable
// if the listing has omitted a newer backup, which would have fenced `job`.
Result<> index_backup(repository::ObjectStore& store, const repository::JobId& job);

}  // namespace steadydisk::worker
