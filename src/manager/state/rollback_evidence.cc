#include "manager/state/rollback_evidence.h"

#include <functional>
#include <utility>

#include "group/layout.h"
#include "manager/state/attachment_state.h"

namespace steadydisk {
namespace {

uint64_t get_highest_grant(const VolumeState& volume) {
  return is_migrating(volume) ? get_standby_grant(volume) : volume.record.grant();
}

bool is_unknown_node(const ClusterState& state, const proto::RegisterNode& request) {
  return request.cluster_id() == state.get_cluster_id() && request.node_id() != 0 &&
         (request.node_id() > state.get_nodes().size() ||
          state.get_node(request.node_id()).record.store_id() == 0);
}

// A snapshot leaves the catalog before it leaves any group.
bool lacks_snapshot(const GroupEntry& group, const proto::ReplicaReport& report) {
  if (report.live_snapshot_count() >= group.volume->snapshots.size()) {
    return false;
  }
  const auto expected_count =
      std::ranges::count_if(group.volume->snapshots, [&](const auto& entry) {
        const proto::SnapshotRecord& snapshot = entry.second;
        return snapshot.is_ready() && snapshot.epoch() <= report.snapshot_epoch() &&
               group.index < get_group_count(snapshot.size_bytes());
      });
  return std::cmp_less(report.live_snapshot_count(), expected_count);
}

bool is_newer_replica(const ClusterState& state, const proto::ReplicaReport& report) {
  const GroupEntry* group = state.find_group(report.group_id());
  if (group == nullptr) {
    return false;
  }
  const proto::VolumeRecord& volume = group->volume->record;
  return report.membership_version() > Membership::get_final_version(group->record.generation()) ||
         report.snapshot_epoch() > volume.snapshot_epoch() ||
         report.grant() > get_highest_grant(*group->volume) || lacks_snapshot(*group, report) ||
         report.import_version() > volume.import_version() ||
         // The merge cannot always adopt a size that needs more groups, and their ids reveal it.
         (report.volume_size_bytes() > volume.size_bytes() &&
          get_group_count(report.volume_size_bytes()) == get_group_count(volume.size_bytes()));
}

bool is_newer_assignment(ClusterState& state,
                         const proto::RegisterGateway::AssignmentVersion& version) {
  const VolumeState* volume = state.find_volume(version.volume_id());
  return version.volume_id() >= state.get_next_id() ||
         (volume != nullptr && (version.grant() > get_highest_grant(*volume) ||
                                version.snapshot_epoch() > volume->record.snapshot_epoch()));
}

bool has_reported_quorum(const VolumeState& volume) {
  const auto has_reported = [](const GroupEntry& group, const proto::MemberRecord& voter) {
    const MemberReport* report = group.find_report(voter);
    return report != nullptr && report->membership_version != 0;
  };
  return std::ranges::all_of(volume.groups, [&](const GroupEntry& group) {
    return !group.is_ready() || group.is_settled ||
           std::ranges::count_if(group.record.voters(),
                                 std::bind_front(has_reported, std::cref(group))) >= 2;
  });
}

}  // namespace

bool is_record_confirmed(const VolumeState& volume) {
  return !volume.record.has_incomplete_merge() && has_reported_quorum(volume);
}

std::optional<std::string> find_mergeable_volume(const ClusterState& state, NodeId node_id,
                                                 const proto::NodeHeartbeat& heartbeat) {
  const proto::ClusterRecord& cluster = state.get_cluster_record();
  if (cluster.unknown_ids().empty()) {
    return std::nullopt;
  }
  if (std::ranges::binary_search(cluster.silent_node_ids(), node_id) &&
      !state.get_node(node_id).unknown_member_ids.empty()) {
    return fmt::format("node '{}' missed the last merge, and holds unknown replicas",
                       state.get_node(node_id).record.name());
  }
  for (const proto::ReplicaReport& report : heartbeat.replicas()) {
    const GroupEntry* group = state.find_group(report.group_id());
    if (group != nullptr && group->volume->record.has_incomplete_merge() &&
        !group->volume->record.incomplete_merge().lacks_groups() &&
        has_reported_quorum(*group->volume)) {
      return fmt::format("the copies of volume '{}' have returned", group->volume->record.name());
    }
  }
  return std::nullopt;
}

std::optional<std::string> find_rollback_evidence(ClusterState& state,
                                                  const proto::ToManager& message) {
  if (is_unknown_node(state, message.register_node())) {
    return fmt::format("node '{}' has joined since", message.register_node().name());
  }
  for (const proto::ReplicaReport& report : message.node_heartbeat().replicas()) {
    if (report.member_id() >= state.get_next_id() ||
        (message.node_heartbeat().is_full_report() && is_newer_replica(state, report))) {
      return fmt::format("group_id={} has changed since", report.group_id());
    }
  }
  if (message.register_gateway().cluster_id() == state.get_cluster_id()) {
    for (const auto& version : message.register_gateway().assignments()) {
      if (is_newer_assignment(state, version)) {
        return fmt::format("volume_id={} has changed since", version.volume_id());
      }
    }
  }
  return std::nullopt;
}

}  // namespace steadydisk
