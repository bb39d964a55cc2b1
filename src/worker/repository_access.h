#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <string>

#include "control/jobs.pb.h"
#include "repository/lineage.h"

// Every function blocks.
namespace steadydisk::worker {

// An S3 repository's credentials are in `credentials_directory`/NAME.toml. No error quotes them.
Result<std::unique_ptr<repository::ObjectStore>> open_store(
    const proto::Repository& repository, const std::filesystem::path& credentials_directory);

bool is_directory(const proto::Repository& repository);

// Writes the marker unless it exists, so read-only credentials suffice for an existing repository.
// Returns true if the marker was missing.
Result<bool> initialize_repository(repository::ObjectStore& store, uint64_t lock_end_unix_seconds);
// True if release 0.5.0 or later has created the repository, so that its index has every backup.
Result<bool> has_complete_index(repository::ObjectStore& store);
// Fails with kFailedPrecondition without the marker, as at an empty mount point.
Result<> check_marker(repository::ObjectStore& store);

// The repository keeps each cluster's lock_seconds, which a catalog restore can lose. The check
// fails with kFailedPrecondition if the assignment has an unconfirmed, shorter one.
Result<> save_lock_duration(repository::ObjectStore& store, const proto::JobAssignment& assignment);
Result<> check_lock_duration(repository::ObjectStore& store,
                             const proto::JobAssignment& assignment);

// A prune writes tombstones before it deletes anything. So a directory has a file whose space no
// backup can take. The release returns true if it has deleted that file.
Result<> reserve_prune_space(const proto::Repository& repository, repository::ObjectStore& store);
bool lacks_prune_space(const proto::Repository& repository, repository::ObjectStore& store);
bool release_prune_space(repository::ObjectStore& store);

// The first `size_bytes` of an object of an index, or none if it is absent. Damage must prevent no
// job, so they are empty if the object is unreadable while the marker is not, and "?" if it is
// truncated or archived.
Result<std::optional<std::string>> read_index_object(repository::ObjectStore& store,
                                                     const std::string& key, uint64_t size_bytes);

// True for any job while the marker is readable. `store` must outlive it.
repository::UnreadablePredicate make_marker_predicate(repository::ObjectStore& store);

}  // namespace steadydisk::worker
