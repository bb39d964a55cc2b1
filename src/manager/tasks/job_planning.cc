#include "manager/tasks/job_planning.h"

#include <algorithm>
#include <map>
#include <string>
#include <utility>

#include "control/job_description.h"
#include "control/standby_rules.h"
#include "manager/state/names.h"
#include "manager/state/snapshot_cuts.h"
#include "manager/tasks/listing.h"

namespace steadydisk {
namespace {

// With a prune's selection, a job's record must stay below half of an etcd transaction.
constexpr size_t kMaxJobBytes = 256 << 10;

using Jobs = std::vector<proto::Job>;
// By epoch and volume, so that each of a volume's backups can be the base of the next.
using Snapshots = std::map<std::pair<SnapshotEpoch, VolumeId>, const proto::SnapshotRecord*>;

Result<> select_snapshots(ClusterState& state, const proto::BackupSelection& selection,
                          const std::string& group, Snapshots& snapshots) {
  const auto add_snapshot = [&](const proto::SnapshotRecord* snapshot) {
    snapshots[{snapshot->epoch(), snapshot->volume_id()}] = snapshot;
  };
  if (!selection.volume().empty()) {
    return find_ready_snapshot(state, selection.volume(), selection.snapshot()).map(add_snapshot);
  }
  Result<> result = make_error(ErrorCode::kNotFound, "no selected volume has a snapshot '{}'",
                               selection.snapshot());
  for (const auto& [name, volume] : state.get_volumes()) {
    const auto snapshot = volume->snapshots.find(selection.snapshot());
    if (snapshot != volume->snapshots.end() && snapshot->second.is_ready() &&
        (group.empty() || volume->record.consistency_group() == group)) {
      add_snapshot(&snapshot->second);
      result = {};
    }
  }
  return result;
}

bool has_joined_before(const VolumeState& volume, const proto::SnapshotRecord& snapshot) {
  return std::max(volume.record.id(), volume.record.join_id()) < snapshot.id();
}

// Fails if a volume that was in `group` when `snapshot` was taken lacks a snapshot of that name.
Result<> check_group_complete(ClusterState& state, const std::string& group,
                              const proto::SnapshotRecord& snapshot) {
  if (!snapshot.imported_cut_identity().empty() || is_recovered_snapshot(snapshot)) {
    return {};
  }
  for (const VolumeState* volume : state.list_consistency_group(group)) {
    if (has_joined_before(*volume, snapshot) &&
        !find_ready_snapshot(state, volume->record.name(), snapshot.name())) {
      return make_error(ErrorCode::kNotFound,
                        "volume '{}' of consistency group '{}' has no snapshot '{}'; name the "
                        "other snapshots to back up only those",
                        volume->record.name(), group, snapshot.name());
    }
  }
  return {};
}

bool may_have_imported(const VolumeState& volume) {
  const proto::VolumeRecord& record = volume.record;
  return record.has_import_state() || record.has_standby_import() || record.takeover_epoch() != 0 ||
         std::ranges::any_of(volume.snapshots, [](const auto& entry) {
           return !entry.second.imported_cut_identity().empty();
         });
}

// A recovered `snapshot` may have been imported, and a member may have had to join again after the
// restore. A record that a merge has created, without a create_request_id, has lost its imports.
bool may_belong_to_recovered_cut(const VolumeState& volume, const proto::SnapshotRecord& snapshot) {
  return volume.record.id() < snapshot.id() || volume.record.create_request_id() == 0 ||
         may_have_imported(volume);
}

// Omits the volumes that have joined since the snapshot. The members import a cut one by one, so
// the ids prove nothing if both the snapshot and the volume are imported.
size_t count_group_volumes(ClusterState& state, const std::string& group,
                           const proto::SnapshotRecord& snapshot) {
  return std::ranges::count_if(state.list_consistency_group(group), [&](const VolumeState* volume) {
    return has_joined_before(*volume, snapshot) || volume->snapshots.contains(snapshot.name()) ||
           (is_recovered_snapshot(snapshot) && may_belong_to_recovered_cut(*volume, snapshot)) ||
           (!snapshot.imported_cut_identity().empty() && may_have_imported(*volume));
  });
}

Result<Jobs> plan_backups(ClusterState& state, const proto::StartJobs::Backups& request) {
  Snapshots snapshots;
  for (const proto::BackupSelection& selection : request.snapshots()) {
    if (Result<> selected =
            select_snapshots(state, selection, request.consistency_group(), snapshots);
        !selected) {
      return tl::unexpected(selected.error());
    }
  }
  Jobs jobs;
  std::map<std::pair<uint64_t, std::string>, size_t> indexes_by_cut;
  for (const auto& [key, snapshot] : snapshots) {
    if (!request.consistency_group().empty()) {
      if (Result<> complete = check_group_complete(state, request.consistency_group(), *snapshot);
          !complete) {
        return tl::unexpected(complete.error());
      }
    }
    const proto::VolumeRecord& record = state.get_volume(snapshot->volume_id()).record;
    const std::string cut = get_cut_identity(*snapshot);
    const size_t index =
        cut.empty() ? jobs.size()
                    : indexes_by_cut.try_emplace({record.consistency_group_id(), cut}, jobs.size())
                          .first->second;
    proto::Job& job = index < jobs.size() ? jobs[index] : jobs.emplace_back();
    job.mutable_backup()->set_is_full(request.is_full());
    job.mutable_backup()->set_consistency_group(record.consistency_group());
    job.mutable_backup()->set_group_volume_count(
        count_group_volumes(state, record.consistency_group(), *snapshot));
    proto::JobVolume& volume = *job.add_volumes();
    volume.set_name(record.name());
    volume.set_lineage_volume_id(record.id());
    volume.set_snapshot(snapshot->name());
    volume.set_identity(snapshot->identity());
    volume.set_snapshot_epoch(snapshot->epoch());
  }
  return jobs;
}

Result<Jobs> plan_restores(ClusterState& state, const proto::StartJobs::Restores& request) {
  Jobs jobs;
  std::vector<std::string> targets;
  for (const proto::StartJobs::Restore& restore : request.restores()) {
    if (Result<> valid = validate_owned_name("volume", restore.target()); !valid) {
      return tl::unexpected(valid.error());
    }
    const proto::BackupSelection& source = restore.job().source();
    if (source.volume().empty() || source.snapshot().empty()) {
      return make_error(ErrorCode::kInvalidArgument, "a restore needs a volume and a snapshot");
    }
    // An unfinished import may be that of an earlier restore, which this one then resumes.
    if (const VolumeState* volume = state.find_volume(restore.target());
        volume != nullptr && !volume->record.has_import_state()) {
      return make_error(ErrorCode::kAlreadyExists,
                        "volume '{}' already exists; a restore creates its target",
                        restore.target());
    }
    if (const VolumeState* volume = state.find_volume(restore.target());
        volume != nullptr && !restore.job().consistency_group().empty() &&
        restore.job().consistency_group() != volume->record.consistency_group()) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "the unfinished import of volume '{}' is not in consistency group '{}'; "
                        "delete that volume, and repeat the restore",
                        restore.target(), restore.job().consistency_group());
    }
    targets.push_back(restore.target());
    proto::Job& job = jobs.emplace_back();
    *job.mutable_restore() = restore.job();
    job.add_volumes()->set_name(restore.target());
  }
  return validate_name_list(std::move(targets)).map([&] { return std::move(jobs); });
}

