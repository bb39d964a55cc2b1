#include "worker/standby_plan.h"

#include <algorithm>
#include <utility>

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
  return snapshot == volume.snapshots().end() ? nullptr : &*snapshot;
}

// Empty if a member lacks the cut of `first`, or has passed it.
std::vector<BackupHeader> complete_cut(const proto::StandbyJob& job,
                                       const std::vector<Candidates>& candidates,
                                       const BackupHeader& first) {
  const std::string& cut_identity = first.snapshot.cut_identity;
  std::vector<BackupHeader> cut = {first};
  while (cut.size() < candidates.size()) {
    const Candidates& backups = candidates[cut.size()];
    const auto match = std::find_if(backups.rbegin(), backups.rend(), [&](const auto& header) {
      return !cut_identity.empty() && header.snapshot.cut_identity == cut_identity;
    });
    if (match == backups.rend()) {
      return {};
    }
    cut.push_back(*match);
  }
  const LocalSnapshot* local = find_snapshot(job.volumes(0), first.snapshot.identity);
  // Only clocks relate the snapshot of a demotion to those of the other cluster.
  const proto::Standby& standby = job.standby();
  const bool is_outdated =
      standby.source_epoch() != 0
          ? first.snapshot.epoch <= standby.source_epoch()
          : std::cmp_less(first.snapshot.created_unix_seconds, standby.cut_unix_seconds());
  if (is_outdated || (local != nullptr && !local->is_after_cut())) {
    return {};
  }
  return cut;
}

bool is_being_imported(const proto::StandbyJob& job, const std::vector<BackupHeader>& cut) {
  return std::ranges::any_of(cut, [&](const BackupHeader& header) {
    return std::ranges::count(job.volumes(), header.snapshot.identity,
                              &LocalVolume::import_identity) > 0;
  });
}

}  // namespace

std::vector<BackupHeader> select_next_cut(const proto::StandbyJob& job,
                                          const std::vector<Candidates>& candidates) {
  std::vector<BackupHeader> best_cut;
  std::pair<bool, uint64_t> best_rank;
  for (const BackupHeader& first : candidates.front()) {
    std::vector<BackupHeader> cut = complete_cut(job, candidates, first);
    const std::pair rank(is_being_imported(job, cut), first.snapshot.epoch);
    if (!cut.empty() && rank >= best_rank) {
      best_cut = std::move(cut);
      best_rank = rank;
    }
  }
  return best_cut;
}

ImportPlan plan_import(const LocalVolume& volume, const Candidates& candidates,
                       const BackupHeader& target) {
  const std::string& identity = target.snapshot.identity;
  if (const LocalSnapshot* imported = find_snapshot(volume, identity)) {
    return {.snapshot = imported->name(), .is_imported = true};
  }
  ImportPlan plan{.snapshot = target.snapshot.name};
  if (std::ranges::count(volume.snapshots(), plan.snapshot, &LocalSnapshot::name) > 0) {
    // The members of a group get the same name.
    const std::string& cut =
        target.snapshot.cut_identity.empty() ? identity : target.snapshot.cut_identity;
    plan.snapshot = plan.snapshot.substr(0, kMaxRenamedPrefixLength) + "-" +
                    cut.substr(0, kIdentitySuffixLength);
  }
  const BackupHeader* increment = &target;
  while (increment != nullptr && plan.job_numbers.size() < repository::kMaxLayerCount) {
    plan.job_numbers.insert(plan.job_numbers.begin(), increment->id.number);
    const std::string& base_identity = increment->base_identity;
    if (const LocalSnapshot* base = find_snapshot(volume, base_identity);
        base != nullptr && !base_identity.empty() && !base->is_expired()) {
      plan.base = *base;
      return plan;
    }
    const auto previous = std::ranges::find_if(candidates, [&](const BackupHeader& header) {
      return header.snapshot.identity == base_identity && !header.base_identity.empty();
    });
    increment = previous == candidates.end() ? nullptr : &*previous;
  }
  plan.job_numbers.clear();
  if (!volume.snapshots().empty()) {
    plan.base = *volume.snapshots().rbegin();
  }
  return plan;
}

}  // namespace steadydisk::worker
