#include "restore/unconfirmed_records.h"

#include <ranges>
#include <set>
#include <string_view>
#include <vector>

#include "group/layout.h"

namespace steadydisk {
namespace {

// A restore or a prune may have finished since, and would now replace or remove something newer.
// A backup names its snapshot by identity and a verification only reads, so those may repeat.
void fail_destructive_jobs(std::vector<proto::JobRecord>& jobs,
                           std::vector<proto::JobBatch>& batches) {
  std::erase_if(jobs, [](const proto::JobRecord& record) {
    return record.job().has_restore() || record.job().has_prune();
  });
  for (proto::JobBatch& batch : batches) {
    if ((batch.kind() == "restore" || batch.kind() == "prune") &&
        batch.succeeded_count() + batch.failed_count() < batch.job_count()) {
      batch.set_failed_count(batch.job_count() - batch.succeeded_count());
      batch.add_errors(
          "a catalog restore has ended the unfinished jobs, because they may have run since the "
          "catalog's backup; check their result, and repeat the command if necessary");
      if (batch.first_error_code() == 0) {
        batch.set_first_error_code(static_cast<uint32_t>(ErrorCode::kFailedPrecondition));
      }
    }
  }
}

// An encrypted volume proves that the cluster has a key provider, which cannot be dropped.
void recover_reference_key(proto::ClusterRecord& cluster,
                           const std::vector<proto::VolumeRecord>& volumes) {
  for (const proto::VolumeRecord& volume : std::views::reverse(volumes)) {
    if (cluster.reference_key().check_value() == 0 && get_layout(volume).is_encrypted()) {
      *cluster.mutable_reference_key() = volume.key();
    }
  }
}

// A standby that has a record is paused instead.
void confirm_lost_standbys(std::vector<proto::VolumeRecord>& volumes,
                           const std::vector<proto::Standby>& standbys) {
  std::set<std::string_view> member_names;
  for (const proto::Standby& standby : standbys) {
    for (const proto::Standby::Member& member : standby.members()) {
      member_names.insert(member.volume());
    }
  }
  for (proto::VolumeRecord& volume : volumes) {
    if (member_names.contains(volume.name()) || !volume.gateway().empty()) {
      volume.clear_is_lost_standby();
    }
  }
}

}  // namespace

void restrict_unconfirmed_records(CatalogContents& catalog, bool is_continuation) {
  // A new record kind does not compile until it is named here, and so has a rule. The inventories
  // decide `nodes`, `gateways`, `volumes` and `stripes`. `deletions`, `tenants`, `requests` and
  // `reserved_names` start nothing.
  auto& [cluster, nodes, gateways, volumes, stripes, snapshots, deletions, schedules, repositories,
         lineages, batches, jobs, standbys, tenants, requests, reserved_names, converted_records] =
      catalog;
  recover_reference_key(*cluster, volumes);
  // The keep count may have been raised since, or a snapshot protected.
  for (proto::Schedule& schedule : schedules) {
    schedule.set_is_retention_paused(true);
  }
  for (proto::Repository& repository : repositories) {
    repository.set_is_pruning_paused(true);
    repository.set_is_lock_unconfirmed(true);
  }
  for (proto::Standby& standby : standbys) {
    standby.set_is_paused(true);
  }
  confirm_lost_standbys(volumes, standbys);
  // The previous merge has done the rest, so what remains was requested since.
  if (is_continuation) {
    return;
  }
  fail_destructive_jobs(jobs, batches);
  for (proto::SnapshotRecord& snapshot : snapshots) {
    snapshot.clear_is_shared();
  }
  // Only the lost catalog would know that a base has been found damaged.
  for (proto::LineageRecord& lineage : lineages) {
    lineage.set_needs_full_backup(true);
  }
}

}  // namespace steadydisk
