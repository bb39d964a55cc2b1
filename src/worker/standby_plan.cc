#include "worker/standby_plan.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>
#include <set>
#include <utility>

#include "control/standby_rules.h"

namespace steadydisk::worker {
namespace {

using repository::BackupHeader;
using LocalSnapshot = proto::StandbyJob::LocalSnapshot;
using LocalVolume = proto::StandbyJob::LocalVolume;

// Together they fit into a snapshot's name.
constexpr size_t kMaxRenamedPrefixLength = 100;
constexpr size_t kIdentitySuffixLength = 8;

const LocalSnapshot* find_snapshot(const LocalVolume& volume, const std::string& identity) {
  const auto snapshot = std::ranges::find(volume.snapshots(), identity, &LocalSnapshot::identity);
  return identity.empty() || snapshot == volume.snapshots().end() ? nullptr : &*snapshot;
}

// The last backup of the highest epoch among those that match, or null.
const BackupHeader* find_newest(const Candidates& backups, auto matches) {
  const BackupHeader* newest = nullptr;
  for (const BackupHeader& header : backups) {
    if (matches(header.snapshot) &&
        (newest == nullptr || header.snapshot.epoch >= newest->snapshot.epoch)) {
      newest = &header;
    }
  }
  return newest;
}

const BackupHeader* find_newest(const Candidates& backups) {
  return find_newest(backups, [](const auto&) { return true; });
}

const BackupHeader* find_backup(const Candidates& backups, const std::string& identity) {
  return find_newest(backups, [&](const auto& snapshot) { return snapshot.identity == identity; });
}

// True if a backup is related to a snapshot or backup of this site, or if the operator has named
// it.
bool is_related(const proto::StandbyJob& job, const std::vector<Candidates>& candidates,
                const Identities& own_identities, bool accepts_requested_name) {
  for (int index = 0; index < job.volumes_size(); ++index) {
    for (const BackupHeader& header : candidates[index]) {
      if (find_snapshot(job.volumes(index), header.snapshot.identity) != nullptr ||
          find_snapshot(job.volumes(index), header.base_identity) != nullptr ||
          own_identities.contains(header.snapshot.identity) ||
          own_identities.contains(header.base_identity) ||
          (accepts_requested_name && header.snapshot.name == job.requested_snapshot())) {
        return true;
      }
    }
  }
  return false;
}

// Empty if a member lacks the cut of `first`. One demotion of single volumes takes separate
// snapshots of one name, which are consistent because the volumes are detached.
Cut complete_cut(const std::vector<Candidates>& candidates, const BackupHeader& first) {
  Cut cut = {first};
  while (cut.size() < candidates.size()) {
    const BackupHeader* match = find_newest(candidates[cut.size()], [&](const auto& snapshot) {
      return (!snapshot.cut_identity.empty() &&
              snapshot.cut_identity == first.snapshot.cut_identity) ||
             (is_demotion_snapshot(snapshot.name) && snapshot.name == first.snapshot.name);
    });
    if (match == nullptr) {
      return {};
    }
    cut.push_back(*match);
  }
  return cut;
}

uint64_t get_baseline_epoch(const proto::Standby& standby, const Candidates& backups) {
  if (!standby.has_baseline()) {
    return find_newest(backups)->snapshot.epoch;
  }
  const auto& lineages = standby.baseline().lineages();
  const auto lineage = std::ranges::find(lineages, backups.front().id.lineage,
                                         &proto::Standby::Baseline::Lineage::name);
  return lineage == lineages.end() ? 0 : lineage->highest_epoch();
}

// The source's lowest epoch that follows its import of the last snapshot that it has from this
// site, if this site took that snapshot after its own takeover. An earlier common snapshot proves
// nothing: the outdated backups of a former owner follow one too.
std::optional<uint64_t> find_source_takeover(const proto::StandbyJob& job,
                                             const Candidates& backups,
                                             const Identities& published_identities) {
  const auto is_since_takeover = [&](const std::string& identity) {
    const LocalSnapshot* local = find_snapshot(job.volumes(0), identity);
    return local != nullptr ? local->epoch() > job.takeover_epoch() && !local->is_after_cut()
                            : published_identities.contains(identity);
  };
  std::optional<uint64_t> epoch;
  for (const BackupHeader& header : backups) {
    if (is_since_takeover(header.snapshot.identity)) {
      epoch = std::max(epoch.value_or(0), header.snapshot.epoch + 1);
    } else if (is_since_takeover(header.base_identity)) {
      epoch = std::max(epoch.value_or(0), header.snapshot.epoch);
    }
  }
  return epoch;
}

// The backups of the first member that are known not to precede the standby's cut. Only the
// demotion's snapshot orders the two sites' contents. After another common snapshot, the source may
// have been promoted for a test that has ended, so a backup must also follow the demotion.
Candidates list_successors(const proto::StandbyJob& job, Candidates backups,
                           uint64_t source_takeover_epoch) {
  const proto::Standby& standby = job.standby();
  const bool is_demoted = is_at_demotion(standby) && !backups.empty();
  const BackupHeader* demotion =
      is_demoted ? find_backup(backups, standby.members(0).identity()) : nullptr;
  const bool is_unordered = is_demoted && demotion == nullptr;
  // A leader of release 0.3.0 keeps neither a baseline nor a request, so only the time applies.
  const bool uses_baseline = is_unordered && standby.cut_unix_seconds() == kUnorderedCutUnixSeconds;
  // The baseline orders uploads, and an old snapshot can be uploaded late.
  const int64_t min_unix_seconds =
      uses_baseline ? standby.created_unix_seconds() : standby.cut_unix_seconds();
  uint64_t min_epoch = standby.source_epoch() == 0 ? 0 : standby.source_epoch() + 1;
  if (demotion != nullptr) {
    min_epoch = demotion->snapshot.epoch;
  } else if (uses_baseline) {
    min_epoch = std::max(get_baseline_epoch(standby, backups) + 1, source_takeover_epoch);
  }
  std::erase_if(backups, [&](const BackupHeader& header) {
    const LocalSnapshot* local = find_snapshot(job.volumes(0), header.snapshot.identity);
    const bool is_demotion =
        is_demoted && header.snapshot.identity == standby.members(0).identity();
    return header.snapshot.epoch < min_epoch ||
           (is_unordered &&
            std::cmp_less(header.snapshot.created_unix_seconds, min_unix_seconds)) ||
           (uses_baseline && is_demotion_snapshot(header.snapshot.name)) ||
           (local != nullptr && !local->is_after_cut() && !is_demotion);
  });
  return backups;
}

bool is_partly_imported(const proto::StandbyJob& job, const Cut& cut) {
  for (size_t index = 0; index < cut.size(); ++index) {
    const LocalVolume& volume = job.volumes(static_cast<int>(index));
    const LocalSnapshot* local = find_snapshot(volume, cut[index].snapshot.identity);
    if (volume.import_identity() == cut[index].snapshot.identity ||
        (local != nullptr && local->is_after_cut() && !local->is_expired())) {
      return true;
    }
  }
  return false;
}

tl::unexpected<Error> make_incomplete_cut_error(const BackupHeader& header) {
  return make_error(ErrorCode::kFailedPrecondition,
                    "it cannot import '{}@{}', because the repository has no backup of every "
                    "other volume of the consistency group from the same snapshot",
                    header.snapshot.volume, header.snapshot.name);
}

// The newest backup of the first member for which that backup's snapshot is not local, or fails
// `matches`. Null if there is none.
const BackupHeader* find_unmatched_backup(const proto::StandbyJob& job,
                                          const std::vector<Candidates>& candidates, auto matches) {
  for (int index = 0; index < job.volumes_size(); ++index) {
    if (const BackupHeader* newest = find_newest(candidates[index])) {
      const LocalSnapshot* local = find_snapshot(job.volumes(index), newest->snapshot.identity);
      if (local == nullptr || !matches(*local)) {
        return newest;
      }
    }
  }
  return nullptr;
}

// For a standby without a next cut.
Result<> check_nothing_is_ignored(const proto::StandbyJob& job,
                                  const std::vector<Candidates>& candidates,
                                  const Candidates& successors, bool may_be_former_owner) {
  const proto::Standby& standby = job.standby();
  if (standby.source_epoch() != 0) {
    // The members of a group share their epochs.
    std::vector<const BackupHeader*> newer_backups;
    for (const Candidates& backups : candidates) {
      if (const BackupHeader* newest = find_newest(backups);
          newest != nullptr && newest->snapshot.epoch > standby.source_epoch()) {
        newer_backups.push_back(newest);
      }
    }
    // A backup of some members between those of their group is no fault.
    const bool is_blocked = candidates.size() > 1 && !newer_backups.empty() &&
                            (standby.is_overdue() || newer_backups.size() == candidates.size());
    return is_blocked ? make_incomplete_cut_error(*newer_backups.front()) : Result<>();
  }
  if (const BackupHeader* newest = find_newest(successors)) {
    return make_incomplete_cut_error(*newest);
  }
  if (const BackupHeader* newest =
          find_unmatched_backup(job, candidates, [](const LocalSnapshot&) { return true; });
      newest != nullptr && is_at_demotion(standby)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the source's backup '{0}@{1}' may be newer or older than the demoted "
                      "contents, {2}; if it is newer, run `standby demote --from {1}` or `standby "
                      "promote --at {1}`",
                      newest->snapshot.volume, newest->snapshot.name,
                      may_be_former_owner
                          ? "and so may its next ones, until it backs up a snapshot that this site "
                            "has taken since its promotion"
                          : "so the standby waits for the next backup");
  }
  return {};
}

}  // namespace

