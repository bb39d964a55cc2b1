#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/result.h"
#include "control/jobs.pb.h"
#include "repository/format/manifest.h"

// Decides what a standby imports next, without I/O. A standby follows one lineage for each member,
// in the order of its epochs. A clock can only prevent an import.
namespace steadydisk::worker {

// The usable backups of one lineage that a member has not passed, by ascending job number.
using Candidates = std::vector<repository::BackupHeader>;
// One backup for each member.
using Cut = std::vector<repository::BackupHeader>;

using Identities = std::set<std::string>;

// What the repository has for a standby that follows no lineage yet.
struct SourceListing {
  std::map<std::string, std::vector<Candidates>> clusters;  // The other clusters', by member.
  bool has_own_backups = false;
  Identities own_identities;  // Of the snapshots and bases of those.
  // Other clusters with a lineage that has no backup, or that source_cluster excludes.
  std::set<std::string> omitted_clusters;
};

// By member. Fails if the source is ambiguous, or may be unrelated to a demoted volume.
Result<std::vector<Candidates>> select_source(const proto::StandbyJob& job, SourceListing listing);
proto::Standby::Baseline make_baseline(const SourceListing& listing);

// `candidates` has an element for each member. The result is empty if the standby is current, and
// an error if the source has backups that may be newer, but that the standby cannot import.
// The requested snapshot has precedence, and then a cut that is partly imported.
// `published_identities` are this site's backups of the first member above job.takeover_epoch().
Result<Cut> select_next_cut(const proto::StandbyJob& job, const std::vector<Candidates>& candidates,
                            const Identities& published_identities = {});

// For a standby at its demotion: the newest snapshot of a cluster that may have taken over. Empty
// only if this site has imported that cluster's newest backup of each member. The cluster's backup
// of a snapshot from this site is a conflict too, because it starts the history of a new owner.
std::string find_conflicting_snapshot(const proto::StandbyJob& job,
                                      const std::vector<Candidates>& candidates);

// The name under which every member imports `cut`.
std::string select_local_name(const proto::StandbyJob& job, const Cut& cut);

struct ImportPlan {
  std::string snapshot;  // A local name that is unused, unless `is_imported`.
  bool is_imported = false;
  std::optional<proto::StandbyJob::LocalSnapshot> base;
  // The increments from `base` to the target, oldest first. Without any, every block is written.
  std::vector<uint64_t> job_numbers;
};

ImportPlan plan_import(const proto::StandbyJob::LocalVolume& volume, const Candidates& candidates,
                       const repository::BackupHeader& target, const std::string& local_name);

}  // namespace steadydisk::worker