Jobs plan_verifications(const proto::StartJobs::Verifications& request) {
  Jobs jobs;
  for (const proto::BackupSelection& selection : request.selections()) {
    for (uint32_t shard = 0; shard < (is_sharded(selection) ? kShardCount : 1); ++shard) {
      proto::VerifyJob& job = *jobs.emplace_back().mutable_verify();
      *job.mutable_selection() = selection;
      job.set_shard(shard);
    }
  }
  return jobs;
}

void apply_prune_selection(const proto::StartJobs::Prunes& request,
                           const proto::BackupSelection& selection, proto::PruneJob& prune) {
  if (!selection.snapshot().empty() || !selection.id().empty()) {
    *prune.add_removals() = selection;
  } else if (request.has_keep_count()) {
    prune.set_keep_count(request.keep_count());
  }
}

Result<Jobs> plan_prunes(const RepositoryTable::Entry& repository,
                         const proto::StartJobs::Prunes& request) {
  // By the volume's name, by "LINEAGE/", with which a backup's id starts, and by "" for all.
  std::multimap<std::string, const proto::LineageRecord*> lineages;
  for (const auto& [volume_id, lineage] : repository.lineages) {
    for (const std::string& key : {lineage.name() + "/", std::string()}) {
      lineages.emplace(key, &lineage);
    }
    if (!lineage.is_empty()) {
      lineages.emplace(lineage.volume(), &lineage);
    }
  }
  // A lineage without backups makes no name ambiguous.
  for (const auto& [volume_id, lineage] : repository.lineages) {
    if (!lineages.contains(lineage.volume())) {
      lineages.emplace(lineage.volume(), &lineage);
    }
  }
  Jobs jobs;
  std::map<VolumeId, size_t> indexes;
  bool selects_all = false;
  for (const proto::BackupSelection& selection : request.selections()) {
    const std::string& id = selection.id();
    const auto [first, end] =
        lineages.equal_range(id.empty() ? selection.volume() : id.substr(0, id.find('/')) + "/");
    selects_all = selects_all || is_sharded(selection);
    if (first == end && !is_sharded(selection)) {
      return make_error(ErrorCode::kNotFound,
                        "this cluster has not backed up '{}' to repository '{}', and prunes only "
                        "its own backups",
                        format_selection(selection), repository.record.name());
    }
    if (!selection.volume().empty() && std::next(first) != end &&
        (!selection.snapshot().empty() ||
         (request.has_keep_count() && request.keep_count() == 0))) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "different volumes have had the name '{}'; select a backup with --id",
                        selection.volume());
    }
    for (auto next = first; next != end; ++next) {
      const proto::LineageRecord& lineage = *next->second;
      const auto [index, is_new] = indexes.try_emplace(lineage.volume_id(), jobs.size());
      if (is_new) {
        proto::JobVolume& volume = *jobs.emplace_back().add_volumes();
        volume.set_name(lineage.volume());
        volume.set_lineage_volume_id(lineage.volume_id());
      }
      apply_prune_selection(request, selection, *jobs[index->second].mutable_prune());
    }
  }
  if (selects_all) {
    // Such a selection is the request's only one.
    apply_prune_selection(request, request.selections(0), *jobs.emplace_back().mutable_prune());
  }
  return jobs;
}