Result<std::vector<Candidates>> select_source(const proto::StandbyJob& job, SourceListing listing) {
  const proto::Standby& standby = job.standby();
  auto& clusters = listing.clusters;
  const std::string names = fmt::format("{}", fmt::join(clusters | std::views::keys, " and "));
  const size_t cluster_count = clusters.size();
  // Only a cluster that has imported this volume's backups can have taken over from it.
  if (standby.source_cluster().empty() && is_at_demotion(standby) && listing.has_own_backups) {
    std::erase_if(clusters, [&](const auto& entry) {
      return !is_related(job, entry.second, listing.own_identities,
                         /*accepts_requested_name=*/cluster_count == 1);
    });
  }
  if (clusters.size() == 1) {
    return std::move(clusters.begin()->second);
  }
  if (cluster_count == 0 && is_at_demotion(standby) && !listing.omitted_clusters.empty()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the repository has no complete backup of '{}' from {}, but cluster {} has "
                      "started one, and may have taken over",
                      standby.name(),
                      standby.source_cluster().empty()
                          ? "another cluster"
                          : "--source-cluster " + standby.source_cluster(),
                      fmt::join(listing.omitted_clusters, " and "));
  }
  if (cluster_count == 0) {
    return std::vector<Candidates>(job.volumes_size());
  }
  if (cluster_count == 1) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the backups of '{0}' from cluster {1} share no snapshot with this site; if "
                      "that cluster is the source, run `standby demote` again with "
                      "--source-cluster {1}",
                      standby.name(), names);
  }
  return make_error(ErrorCode::kFailedPrecondition,
                    "the clusters {} each have backups of '{}'; the standby needs --source-cluster",
                    names, standby.name());
}

