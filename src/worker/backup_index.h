#pragma once

#include <cstdint>
#include <limits>
#include <optional>
#include <string>
#include <vector>

#include "repository/lineage.h"

// Shows without a listing which backups a lineage may have:
//   backups/LINEAGE/slot-SLOT    Job numbers. Each backup replaces the older of two slots.
//   backups/LINEAGE/boundary     An IndexBoundary, in a repository from before release 0.5.0.
// A number counts only if a read finds its manifest, so an outdated or damaged slot fails no job.
// Release 0.3.0 ignores them. Every function blocks.
namespace steadydisk::worker {

// The ascending numbers of both slots.
Result<std::vector<uint64_t>> read_backup_index(repository::ObjectStore& store,
                                                const std::string& name);

// Where the jobs of release 0.3.0 end.
struct IndexBoundary {
  static constexpr uint64_t kUnknown = std::numeric_limits<uint64_t>::max();

  uint64_t first_indexed_job = kUnknown;  // That release has written no job from this number on.
  // No unlisted job from this number on is a backup. It is zero once a prune has examined the rest.
  uint64_t first_verifiable_job = kUnknown;

  bool operator==(const IndexBoundary&) const = default;
};

// The default if the object is absent or damaged.
Result<IndexBoundary> read_index_boundary(repository::ObjectStore& store, const std::string& name);
Result<> write_index_boundary(repository::ObjectStore& store, const std::string& name,
                              const IndexBoundary& boundary);

// The lower number of the jobs that have written the slots. None if neither is readable.
Result<std::optional<uint64_t>> find_oldest_indexing_job(repository::ObjectStore& store,
                                                         const std::string& name);

// The ascending numbers of the backups that `lineage` has, or that exist and are indexed or have a
// listed pack.
Result<std::vector<uint64_t>> list_existing_backups(const repository::Lineage& lineage);

// Indexes the existing backups and `job`, before that writes its manifest. Fails with kUnavailable
// if the listing has omitted a newer backup, which would have fenced `job`.
Result<> index_backup(repository::ObjectStore& store, const repository::JobId& job);

}  // namespace steadydisk::worker