Result<Jobs> plan_kind(ClusterState& state, const RepositoryTable::Entry& repository,
                       const proto::StartJobs& request) {
  // Each selection without a volume costs a pass over all volumes or shards.
  for (const auto* selections : {&request.backups().snapshots(), &request.prunes().selections(),
                                 &request.verifications().selections()}) {
    if (selections->size() > 1 && std::ranges::any_of(*selections, is_sharded)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "select either all volumes, or only named ones");
    }
  }
  switch (request.kind_case()) {
    case proto::StartJobs::kBackups:
      return plan_backups(state, request.backups());
    case proto::StartJobs::kRestores:
      return plan_restores(state, request.restores());
    case proto::StartJobs::kVerifications:
      return plan_verifications(request.verifications());
    case proto::StartJobs::kPrunes:
      return plan_prunes(repository, request.prunes());
    case proto::StartJobs::KIND_NOT_SET:
      break;
  }
  return Jobs();
}

// The other site would take a backup of such contents for the successor of its own.
Result<> check_no_backup_precedes_demotion(const StandbyTable& standbys, const proto::Job& job) {
  for (const proto::JobVolume& volume : job.volumes()) {
    if (Result<> known = job.has_backup() ? standbys.check_not_lost(volume.name()) : Result<>();
        !known) {
      return known;
    }
    const StandbyEntry* entry = standbys.find_by_volume(volume.name());
    if (!job.has_backup() || entry == nullptr || entry->record.repository() != job.repository() ||
        is_demotion_snapshot(volume.snapshot())) {
      continue;
    }
    const auto member =
        std::ranges::find(entry->record.members(), volume.name(), &proto::Standby::Member::volume);
    if (entry->record.state() == proto::Standby::DEMOTING ||
        volume.snapshot_epoch() <= member->demotion_epoch()) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "snapshot '{}@{}' precedes the demotion of standby '{}', and the other "
                        "site could import it over newer contents; back it up to another "
                        "repository than '{}'",
                        volume.name(), volume.snapshot(), entry->record.name(), job.repository());
    }
  }
  return {};
}

}  // namespace

Result<Jobs> plan_jobs(const JobContext& context, const proto::StartJobs& request) {
  return context.repositories.find_repository(request.repository())
      .and_then([&](const RepositoryTable::Entry* repository) {
        return plan_kind(context.leader.state, *repository, request);
      })
      .and_then([&](Jobs jobs) -> Result<Jobs> {
        for (proto::Job& job : jobs) {
          job.set_repository(request.repository());
        }
        // Like a schedule, a backup of all volumes omits the demoted ones.
        if (const auto& backups = request.backups(); backups.consistency_group().empty() &&
                                                     backups.snapshots_size() == 1 &&
                                                     backups.snapshots(0).volume().empty()) {
          std::erase_if(jobs, [&](const proto::Job& job) {
            return !check_no_backup_precedes_demotion(context.standbys, job);
          });
        }
        if (jobs.empty()) {
          return make_error(ErrorCode::kInvalidArgument, "the request selects nothing");
        }
        for (proto::Job& job : jobs) {
          job.set_schedule(request.schedule());
          if (Result<> allowed = check_no_backup_precedes_demotion(context.standbys, job);
              !allowed) {
            return tl::unexpected(allowed.error());
          }
          if (job.ByteSizeLong() > kMaxJobBytes) {
            return make_error(ErrorCode::kInvalidArgument,
                              "the names for one {} job take {} bytes, and the limit is {}; split "
                              "the request",
                              get_job_kind(job), job.ByteSizeLong(), kMaxJobBytes);
          }
        }
        return jobs;
      });
}

}  // namespace steadydisk