proto::Standby::Baseline make_baseline(const SourceListing& listing) {
  proto::Standby::Baseline baseline;
  for (const auto& [cluster, candidates] : listing.clusters) {
    if (const BackupHeader* newest = find_newest(candidates.front())) {
      proto::Standby::Baseline::Lineage& lineage = *baseline.add_lineages();
      lineage.set_name(newest->id.lineage);
      lineage.set_highest_epoch(newest->snapshot.epoch);
    }
  }
  return baseline;
}

Result<Cut> select_next_cut(const proto::StandbyJob& job, const std::vector<Candidates>& candidates,
                            const Identities& published_identities) {
  if (const std::string& name = job.requested_snapshot(); !name.empty()) {
    const BackupHeader* requested = find_newest(candidates.front(), [&](const auto& snapshot) {
      return snapshot.name == name && snapshot.epoch > job.standby().source_epoch();
    });
    if (requested != nullptr) {
      Cut cut = complete_cut(candidates, *requested);
      return cut.empty() ? make_incomplete_cut_error(*requested) : Result<Cut>(std::move(cut));
    }
    if (has_cut_name(job.standby(), name)) {
      return Cut();
    }
  }
  const std::optional<uint64_t> source_takeover_epoch =
      find_source_takeover(job, candidates.front(), published_identities);
  const bool may_be_former_owner = job.takeover_epoch() != 0 && !source_takeover_epoch;
  const Candidates successors =
      may_be_former_owner
          ? Candidates()
          : list_successors(job, candidates.front(), source_takeover_epoch.value_or(0));
  Cut best_cut;
  std::pair<bool, uint64_t> best_rank;
  for (const BackupHeader& first : successors) {
    Cut cut = complete_cut(candidates, first);
    const std::pair rank(!job.ignores_partial_cut() && is_partly_imported(job, cut),
                         first.snapshot.epoch);
    if (!cut.empty() && rank >= best_rank) {
      best_cut = std::move(cut);
      best_rank = rank;
    }
  }
  if (!best_cut.empty()) {
    return best_cut;
  }
  return check_nothing_is_ignored(job, candidates, successors, may_be_former_owner).map([] {
    return Cut();
  });
}

