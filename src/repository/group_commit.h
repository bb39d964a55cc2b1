#pragma once

#include "repository/format/manifest.h"
#include "repository/format/markers.h"
#include "repository/objects/object_store.h"

// Consistency groups. Every function blocks.
namespace steadydisk::repository {

// Makes all members visible at once. They must be complete backups of one cut, with `commit.id` as
// their group_commit_id. It can be repeated. An id must never be used with different members.
Result<> commit_group(ObjectStore& store, const GroupCommit& commit);

// Writes a copy of the stored `commit`, which makes nothing visible. Release 0.3.0 ignores it.
Result<> confirm_group_commit(ObjectStore& store, const GroupCommit& commit);

// Writes the copy that release 0.3.0 has omitted, unless it exists. If the commit is lost, the copy
// has only `member`, and is written only if `has_succeeded`.
Result<> add_missing_confirmation(ObjectStore& store, const std::string& commit_id,
                                  const JobId& member, bool has_succeeded);

// For a commit that a listing lacks: true if its copy shows that it has been stored. Fails with
// kUnavailable if the commit exists.
Result<bool> is_confirmed_commit_lost(ObjectStore& store, const std::string& commit_id);

// Fails with kNotFound if the group is not committed.
Result<GroupCommit> read_group_commit(ObjectStore& store, const std::string& commit_id);

// Deletes the commits whose members have all been pruned, with their copies. Returns their count.
Result<uint64_t> prune_group_commits(ObjectStore& store, const std::string& id_prefix = "");

}  // namespace steadydisk::repository
