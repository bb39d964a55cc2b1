#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "repository/lineage.h"

namespace steadydisk::repository {

struct PruneOptions {
  ExpectedJobs expected;
  // `expected` and the tombstones have every successful backup above this number. The prune assumes
  // that an unlisted job below it is a backup, and so keeps all packs below it.
  uint64_t first_job_number = 0;
  // Whether a backup whose manifest gives kUnavailable can be removed, unless the store has a lock.
  bool removes_unreadable_backups = false;
  // Called just before the backups are removed. An error stops the prune.
  std::function<Result<>()> confirm_removal = [] { return Result<>(); };
};

struct PruneSummary {
  uint64_t deleted_object_count = 0;
  uint64_t deleted_bytes = 0;
  // Deletions that an object lock refused. The next prune repeats them.
  uint64_t refused_object_count = 0;
  std::string first_refusal;
  // Packs that no listed backup needs, and that are below PruneOptions.first_job_number.
  uint64_t deferred_object_count = 0;
  // It has each remaining backup, by job number. The id is empty outside a group.
  std::map<uint64_t, std::string> remaining_commit_ids;
  IntervalSet pruned_jobs;                 // Including those of earlier prunes.
  std::set<std::string> group_commit_ids;  // Of the removed backups.
};

// Fails if `lineage`, which the prune `job` has listed, has missing jobs: with kUnavailable if the
// listing was incomplete, and with kCorruption if their objects are lost. Blocks.
Result<> check_listing(const Lineage& lineage, const JobId& job, const ExpectedJobs& expected);

// Fails if the backup's object lock ends after `now_unix_seconds`.
Result<> check_not_locked(const BackupHeader& header, uint64_t now_unix_seconds);

inline constexpr uint64_t kTombstonesPerPrune = 2;

struct GarbageCount {
  uint64_t object_count = 0;  // Without the tombstones.
  uint64_t tombstone_count = 0;
};

// What a prune would delete. Blocks.
Result<GarbageCount> count_garbage(const Lineage& lineage, uint64_t first_job_number,
                                   const std::vector<uint64_t>& removed_job_numbers);

// For a store that refuses the tombstones of prune_lineage(): deletes the packs that it would, and
// returns their size. The removed backups are unusable until it succeeds. Blocks.
//
// No tombstone fences older jobs. So the owner must have recorded the removal, must use none of
// these backups as a base, and must accept no result of an older job.
Result<uint64_t> delete_unused_packs(ObjectStore& store, const JobId& job,
                                     const std::vector<uint64_t>& removed_job_numbers,
                                     const PruneOptions& options);

// Removes the backups `removed_job_numbers` and every older job without a manifest from the
// lineage of `job`, and deletes the objects that no remaining backup needs. Blocks.
//
// It deletes nothing unless check_listing() passes, it can read every remaining manifest, and no
// listed or referenced pack belongs to an unlisted backup. After a failure, the named backups are
// either all visible or all removed, and another prune completes the deletion. It refuses a locked
// backup, and accepts the number of a missing job.
// kFenced means that a newer job has started. journal/repository.md has the safety argument.
Result<PruneSummary> prune_lineage(ObjectStore& store, const JobId& job,
                                   const std::vector<uint64_t>& removed_job_numbers,
                                   uint64_t now_unix_seconds, const PruneOptions& options = {});

}  // namespace steadydisk::repository