std::string find_conflicting_snapshot(const proto::StandbyJob& job,
                                      const std::vector<Candidates>& candidates) {
  const BackupHeader* conflict = find_unmatched_backup(
      job, candidates, [](const LocalSnapshot& local) { return local.is_imported(); });
  return conflict != nullptr ? conflict->snapshot.name : "";
}

std::string select_local_name(const proto::StandbyJob& job, const Cut& cut) {
  const repository::SnapshotDescription& first = cut.front().snapshot;
  const std::string& suffix = first.cut_identity.empty() ? first.identity : first.cut_identity;
  std::string other_name =
      first.name.substr(0, kMaxRenamedPrefixLength) + "-" + suffix.substr(0, kIdentitySuffixLength);
  for (size_t index = 0; index < cut.size(); ++index) {
    for (const LocalSnapshot& local : job.volumes(static_cast<int>(index)).snapshots()) {
      const bool is_imported = local.identity() == cut[index].snapshot.identity;
      if (local.name() == (is_imported ? other_name : first.name)) {
        return other_name;
      }
    }
  }
  return first.name;
}

ImportPlan plan_import(const LocalVolume& volume, const Candidates& candidates,
                       const BackupHeader& target, const std::string& local_name) {
  if (const LocalSnapshot* imported = find_snapshot(volume, target.snapshot.identity)) {
    return {.snapshot = imported->name(), .is_imported = true};
  }
  ImportPlan plan{.snapshot = local_name};
  const BackupHeader* increment = &target;
  while (increment != nullptr && plan.job_numbers.size() < repository::kMaxLayerCount) {
    plan.job_numbers.insert(plan.job_numbers.begin(), increment->id.number);
    if (const LocalSnapshot* base = find_snapshot(volume, increment->base_identity);
        base != nullptr && !base->is_expired()) {
      plan.base = *base;
      return plan;
    }
    // A later full backup of a snapshot replaces its increment, which may be damaged.
    increment = find_backup(candidates, increment->base_identity);
  }
  plan.job_numbers.clear();
  if (!volume.snapshots().empty()) {
    plan.base = *volume.snapshots().rbegin();
  }
  return plan;
}

}  // namespace steadydisk::worker
