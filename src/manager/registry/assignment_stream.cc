#include "manager/registry/assignment_stream.h"

#include <algorithm>
#include <utility>

#include "control/export_marks.h"
#include "manager/state/attachment_state.h"
#include "manager/state/volume_copy.h"
#include "manager/state/volume_description.h"

namespace steadydisk {
namespace {

constexpr int kMaxGroupsPerUpdate = 128;

void fill_placement(const GroupEntry& group, proto::GroupPlacement& placement) {
  placement.set_group_id(group.record.id());
  copy_voters(group.record, *placement.mutable_members());
}

void fill_volume_properties(const proto::VolumeRecord& record,
                            proto::VolumeAssignment& assignment) {
  assignment.set_volume_id(record.id());
  assignment.set_name(record.name());
  assignment.set_size_bytes(record.size_bytes());
  copy_layout(record, assignment);
  assignment.set_consistency_group_id(record.consistency_group_id());
  assignment.set_snapshot_epoch(record.snapshot_epoch());
  *assignment.mutable_limits() = record.limits();
  assignment.set_limit_stamp_id(record.limit_stamp().id());
  assignment.set_overriding_limit_stamp_id(record.overriding_limit_stamp_id());
}

// Omits the groups.
void fill_assignment(const ClusterState& state, const VolumeState& volume,
                     const std::string& gateway_name, proto::VolumeAssignment& assignment) {
  const proto::VolumeRecord& record = volume.record;
  const bool is_attached = record.gateway() == gateway_name;
  fill_volume_properties(record, assignment);
  *assignment.mutable_labels() = record.labels();
  // A volume that is leaving has a new id and still the former name.
  if (record.consistency_group_change() != proto::VolumeRecord::LEAVING) {
    assignment.set_consistency_group(record.consistency_group());
  }
  assignment.set_grant(is_attached ? record.grant() : 0);
  if (record.standby_gateway() == gateway_name) {
    assignment.set_is_standby(true);
    assignment.set_grant(get_standby_grant(volume));
  }
  assignment.set_is_migration_source(is_attached && !record.standby_gateway().empty());
  assignment.set_first_grant(record.first_grant());
  assignment.set_handover_grant(record.handover_grant());
  if (record.has_origin()) {
    assignment.set_origin_snapshot_epoch(get_referenced_snapshot(state, record.origin()).epoch());
  }
  for (const auto& [name, snapshot] : volume.snapshots) {
    const bool is_snapshot_attached = std::ranges::count(snapshot.gateways(), gateway_name) > 0;
    if (snapshot.is_ready() && (is_attached || is_snapshot_attached)) {
      *assignment.add_snapshots() = make_snapshot_export(snapshot);
      assignment.mutable_snapshots()->rbegin()->set_is_attached(is_snapshot_attached);
    }
  }
}

}  // namespace

void fill_volume_layout(const VolumeState& volume, proto::VolumeAssignment& assignment) {
  fill_volume_properties(volume.record, assignment);
  for (uint32_t index = 0;
       index < get_layout(volume.record).get_group_count(volume.record.size_bytes()); ++index) {
    fill_placement(volume.groups[index], *assignment.add_groups());
  }
}

AssignmentStream::AssignmentStream(const LeaderContext& context, GatewayState& gateway)
    : context_(context), gateway_(gateway) {
  start_revision(/*is_full=*/true);
}

void AssignmentStream::start_revision(bool is_full) {
  const absl::btree_set<VolumeId> dirty_ids = std::exchange(gateway_.dirty_volume_ids, {});
  auto changed_groups = std::exchange(gateway_.changed_groups, {});
  revision_.emplace().set_revision(++gateway_.sent_revision);
  revision_->set_is_full(is_full);
  revision_->set_name_check_id(sent_name_check_id_ = name_check_id_);
  if (std::exchange(gateway_.are_export_marks_dirty, false) || is_full) {
    *revision_->mutable_export_marks() = gateway_.export_marks;
  }
  for (const VolumeId id : is_full ? gateway_.volume_ids : dirty_ids) {
    if (gateway_.volume_ids.contains(id)) {
      add_volume(context_.state.get_volume(id), changed_groups[id]);
    } else {
      revision_->add_removed_volume_ids(id);
      sent_groups_.erase(id);
    }
  }
}

void AssignmentStream::add_volume(const VolumeState& volume, const ChangedGroups& changed) {
  const proto::VolumeRecord& record = volume.record;
  proto::VolumeAssignment& assignment = *revision_->add_volumes();
  fill_assignment(context_.state, volume, gateway_.name, assignment);
  if (record.is_renewal_pending() && record.gateway() == gateway_.name) {
    gateway_.renewal_revisions[record.id()] = gateway_.sent_revision;
  }
  const auto add_groups = [&](bool is_origin, VolumeId source_id, uint32_t count) {
    const SentGroups current{count, make_permission(assignment, is_origin)};
    const SentGroups previous =
        std::exchange(sent_groups_[record.id()][is_origin ? 1 : 0], current);
    const bool are_sent_groups_valid =
        context_.options.ticket_keys.empty() || previous.permission == current.permission;
    IntervalSet indexes = is_origin ? changed.origin_indexes : changed.indexes;
    indexes.insert({are_sent_groups_valid ? previous.count : 0, count});
    unsent_groups_.push_back({revision_->volumes_size() - 1, is_origin, source_id,
                              indexes.get_intersection({{0, count}})});
  };
  add_groups(/*is_origin=*/false, record.id(),
             get_layout(record).get_group_count(record.size_bytes()));
  if (record.has_origin()) {
    add_groups(/*is_origin=*/true, record.origin().volume_id(),
               count_origin_groups(context_.state, volume));
  }
}

void AssignmentStream::fill_next_update(proto::AssignmentUpdate& update) {
  if (!revision_) {
    start_revision(/*is_full=*/false);
  }
  while (!unsent_groups_.empty()) {
    UnsentGroups& unsent = unsent_groups_.front();
    // If the volume has been deleted, the next revision removes what refers to it.
    const VolumeState* source = context_.state.find_volume(unsent.source_id);
    if (source == nullptr || unsent.indexes.empty()) {
      unsent_groups_.pop_front();
    } else if (update.group_changes_size() == kMaxGroupsPerUpdate) {
      return;
    } else {
      const uint64_t index = unsent.indexes.get_intervals().front().begin;
      unsent.indexes.erase({index, index + 1});
      add_group(unsent, source->groups[index], update);
    }
  }
  // A ReleaseRequest may have overtaken the revision, which must not undo it. If its query has
  // ended, the volume is dirty, and the next revision has the outcome.
  for (proto::VolumeAssignment& assignment : *revision_->mutable_volumes()) {
    assignment.set_is_release_pending(gateway_.releases.contains(assignment.volume_id()) ||
                                      gateway_.dirty_volume_ids.contains(assignment.volume_id()));
  }
  update.MergeFrom(*std::exchange(revision_, std::nullopt));
}

void AssignmentStream::add_group(const UnsentGroups& unsent, const GroupEntry& group,
                                 proto::AssignmentUpdate& update) {
  const proto::VolumeAssignment& assignment = revision_->volumes(unsent.volume_index);
  AccessTicket permission =
      sent_groups_.at(assignment.volume_id())[unsent.is_origin ? 1 : 0].permission;
  permission.group_id = group.record.id();
  std::string ticket = sign_ticket(context_.options.ticket_keys, context_.state.get_cluster_id(),
                                   gateway_.name, std::move(permission));
  proto::GroupChange& change = *update.add_group_changes();
  change.set_volume_id(assignment.volume_id());
  change.set_is_origin(unsent.is_origin);
  change.set_index(group.index);
  fill_placement(group, *change.mutable_placement());
  change.set_access_ticket(std::move(ticket));
}

}  // namespace steadydisk
