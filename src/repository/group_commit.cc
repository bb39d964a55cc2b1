#include "repository/group_commit.h"

#include "repository/lineage.h"

namespace steadydisk::repository {
namespace {

Result<GroupCommit> read_commit_object(ObjectStore& store, const ObjectInfo& object) {
  return read_object(store, object, kMaxMarkerBytes).and_then([&](const std::string& bytes) {
    return decode_group_commit(object.id.key.substr(object.id.key.find('/') + 1), bytes);
  });
}

// Returns the latest end of the members' object locks.
Result<uint64_t> check_members(ObjectStore& store, const GroupCommit& commit) {
  uint64_t lock_end = 0;
  std::string cut_identity;
  for (const JobId& member : commit.members) {
    const Result<Manifest> manifest =
        Lineage::load_lineage(store, member.lineage).and_then([&](const Lineage& lineage) {
          return lineage.read_complete_manifest(member.number);
        });
    if (!manifest) {
      return tl::unexpected(manifest.error());
    }
    const BackupHeader& header = manifest->header;
    if (cut_identity.empty()) {
      cut_identity = header.snapshot.cut_identity;
    }
    if (header.group_commit_id != commit.id || header.snapshot.cut_identity != cut_identity) {
      return make_error(
          ErrorCode::kFailedPrecondition,
          "backup={} has group_commit_id='{}' and cut_identity='{}', expected '{}' and '{}'",
          format_job_id(member), header.group_commit_id, header.snapshot.cut_identity, commit.id,
          cut_identity);
    }
    lock_end = std::max(lock_end, header.retain_until_unix_seconds);
  }
  return lock_end;
}

// `pruned_jobs` caches by lineage. A stale entry is safe, because the set only grows.
Result<bool> are_members_pruned(ObjectStore& store, const GroupCommit& commit,
                                std::map<std::string, IntervalSet>& pruned_jobs) {
  for (const JobId& member : commit.members) {
    if (!pruned_jobs.contains(member.lineage)) {
      const Result<Lineage> lineage = Lineage::load_lineage(store, member.lineage);
      if (!lineage) {
        return tl::unexpected(lineage.error());
      }
      pruned_jobs[member.lineage] = lineage->get_pruned_jobs();
    }
    if (!pruned_jobs[member.lineage].contains(member.number)) {
      return false;
    }
  }
  return true;
}

}  // namespace

Result<> commit_group(ObjectStore& store, const GroupCommit& commit) {
  if (!commit.is_valid()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "group_commit_id='{}' needs a valid id and members of distinct lineages",
                      commit.id);
  }
  const Result<GroupCommit> existing = read_group_commit(store, commit.id);
  if (existing && *existing != commit) {
    return make_error(ErrorCode::kAlreadyExists, "group_commit_id={} has different members",
                      commit.id);
  }
  if (!existing && existing.error().code != ErrorCode::kNotFound) {
    return tl::unexpected(existing.error());
  }
  return check_members(store, commit).and_then([&](uint64_t lock_end) {
    return existing ? Result<>()
                    : store.put_object(format_group_commit_key(commit.id),
                                       encode_group_commit(commit), lock_end);
  });
}

Result<> confirm_group_commit(ObjectStore& store, const GroupCommit& commit) {
  return store.put_object(std::string(kConfirmationPrefix) + commit.id, encode_group_commit(commit),
                          0);
}

Result<> add_missing_confirmation(ObjectStore& store, const std::string& commit_id,
                                  const JobId& member, bool has_succeeded) {
  const Result<bool> is_confirmed = has_object(store, std::string(kConfirmationPrefix) + commit_id);
  if (!is_confirmed || *is_confirmed) {
    return is_confirmed.map([](bool) {});
  }
  const Result<GroupCommit> commit = read_group_commit(store, commit_id);
  if (!commit && commit.error().code == ErrorCode::kUnavailable) {
    return tl::unexpected(commit.error());
  }
  return commit || has_succeeded
             ? confirm_group_commit(store, commit.value_or(GroupCommit{commit_id, {member}}))
             : Result<>();
}

Result<bool> is_confirmed_commit_lost(ObjectStore& store, const std::string& commit_id) {
  const std::string key = format_group_commit_key(commit_id);
  const Result<bool> is_confirmed = has_object(store, std::string(kConfirmationPrefix) + commit_id);
  // This read comes second, since a running job may have written both objects after the listing.
  return is_confirmed.and_then([&](bool) { return has_object(store, key); })
      .and_then([&](bool exists) -> Result<bool> {
        if (exists && *is_confirmed) {
          return tl::unexpected(make_omission_error(key));
        }
        return *is_confirmed;
      });
}

Result<GroupCommit> read_group_commit(ObjectStore& store, const std::string& commit_id) {
  const std::string key = format_group_commit_key(commit_id);
  const Result<std::vector<ObjectInfo>> objects = store.list_objects(key);
  if (!objects) {
    return tl::unexpected(objects.error());
  }
  if (objects->empty() || objects->front().id.key != key) {
    return make_error(ErrorCode::kNotFound, "{} is missing", key);
  }
  return read_commit_object(store, objects->front());
}

Result<uint64_t> prune_group_commits(ObjectStore& store, const std::string& id_prefix) {
  // The copies come first, so that none outlasts its commit.
  std::vector<ObjectInfo> objects;
  for (const std::string_view prefix : {kConfirmationPrefix, kGroupCommitPrefix}) {
    const auto listed = store.list_objects(std::string(prefix) + id_prefix);
    if (!listed) {
      return tl::unexpected(listed.error());
    }
    objects.insert(objects.end(), listed->begin(), listed->end());
  }
  std::map<std::string, IntervalSet> pruned_jobs;
  uint64_t deleted_count = 0;
  for (const ObjectInfo& object : objects) {
    const Result<> result = read_commit_object(store, object)
                                .and_then([&](const GroupCommit& commit) {
                                  return are_members_pruned(store, commit, pruned_jobs);
                                })
                                .and_then([&](bool is_unused) {
                                  return is_unused ? store.delete_object(object.id).map([&] {
                                    deleted_count +=
                                        object.id.key.starts_with(kGroupCommitPrefix) ? 1 : 0;
                                  })
                                                   : Result<>();
                                });
    // A foreign, concurrently deleted or locked object must not stop the pruning of the others.
    if (!result && result.error().code != ErrorCode::kCorruption &&
        result.error().code != ErrorCode::kNotFound &&
        result.error().code != ErrorCode::kPermissionDenied) {
      return tl::unexpected(result.error());
    }
  }
  return deleted_count;
}

}  // namespace steadydisk::repository
