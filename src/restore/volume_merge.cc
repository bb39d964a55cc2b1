#include "restore/volume_merge.h"

#include <algorithm>
#include <ranges>
#include <set>
#include <utility>

#include "catalog/catalog_mark.h"
#include "catalog/deleted_runs.h"
#include "catalog/grant_margin.h"
#include "catalog/id_ranges.h"
#include "catalog/limit_order.h"
#include "catalog/revert_intent.h"
#include "group/layout.h"
#include "group/log_entry.h"
#include "restore/unique_name.h"

namespace steadydisk {
namespace {

// True if the creation or resize that the catalog has as unfinished has made its groups ready.
bool have_pending_groups_served(const VolumeRecords& records, const VolumeEvidence& evidence) {
  const proto::VolumeRecord& volume = records.volume;
  const uint64_t planned_size = std::max(volume.size_bytes(), volume.target_size_bytes());
  if (records.get_ready_group_count() == records.groups.size()) {
    return false;
  }
  return evidence.get_exported_size() >= (volume.is_ready() ? planned_size : 1) ||
         std::ranges::any_of(evidence.replicas, [&](const auto* member) {
           const proto::ReplicaInventory& replica = *member;
           return replica.volume_size_bytes() >= planned_size ||
                  (replica.label().group_index() >= records.get_ready_group_count() &&
                   (replica.generation() > 1 || replica.volume_size_bytes() != 0)) ||
                  (!volume.is_ready() &&
                   (replica.grant() != 0 || replica.snapshot_epoch() > volume.snapshot_epoch()));
         });
}

// The largest size whose groups all exist. One member alone may be the remains of a deleted group,
// unless a gateway exports it.
uint64_t find_size(const VolumeRecords& records, const VolumeEvidence& evidence) {
  const auto has_group = [&](uint32_t index) {
    const size_t min_count =
        index < get_layout(records.volume).get_group_count(evidence.get_exported_size()) ? 1 : 2;
    return evidence.placements.contains(index) ||
           (evidence.groups.contains(index) &&
            evidence.groups.at(index).member_ids.size() >= min_count);
  };
  uint32_t group_count = records.get_ready_group_count();
  while (has_group(group_count)) {
    ++group_count;
  }
  uint64_t size_bytes = records.volume.is_ready() ? records.volume.size_bytes() : 0;
  for (const uint64_t candidate : evidence.sizes) {
    size_bytes = get_layout(records.volume).get_group_count(candidate) <= group_count
                     ? std::max(size_bytes, candidate)
                     : size_bytes;
  }
  return size_bytes;
}

void copy_members(const google::protobuf::RepeatedPtrField<proto::Member>& members,
                  google::protobuf::RepeatedPtrField<proto::MemberRecord>& records) {
  // No start count, so a member that is missing is lost and not created a second time.
  for (const proto::Member& member : members) {
    proto::MemberRecord& record = *records.Add();
    record.set_id(member.id());
    record.set_node_id(member.node_id());
  }
}

// Returns true if a quorum of the voters has answered. One of them then has every committed entry.
bool has_quorum(const proto::GroupRecord& group, const VolumeEvidence::Group& evidence) {
  return std::ranges::count_if(group.voters(), [&](const proto::MemberRecord& voter) {
           return evidence.member_ids.contains(voter.id());
         }) >= 2;
}

void merge_group(proto::GroupRecord& group, const VolumeEvidence::Group& evidence) {
  const proto::ReplicaInventory& replica = *evidence.newest;
  // Two catalogs may each have given the reported generation its voters.
  const bool has_reported_voters = std::ranges::all_of(replica.voters(), [&](const auto& voter) {
    return std::ranges::count(group.voters(), voter.id(), &proto::MemberRecord::id) > 0;
  });
  if (group.id() == replica.group_id() &&
      group.generation() >= replica.generation() + (has_reported_voters ? 0 : 1)) {
    return;
  }
  group.Clear();
  group.set_id(replica.group_id());
  copy_members(replica.voters(), *group.mutable_voters());
  copy_members(replica.retired(), *group.mutable_retired());
  if (replica.spare().id() != 0) {
    group.mutable_spare()->set_id(replica.spare().id());
    group.mutable_spare()->set_node_id(replica.spare().node_id());
  }
  // The reported membership may be joint or uncommitted, so the manager commits it again. Without
  // a quorum, the silent members may have that next generation.
  group.set_generation(replica.generation() + (has_quorum(group, evidence) ? 1 : 0));
}

// For a group of which no member has answered.
void adopt_placement(proto::GroupRecord& group, const proto::GroupPlacement& placement) {
  if (group.id() != placement.group_id()) {
    group.Clear();
    group.set_id(placement.group_id());
    copy_members(placement.members(), *group.mutable_voters());
  }
}

// A group that has not reached `epoch` will still take that snapshot, consistently.
bool is_deleted(const VolumeEvidence& evidence, uint64_t epoch, uint64_t size_bytes) {
  return std::ranges::any_of(evidence.groups, [&](const auto& entry) {
    const proto::ReplicaInventory& replica = *entry.second.newest;
    return entry.first < get_layout(replica.label()).get_group_count(size_bytes) &&
           replica.snapshot_epoch() >= epoch &&
           !std::ranges::binary_search(replica.live_epochs(), epoch);
  });
}

bool is_snapshot_exported(const VolumeEvidence& evidence, uint64_t epoch) {
  return std::ranges::any_of(evidence.assignments, [&](const auto& entry) {
    return std::ranges::count(entry.second->snapshots(), epoch, &proto::SnapshotExport::epoch) > 0;
  });
}

// A lower bound, since a standby's lag must not be understated. Zero would make an import use the
// present time.
int64_t get_earliest_creation_time(const VolumeRecords& records, uint64_t epoch) {
  const auto next = records.snapshots.lower_bound(epoch);
  return std::max<int64_t>(
      1, next == records.snapshots.begin() ? 0 : std::prev(next)->second.created_unix_seconds());
}

proto::SnapshotRecord& add_snapshot(VolumeRecords& records, const VolumeEvidence& evidence,
                                    uint64_t epoch, uint64_t size_bytes) {
  proto::SnapshotRecord& snapshot = records.snapshots[epoch];
  snapshot.set_created_unix_seconds(get_earliest_creation_time(records, epoch));
  snapshot.set_volume_id(records.volume.id());
  snapshot.set_epoch(epoch);
  std::set<std::string> names;
  for (const auto& entry : records.snapshots) {
    names.insert(entry.second.name());
  }
  snapshot.set_name(add_recovered_name(names, epoch));
  snapshot.set_size_bytes(size_bytes);
  const auto adopt_export = [&](const auto& source) {
    for (const proto::SnapshotExport& known : source.snapshots()) {
      if (known.epoch() == epoch && !names.contains(known.name())) {
        snapshot.set_name(known.name());
        snapshot.set_size_bytes(known.size_bytes());
        if (known.id() != 0) {
          snapshot.set_id(known.id());
          snapshot.set_identity(known.identity());
          snapshot.set_created_unix_seconds(known.created_unix_seconds());
          snapshot.set_recovered_cut_identity(known.cut_identity());
        }
      }
    }
  };
  adopt_export(evidence.description);
  for (const auto& [gateway, assignment] : evidence.assignments) {
    adopt_export(*assignment);
  }
  return snapshot;
}

// Every snapshot up to `recorded_epoch` has a record, or has been deleted.
void merge_snapshots(VolumeRecords& records, const VolumeEvidence& evidence,
                     uint64_t recorded_epoch, int64_t unix_seconds) {
  // A snapshot outlives the operations that refer to it, and its name may return with a later one.
  std::erase_if(records.snapshots, [&](const auto& entry) {
    const auto& [epoch, snapshot] = entry;
    const bool is_erased = is_deleted(evidence, epoch, snapshot.size_bytes());
    if (is_erased && records.volume.revert().name() == snapshot.name()) {
      records.volume.clear_revert();
    }
    if (is_erased && records.volume.import_state().base_snapshot() == snapshot.name()) {
      records.volume.clear_import_state();
    }
    if (is_erased) {
      proto::SnapshotRecord finished = snapshot;  // The backup may precede its end.
      finished.set_is_ready(true);
      record_deleted_run(records.volume, finished);
    }
    return is_erased;
  });
  uint64_t highest_epoch = records.volume.snapshot_epoch();
  std::map<uint64_t, uint64_t> live_sizes;  // By epoch. Zero if no group has recorded one.
  for (const auto& [index, group] : evidence.groups) {
    const proto::ReplicaInventory& replica = *group.newest;
    for (int position = 0; position < replica.live_sizes_size(); ++position) {
      uint64_t& size_bytes = live_sizes[replica.live_epochs(position)];
      size_bytes = size_bytes != 0 ? size_bytes : replica.live_sizes(position);
    }
  }
  std::set<uint64_t, std::greater<>> sizes(evidence.sizes.begin(), evidence.sizes.end());
  sizes.insert(records.volume.size_bytes());
  for (const auto& entry : live_sizes) {
    const uint64_t epoch = entry.first;
    // A write cuts every epoch up to its own, also those of peers. Only the manager's update, which
    // precedes the acknowledgment, gives a cut its size.
    if (entry.second == 0 && !records.snapshots.contains(epoch) &&
        !is_snapshot_exported(evidence, epoch)) {
      records.volume.set_is_snapshot_update_pending(true);
      continue;
    }
    const uint64_t max_size_bytes = entry.second != 0 ? entry.second : records.volume.size_bytes();
    // Groups that a later resize added lack the snapshot.
    const auto size = std::ranges::find_if(sizes, [&](uint64_t size_bytes) {
      return size_bytes <= max_size_bytes && !is_deleted(evidence, epoch, size_bytes);
    });
    if (records.snapshots.contains(epoch)) {
      records.snapshots[epoch].set_is_ready(true);
    } else if (epoch > recorded_epoch && size != sizes.end() &&
               *size <= records.volume.size_bytes()) {
      proto::SnapshotRecord& snapshot = add_snapshot(records, evidence, epoch, *size);
      if (snapshot.size_bytes() > records.volume.size_bytes()) {
        records.snapshots.erase(epoch);  // Until a later merge finds the remaining groups.
        continue;
      }
      snapshot.set_is_ready(true);
      if (snapshot.name().starts_with("recovered-")) {
        records.volume.set_lost_snapshot_unix_seconds(unix_seconds);
      }
      records.volume.set_is_snapshot_update_pending(true);
    }
  }
  // An entry of an older log may still commit.
  for (const proto::ReplicaInventory* replica : evidence.replicas) {
    highest_epoch = std::max(highest_epoch, replica->snapshot_epoch());
  }
  for (const auto& [gateway, assignment] : evidence.assignments) {
    highest_epoch = std::max(highest_epoch, assignment->snapshot_epoch());
  }
  const uint64_t former_epoch = records.volume.snapshot_epoch();
  if (std::cmp_less(
          std::distance(records.snapshots.upper_bound(former_epoch), records.snapshots.end()),
          highest_epoch - former_epoch)) {
    records.volume.set_lost_snapshot_unix_seconds(unix_seconds);
  }
  records.volume.set_snapshot_epoch(highest_epoch);
}

// Whatever the catalog had in progress under an older grant has ended since.
void end_operations(proto::VolumeRecord& volume) {
  volume.clear_gateway();
  volume.clear_standby_gateway();
  volume.clear_abort_grant();
  volume.clear_is_fence_pending();
  volume.clear_is_renewal_pending();
  volume.clear_consistency_group_change();
  volume.clear_revert();
  // The import that has created a volume is marked before it starts.
  if (!volume.import_state().is_started() && !is_import_unfinished(volume)) {
    volume.clear_import_state();
  }
  // Another client may have begun to undo the import.
  if (volume.has_import_state()) {
    volume.mutable_import_state()->clear_applied_offset();
    volume.mutable_import_state()->clear_checked_offset();
    volume.mutable_import_state()->clear_grant();
  }
}

// The groups' mark decides. It is set before an import's first write, and reset only when the
// volume equals the stream's snapshot or its base.
void merge_import(VolumeRecords& records, const VolumeEvidence& evidence, bool was_incomplete,
                  FormatVersion cluster_version) {
  proto::VolumeRecord& volume = records.volume;
  const proto::ReplicaInventory* newest = nullptr;
  for (const auto& [index, group] : evidence.groups) {
    if (newest == nullptr || get_mark_revision(*group.newest) > get_mark_revision(*newest)) {
      newest = group.newest;
    }
  }
  if (newest != nullptr) {
    const bool is_newer = get_mark_revision(*newest) > get_mark_revision(volume);
    if (is_newer) {
      copy_catalog_mark(*newest, volume);
      volume.set_is_snapshot_update_pending(true);
      // A promotion ends with a revert.
      volume.set_has_standby_import(newest->import_base_epoch() == kStandbyImportEpoch &&
                                    newest->revert_epoch() == 0);
      volume.set_is_lost_standby(volume.has_standby_import());
      // The catalog's import may have been for another stream.
      volume.clear_import_state();
      volume.mutable_import_state()->set_is_started(true);
    }
    // An incomplete merge may have adopted the import before its base had a record.
    const bool lacks_base = was_incomplete && volume.import_state().is_started() &&
                            volume.import_state().base_snapshot().empty();
    if (const auto base = records.snapshots.find(newest->import_base_epoch());
        (is_newer || lacks_base) && base != records.snapshots.end()) {
      volume.mutable_import_state()->set_base_snapshot(base->second.name());
    }
  }
  // A mark that only an older log has was never committed, and may stem from another catalog. The
  // record's revision must cover it all the same.
  for (const proto::ReplicaInventory* replica : evidence.replicas) {
    if (get_mark_revision(*replica) > get_mark_revision(volume)) {
      const bool is_unfinished = is_import_unfinished(volume);
      copy_catalog_mark(*replica, volume);
      set_import_unfinished(volume, is_unfinished, cluster_version);
      volume.set_is_snapshot_update_pending(true);
    }
  }
  if (volume.import_state().is_started() && !is_import_unfinished(volume)) {
    volume.clear_import_state();
  }
}

// Only a resize, which follows the end of a revert, commits the revert's grant without it.
bool has_revert_ended(const VolumeEvidence& evidence, uint64_t grant) {
  return std::ranges::any_of(evidence.groups, [&](const auto& entry) {
    return entry.second.newest->grant() == grant && entry.second.newest->revert_epoch() == 0;
  });
}

// The snapshot of a revert that began with `grant`, and that some group has not finished.
const proto::SnapshotRecord* find_unfinished_revert(const VolumeRecords& records,
                                                    const VolumeEvidence& evidence,
                                                    uint64_t grant) {
  uint64_t revert_epoch = 0;
  bool is_unfinished = records.volume.has_incomplete_merge();
  for (const auto& [index, group] : evidence.groups) {
    const proto::ReplicaInventory& replica = *group.newest;
    revert_epoch = std::max(revert_epoch, replica.grant() == grant ? replica.revert_epoch() : 0);
    is_unfinished |= replica.grant() < grant || replica.is_reverting();
  }
  const auto snapshot = records.snapshots.find(revert_epoch);
  return is_unfinished && snapshot != records.snapshots.end() && !has_revert_ended(evidence, grant)
             ? &snapshot->second
             : nullptr;
}

proto::RevertIntent find_revert_intent(const VolumeEvidence& evidence, uint64_t grant,
                                       FormatVersion cluster_version) {
  for (const auto& [index, group] : evidence.groups) {
    if (proto::RevertIntent intent = get_revert_intent(*group.newest, cluster_version);
        intent.grant() == grant) {
      return intent;
    }
  }
  return {};
}

// A waiting `snapshot revert` compares the epoch with that of its own snapshot.
void record_merged_revert(proto::VolumeRecord& volume, uint64_t epoch,
                          FormatVersion cluster_version) {
  set_latest_revert(volume, /*snapshot_id=*/0, epoch, cluster_version);
  if (epoch != 0) {
    volume.clear_is_revert_aborted();
  }
}

// For a volume whose groups have a later grant than the record.
void merge_latest_revert(proto::VolumeRecord& volume, const VolumeEvidence& evidence,
                         uint64_t grant, FormatVersion cluster_version) {
  uint64_t epoch = 0;
  volume.clear_revert_intent();
  for (const auto& [index, group] : evidence.groups) {
    epoch = std::max(epoch, group.newest->grant() == grant ? group.newest->revert_epoch() : 0);
    if (group.newest->revert_intent().grant() == grant) {
      *volume.mutable_revert_intent() = group.newest->revert_intent();
    }
  }
  record_merged_revert(volume, epoch, cluster_version);
  if (epoch != 0 && find_revert_intent(evidence, grant, cluster_version).phase() ==
                        proto::RevertIntent::STARTED) {
    proto::VolumeRecord::JointRevert& revert = *volume.mutable_merged_joint_revert();
    revert.set_grant(grant);
    revert.set_snapshot_epoch(epoch);
    revert.set_revert_id(volume.revert_intent().revert_id());
  }
}

// Such a member keeps its entries until a primary reaches it, which may need a leading manager.
void record_superseded_logs(proto::VolumeRecord& volume, const VolumeEvidence& evidence) {
  volume.clear_superseded_log_hashes();
  for (const proto::ReplicaInventory* replica : evidence.replicas) {
    const proto::ReplicaInventory& newest =
        *evidence.groups.at(replica->label().group_index()).newest;
    if (replica->last_term() < newest.last_term() &&
        (replica->grant() > newest.grant() ||
         !std::ranges::equal(replica->live_epochs(), newest.live_epochs()))) {
      volume.add_superseded_log_hashes(
          hash_member_log(replica->member_id(), replica->grant(), replica->live_epochs_size()));
    }
  }
}

void merge_limits(proto::VolumeRecord& volume, const VolumeEvidence& evidence) {
  for (const auto& [gateway, assignment] : evidence.assignments) {
    if (has_later_limits(*assignment, volume)) {
      volume.clear_are_limits_newest();
      *volume.mutable_limits() = assignment->limits();
      volume.clear_limit_stamp();
      volume.mutable_limit_stamp()->set_id(assignment->limit_stamp_id());
    }
  }
}

// The stamps of two catalogs have no order. So the groups replace labels that a request has set
// only if no request can have followed the restore. A gateway can be outdated, and never does.
void recover_labels(proto::VolumeRecord& volume, const VolumeEvidence& evidence,
                    bool is_record_from_backup) {
  if (const proto::VolumeDescription& description = evidence.description;
      (description.label_stamp_id() > volume.label_stamp().id() && is_record_from_backup) ||
      (volume.labels().empty() && volume.label_stamp().id() == 0)) {
    *volume.mutable_labels() = description.labels();
    if (description.label_stamp_id() != 0) {
      volume.clear_label_stamp();
      volume.mutable_label_stamp()->set_id(description.label_stamp_id());
    }
  }
  for (const auto& [gateway, assignment] : evidence.assignments) {
    if (volume.labels().empty() && volume.label_stamp().id() == 0) {
      *volume.mutable_labels() = assignment->labels();
    }
  }
}

void merge_attachment(VolumeRecords& records, const VolumeEvidence& evidence, bool was_incomplete,
                      FormatVersion cluster_version) {
  proto::VolumeRecord& volume = records.volume;
  uint64_t fenced_grant = 0;
  for (const auto& [index, group] : evidence.groups) {
    fenced_grant = std::max(fenced_grant, group.newest->grant());
  }
  uint64_t highest_grant = fenced_grant;
  const std::pair<const std::string, const proto::VolumeAssignment*>* owner = nullptr;
  const std::pair<const std::string, const proto::VolumeAssignment*>* standby = nullptr;
  for (const auto& entry : evidence.assignments) {
    const uint64_t grant = entry.second->grant();
    highest_grant = std::max(highest_grant, grant);
    auto*& role = entry.second->is_standby() && grant > fenced_grant ? standby : owner;
    if (grant >= std::max<uint64_t>(1, fenced_grant) &&
        (role == nullptr || grant > role->second->grant())) {
      role = &entry;
    }
  }
  if (has_revert_ended(evidence, volume.grant())) {
    volume.clear_revert();
  }
  // An incomplete merge may have detached the volume without raising its grant.
  const bool lacks_margin = was_incomplete && volume.gateway().empty() && highest_grant != 0 &&
                            highest_grant == volume.grant();
  if (!lacks_margin &&
      highest_grant <= volume.grant() + (volume.standby_gateway().empty() ? 0 : 1)) {
    return;
  }
  if (highest_grant > volume.grant()) {
    merge_latest_revert(volume, evidence, highest_grant, cluster_version);
    // A lost grant may be that of a promotion or a revert, of which a later one leaves no evidence.
    if (!volume.has_standby_import()) {
      volume.set_takeover_epoch(volume.snapshot_epoch());
    }
  }
  end_operations(volume);
  if (owner == nullptr) {
    // A revert continues under its own grant, so it cannot undo a later writer's data. Without a
    // quorum, a higher grant could abandon a revert that only the silent members know.
    const proto::SnapshotRecord* revert = find_unfinished_revert(records, evidence, highest_grant);
    const bool keeps_grant = revert != nullptr || volume.has_incomplete_merge() ||
                             find_revert_intent(evidence, highest_grant, cluster_version).phase() ==
                                 proto::RevertIntent::PREPARED;
    volume.set_grant(highest_grant + (keeps_grant ? 0 : kLostGrantReach));
    volume.set_is_fence_pending(true);
    if (revert != nullptr) {
      volume.mutable_revert()->set_volume_id(volume.id());
      volume.mutable_revert()->set_name(revert->name());
    }
    return;
  }
  const auto& [gateway, assignment] = *owner;
  volume.set_gateway(gateway);
  volume.set_grant(assignment->grant());
  volume.set_first_grant(assignment->first_grant());
  volume.set_handover_grant(assignment->is_standby() ? assignment->grant()
                                                     : assignment->handover_grant());
  volume.set_consistency_group_id(assignment->consistency_group_id());
  *volume.mutable_limits() = assignment->limits();
  if (standby != nullptr && standby->second->grant() == highest_grant &&
      highest_grant == volume.grant() + 1) {
    volume.set_standby_gateway(standby->first);
  } else if (highest_grant > volume.grant()) {
    volume.set_grant(highest_grant + 1);
    volume.set_is_renewal_pending(true);
  }
  // A later grant may be that of an abort.
  volume.set_grant_without_handover(volume.grant() == volume.handover_grant() ? 0 : volume.grant());
}

// Only a gateway that already uses the selected groups may continue. Any other would be assigned
// groups that may be outdated.
void detach_from_competing_group(proto::VolumeRecord& volume, const VolumeEvidence& evidence) {
  const auto owner = evidence.assignments.find(volume.gateway());
  if (!evidence.competing_node_ids.empty() && !volume.gateway().empty() &&
      (owner == evidence.assignments.end() || !evidence.has_selected_groups(*owner->second))) {
    end_operations(volume);
    volume.set_is_fence_pending(true);
  }
}

}  // namespace

bool merge_volume(VolumeRecords& records, const VolumeEvidence& evidence, int64_t unix_seconds,
                  FormatVersion cluster_version, bool is_from_backup) {
  proto::VolumeRecord& volume = records.volume;
  if (volume.name().empty()) {
    evidence.recover_layout(volume);
  }
  const size_t recorded_group_count = records.get_ready_group_count();
  if (have_pending_groups_served(records, evidence)) {
    presume_groups_ready(records);
  }
  const uint64_t size_bytes = find_size(records, evidence);
  if (size_bytes == 0) {
    return !volume.name().empty();
  }
  const bool was_incomplete = volume.has_incomplete_merge();
  const bool was_never_attached = records.was_never_attached();
  const uint64_t recorded_epoch =
      was_incomplete ? volume.incomplete_merge().snapshot_epoch() : volume.snapshot_epoch();
  if (!volume.is_ready() || size_bytes > volume.size_bytes()) {
    volume.set_is_ready(true);
    volume.set_size_bytes(size_bytes);
    volume.clear_target_size_bytes();
    records.groups.resize(get_layout(records.volume).get_group_count(size_bytes));
  }
  size_t quorum_count = 0;
  bool lacks_groups = evidence.get_exported_size() > size_bytes;
  for (const auto& [index, placement] : evidence.placements) {
    if (index < get_layout(records.volume).get_group_count(size_bytes) &&
        !evidence.groups.contains(index)) {
      adopt_placement(records.groups[index], *placement);
    }
  }
  for (const auto& [index, group] : evidence.groups) {
    lacks_groups |= group.newest->volume_size_bytes() > size_bytes;
    if (index < get_layout(records.volume).get_group_count(size_bytes)) {
      merge_group(records.groups[index], group);
      quorum_count += has_quorum(records.groups[index], group) ? 1 : 0;
    }
  }
  volume.clear_incomplete_merge();
  if (lacks_groups || quorum_count < get_layout(records.volume).get_group_count(size_bytes) ||
      !evidence.competing_node_ids.empty()) {
    proto::VolumeRecord::IncompleteMerge& merge = *volume.mutable_incomplete_merge();
    merge.set_snapshot_epoch(recorded_epoch);
    merge.set_lacks_groups(lacks_groups);
    merge.set_was_never_attached(was_never_attached);
    merge.mutable_competing_node_ids()->Add(evidence.competing_node_ids.begin(),
                                            evidence.competing_node_ids.end());
  }
  merge_snapshots(records, evidence, recorded_epoch, unix_seconds);
  merge_import(records, evidence, was_incomplete, cluster_version);
  merge_attachment(records, evidence, was_incomplete, cluster_version);
  detach_from_competing_group(volume, evidence);
  // A revert can overlap a resize, and does not end until each ready group has its fence.
  if (volume.has_revert() && records.get_ready_group_count() > recorded_group_count) {
    volume.set_is_fence_pending(true);
  }
  merge_limits(volume, evidence);
  recover_labels(volume, evidence, is_from_backup || was_incomplete);
  record_superseded_logs(volume, evidence);
  return true;
}

void complete_joint_reverts(std::map<uint64_t, VolumeRecords>& volumes,
                            FormatVersion cluster_version) {
  std::map<uint64_t, uint64_t> epochs;  // By revert id.
  for (const auto& [id, records] : volumes) {
    const proto::VolumeRecord::JointRevert& revert = records.volume.merged_joint_revert();
    epochs[get_revert_id(revert)] = revert.snapshot_epoch();
  }
  for (auto& [id, records] : volumes) {
    proto::VolumeRecord& volume = records.volume;
    const proto::RevertIntent intent = get_revert_intent(volume, cluster_version);
    const auto started = epochs.find(intent.revert_id());
    if (intent.phase() != proto::RevertIntent::PREPARED || started == epochs.end()) {
      continue;
    }
    // A packed intent names no snapshot, and all volumes of its revert have the same epoch.
    const uint64_t epoch = intent.snapshot_epoch() != 0 ? intent.snapshot_epoch() : started->second;
    if (records.snapshots.contains(epoch)) {
      set_revert_started(volume);
      volume.set_is_fence_pending(true);
      volume.mutable_revert()->set_volume_id(id);
      volume.mutable_revert()->set_name(records.snapshots.at(epoch).name());
      record_merged_revert(volume, epoch, cluster_version);
    }
  }
}

void presume_groups_ready(VolumeRecords& records) {
  for (proto::GroupRecord& group :
       std::views::drop(records.groups, records.get_ready_group_count())) {
    group.clear_generation();
    // A missing member is then lost. It would otherwise be created empty, and look like a copy.
    for (proto::MemberRecord& voter : *group.mutable_voters()) {
      voter.clear_start_count();
    }
  }
  proto::VolumeRecord& volume = records.volume;
  volume.set_is_ready(true);
  volume.set_size_bytes(std::max(volume.size_bytes(), volume.target_size_bytes()));
  volume.clear_target_size_bytes();
}

}  // namespace steadydisk
