#include "manager/state/rollback_evidence.h"

#include <absl/container/flat_hash_set.h>

#include <set>
#include <utility>

#include "catalog/catalog_mark.h"
#include "catalog/limit_order.h"
#include "catalog/revert_intent.h"
#include "control/shard_registration.h"
#include "group/layout.h"
#include "manager/state/attachment_state.h"
#include "manager/state/names.h"

namespace steadydisk {
namespace {

// A store that has lost its node id to another is no evidence, since no merge resolves that.
bool is_unknown_node(const ClusterState& state, const proto::RegisterNode& request) {
  return request.cluster_id() == state.get_cluster_id() && request.node_id() != 0 &&
         (std::max(request.node_id(), request.highest_node_id()) > state.get_nodes().size() ||
          state.get_node(request.node_id()).record.store_id() == 0);
}

// A snapshot, even an unfinished one, leaves the catalog before it leaves any group.
bool lacks_snapshot(const GroupEntry& group, const proto::ReplicaReport& report) {
  if (report.live_snapshot_count() >= group.volume->snapshots.size()) {
    return false;
  }
  const auto expected_count =
      std::ranges::count_if(group.volume->snapshots, [&](const auto& entry) {
        const proto::SnapshotRecord& snapshot = entry.second;
        return snapshot.epoch() <= report.snapshot_epoch() &&
               group.index <
                   get_layout(group.volume->record).get_group_count(snapshot.size_bytes());
      });
  return std::cmp_less(report.live_snapshot_count(), expected_count);
}

// Two catalogs have each given one generation its voters.
bool is_unlisted_voter(const GroupEntry& group, const proto::ReplicaReport& report) {
  return report.is_committed_voter() &&
         (report.membership_version() + 1) / 2 == group.record.generation() &&
         std::ranges::count(group.record.voters(), report.member_id(), &proto::MemberRecord::id) ==
             0;
}

// A merge must remove each of these conditions, or it would be repeated without end.
bool is_newer_replica(const ClusterState& state, const proto::ReplicaReport& report,
                      bool is_full_report) {
  const GroupEntry* group = state.find_group(report.group_id());
  if (group == nullptr) {
    return false;
  }
  const proto::VolumeRecord& volume = group->volume->record;
  const bool is_superseded =
      is_full_report && std::ranges::count(volume.superseded_log_hashes(),
                                           hash_member_log(report.member_id(), report.grant(),
                                                           report.live_snapshot_count())) > 0;
  if (report.membership_version() > Membership::get_final_version(group->record.generation()) ||
      (report.grant() > get_highest_grant(*group->volume) && !is_superseded) ||
      is_unlisted_voter(*group, report)) {
    return true;
  }
  return is_full_report &&
         (report.snapshot_epoch() > volume.snapshot_epoch() ||
          (lacks_snapshot(*group, report) && !is_superseded) ||
          get_mark_revision(report) > get_mark_revision(volume) ||
          // Only a ready group gets a snapshot update.
          (!group->is_ready() && report.volume_size_bytes() != 0) ||
          // The merge cannot always adopt a size that needs more groups, and their ids reveal it.
          (report.volume_size_bytes() > volume.size_bytes() &&
           get_layout(volume).get_group_count(report.volume_size_bytes()) ==
               get_layout(volume).get_group_count(volume.size_bytes())));
}

bool is_newer_assignment(const ClusterState& state, const VolumeState& volume,
                         const proto::RegisterGateway::AssignmentVersion& version) {
  return !volume.record.is_ready() || version.grant() > get_highest_grant(volume) ||
         version.snapshot_epoch() > volume.record.snapshot_epoch() ||
         (has_later_limits(version, volume.record) &&
          !state.was_id_issued(version.limit_stamp_id()));
}

std::optional<std::string> find_gateway_evidence(ClusterState& state,
                                                 const proto::RegisterGateway& request) {
  uint64_t digest = 0;
  for (const auto& version : request.assignments()) {
    const VolumeId id = version.volume_id();
    if (const VolumeState* volume = state.find_volume(id)) {
      if (is_newer_assignment(state, *volume, version)) {
        return fmt::format("volume_id={} has changed since", id);
      }
    } else if (!was_object_deleted(state.get_cluster_record(), id, id)) {
      digest += hash_id(id);
    }
  }
  const GatewayState* gateway = state.find_gateway(request.name());
  if (digest != 0 && (gateway == nullptr || gateway->unknown_volume_digest != digest)) {
    return fmt::format("gateway '{}' exports unknown volumes", request.name());
  }
  if (gateway != nullptr &&
      request.export_mark_sequence() > gateway->export_marks.published_sequence()) {
    return fmt::format("gateway '{}' has newer export marks", request.name());
  }
  return std::nullopt;
}

// The shards of a node count once, since they hold at most one of the copies of a write.
size_t count_silent_nodes(const ClusterState& state) {
  absl::flat_hash_set<std::pair<std::string_view, std::string_view>> names;  // With the host.
  for (const NodeState& node : state.get_nodes()) {
    if (!node.is_up() && !node.record.is_replaced()) {
      names.emplace(node.record.name(), node.record.host());
    }
  }
  return names.size();
}

bool has_reported_quorum(const GroupEntry& group) {
  return std::ranges::count_if(group.record.voters(), [&](const proto::MemberRecord& voter) {
           const MemberReport* report = group.find_report(voter);
           return report != nullptr && report->membership_version != 0;
         }) >= 2;
}

bool has_reported_quorum(const VolumeState& volume) {
  return std::ranges::all_of(volume.groups, [&](const GroupEntry& group) {
    return !group.is_ready() || group.is_settled || has_reported_quorum(group);
  });
}

bool is_export_open(const ClusterState& state, const VolumeState& volume) {
  const auto gateway = state.get_gateways().find(volume.record.gateway());
  return gateway != state.get_gateways().end() && gateway->second.is_up() &&
         std::ranges::count(gateway->second.heartbeat.fencing_volume_ids(), volume.record.id()) ==
             0;
}

// Fails if the last merge is incomplete, or nodes on `host_count` hosts are silent.
Result<> check_silent_hosts(const ClusterState& state, size_t host_count, std::string_view period,
                            absl::FunctionRef<bool(const NodeState&)> is_silent) {
  std::set<std::string_view> hosts;
  std::vector<std::string> names;
  for (const NodeState& node : state.get_nodes()) {
    if (is_silent(node) && !node.record.is_replaced()) {
      hosts.insert(node.record.host());
      names.push_back(node.record.name());
    }
  }
  return check_merge_is_complete(state).and_then([&]() -> Result<> {
    if (hosts.size() >= host_count) {
      return make_error(ErrorCode::kUnavailable,
                        "nodes {} have not reported {}, and may hold a volume that a catalog "
                        "restore has lost; start them, or use `node remove --force`",
                        format_name_list(names), period);
    }
    return {};
  });
}

}  // namespace

bool is_record_confirmed(const VolumeState& volume) {
  return !volume.record.has_incomplete_merge() && has_reported_quorum(volume);
}

void add_rollback_evidence(ClusterState& state, VolumeState& volume) {
  store_catalog_mark(volume.record, get_catalog_mark(volume.record), state.get_cluster_version());
  state.request_snapshot_update(volume);
}

bool commit_rollback_evidence(ClusterState& state, VolumeState& volume, uint64_t& revision) {
  if (revision == 0 && is_record_confirmed(volume)) {
    add_rollback_evidence(state, volume);
    revision = volume.snapshot_revision;
  }
  return revision != 0 && has_committed_revision(volume, revision);
}

bool has_committed_revision(const VolumeState& volume, uint64_t revision) {
  return std::ranges::any_of(volume.groups, [&](const GroupEntry& group) {
    return group.commits[GroupEntry::kSnapshots].committed >= revision;
  });
}

Result<> check_merge_is_complete(const ClusterState& state) {
  std::vector<std::string> names;
  for (const NodeId id : state.get_cluster_record().silent_node_ids()) {
    if (!state.get_node(id).record.is_replaced()) {
      names.push_back(state.get_node(id).record.name());
    }
  }
  if (names.size() >= 2) {
    return make_error(ErrorCode::kUnavailable,
                      "nodes {} have not reported since a catalog restore, and may hold volumes "
                      "that the catalog lacks; start them, or use `node remove --force`",
                      format_name_list(names));
  }
  return {};
}

Result<> check_no_clone_is_unlisted(const ClusterState& state) {
  return check_silent_hosts(
      state, kReplicaCount, "since the managers' upgrade", [&](const NodeState& node) {
        return node.record.order_epoch() != state.get_writer().get_order_epoch();
      });
}

// A volume accepts writes only on two hosts, and the report of either would have caused a merge.
Result<> check_no_volume_is_unlisted(const ClusterState& state) {
  return check_silent_hosts(state, 2, "to the leading manager",
                            [](const NodeState& node) { return node.presence.session_id == 0; });
}

bool is_revert_in_doubt(const ClusterState& state, const VolumeState& volume) {
  return is_revert_prepared(volume.record, state.get_cluster_version()) &&
         count_silent_nodes(state) >= 2;
}

bool is_quorum_lost(const ClusterState& state, const VolumeState& volume) {
  const size_t silent_count = count_silent_nodes(state);
  return std::ranges::any_of(volume.groups, [&](const GroupEntry& group) {
    return group.is_ready() && group.reports.size() + silent_count < 2;
  });
}

bool is_volume_missing(const ClusterState& state, const VolumeState& volume) {
  // A store that has been given another node id holds its members under that one.
  const auto is_missing = [&](const proto::MemberRecord& voter) {
    const NodeState& holder = state.get_node(voter.node_id());
    return holder.is_up() && holder.record.rollback_start_count() <= voter.start_count() &&
           std::ranges::none_of(state.get_nodes(), [&](const NodeState& node) {
             return node.replicas.contains(voter.id());
           });
  };
  const bool is_restored = volume.record.has_incomplete_merge();
  const auto is_group_missing = [&](const GroupEntry& group) {
    if (!group.is_inherited || group.reports.size() >= 2) {
      return false;
    }
    const size_t possible_copy_count = group.reports.size() + count_silent_nodes(state);
    // Two rolled-back disks beside a voter with the data would otherwise look like a deletion.
    const int required_count = is_restored || possible_copy_count == 0 ? 2 : 3;
    return possible_copy_count < 2 &&
           std::ranges::count_if(group.record.voters(), is_missing) >= required_count;
  };
  return volume.record.is_ready() && (is_restored || !is_export_open(state, volume)) &&
         std::ranges::all_of(volume.groups, [&](const GroupEntry& group) {
           return !group.is_ready() || is_group_missing(group);
         });
}

bool is_group_unused(const ClusterState& state, const GroupEntry& group) {
  if (group.is_ready() || !group.is_inherited) {
    return !group.is_ready();
  }
  // Wherever the group has moved, two nodes hold each write.
  return (has_reported_quorum(group) || count_silent_nodes(state) < 2) &&
         std::ranges::all_of(group.reports,
                             [](const MemberReport& report) { return report.used_bytes == 0; });
}

std::optional<std::string> find_mergeable_volume(const ClusterState& state, NodeId node_id,
                                                 const proto::NodeHeartbeat& heartbeat) {
  if (const NodeState& node = state.get_node(node_id); heartbeat.is_full_report()) {
    uint64_t digest = 0;
    for (const MemberId member_id : node.unknown_member_ids) {
      digest += hash_id(member_id);
    }
    if (digest != 0 && digest != node.record.unknown_member_digest()) {
      return fmt::format("node '{}' holds unknown replicas", node.record.name());
    }
  }
  for (const proto::ReplicaReport& report : heartbeat.replicas()) {
    const GroupEntry* group = state.find_group(report.group_id());
    if (group != nullptr && group->volume->record.has_incomplete_merge() &&
        !group->volume->record.incomplete_merge().may_have_replaced_groups() &&
        !group->volume->record.incomplete_merge().lacks_groups() &&
        group->volume->record.incomplete_merge().competing_node_ids().empty() &&
        has_reported_quorum(*group->volume)) {
      return fmt::format("the copies of volume '{}' have returned", group->volume->record.name());
    }
  }
  return std::nullopt;
}

std::optional<std::string> find_rollback_evidence(ClusterState& state,
                                                  const proto::ToManager& message) {
  for (const proto::RegisterNode* shard : list_shard_registrations(message.register_node())) {
    if (is_unknown_node(state, *shard)) {
      return fmt::format("node '{}' or one of its peers has joined since", shard->name());
    }
  }
  const proto::NodeHeartbeat& heartbeat = message.node_heartbeat();
  for (const proto::ReplicaReport& report : heartbeat.replicas()) {
    if (is_newer_replica(state, report, heartbeat.is_full_report())) {
      return fmt::format("group_id={} has changed since", report.group_id());
    }
  }
  if (message.register_gateway().cluster_id() == state.get_cluster_id()) {
    return find_gateway_evidence(state, message.register_gateway());
  }
  return std::nullopt;
}

}  // namespace steadydisk
