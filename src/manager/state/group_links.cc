#include "manager/state/group_links.h"

#include <algorithm>
#include <iterator>
#include <span>

#include "manager/state/names.h"

namespace steadydisk {
namespace {

bool is_reachable(const ProcessPresence& observer, const NodeState& node) {
  if (!observer.links) {
    return !node.is_down();
  }
  return !std::ranges::binary_search(
      node.is_down() ? observer.links->silent_node_ids() : observer.links->unreachable_node_ids(),
      node.record.id());
}

bool has_outdated_links(const NodeState& node) { return node.is_down() && !node.relay_time; }

// A node that runs without the manager has reported its members, if only to an earlier leader.
bool runs_without_manager(const NodeState& node) {
  return node.relay_time || node.is_reached_only_by_gateway;
}

// A peer that has just restarted lists `node` only as silent, which refutes nothing.
bool is_unreachable_from(const ClusterState& state, std::span<const NodeId> peer_ids,
                         const NodeState& node) {
  bool has_broken_link = false;
  for (const NodeId id : peer_ids) {
    const NodeState& peer = state.get_node(id);
    if (&peer == &node || !peer.is_up() || !peer.presence.links ||
        peer.fault == NodeFault::kCannotConnect) {
      continue;
    }
    if (!std::ranges::binary_search(peer.presence.links->silent_node_ids(), node.record.id())) {
      return false;
    }
    has_broken_link |= is_link_broken(peer, node);
  }
  return has_broken_link;
}

// A node's report omits the peers that it does not ping, so only the assigned observers, or
// else a gateway, can show that a node runs which the manager does not hear.
bool may_be_running(const ClusterState& state, const NodeState& node) {
  return !node.is_down() || runs_without_manager(node) ||
         std::ranges::any_of(node.observer_ids, [&](NodeId id) {
           const NodeState& observer = state.get_node(id);
           return observer.is_up() && !observer.is_late && is_reachable(observer.presence, node);
         });
}

bool are_connected(const NodeState& first, const NodeState& second) {
  // Nothing shows that link. If it is broken, the gateway reports the requests that stall.
  if (has_outdated_links(first) && has_outdated_links(second)) {
    return first.is_reached_only_by_gateway && second.is_reached_only_by_gateway;
  }
  return (has_outdated_links(first) || is_reachable(first.presence, second)) &&
         (has_outdated_links(second) || is_reachable(second.presence, first));
}

bool may_vote(const ClusterState& state, const GroupEntry& group,
              const proto::MemberRecord& voter) {
  const MemberCondition condition = assess_member(state, group, voter).condition;
  const NodeState& node = state.get_node(voter.node_id());
  if (node.is_faulty() && (node.fault == NodeFault::kUnreachable || voter.is_vacant())) {
    return false;
  }
  if (condition != MemberCondition::kDown) {
    return condition != MemberCondition::kLost && condition != MemberCondition::kUnverified;
  }
  const MemberReport* report = group.find_report(voter);
  return node.failure.empty() && may_be_running(state, node) &&
         (report != nullptr ? report->is_verified : runs_without_manager(node));
}

bool has_answered(const ProcessPresence& observer, NodeId node_id) {
  return observer.links && !std::ranges::binary_search(observer.links->silent_node_ids(), node_id);
}

// A serving group needs only its primary's connection to one backup, and the gateway's to both. The
// link faults of those nodes rest on other links, whose observers can all be across a partition.
bool has_connected_primary(const ClusterState& state, const GroupEntry& group) {
  const GatewayState* gateway = find_connected_gateway(state, *group.volume);
  const GroupHealth health = assess_group(state, group);
  if (gateway == nullptr || !health.has_primary()) {
    return false;
  }
  const auto is_usable = [&](const MemberHealth& voter) {
    return voter.may_acknowledge() && is_committed_voter(group, *voter.report) &&
           has_answered(gateway->presence, voter.report->member.node_id);
  };
  const MemberHealth& primary = health.voters[health.primary_index];
  const NodeState& primary_node = state.get_node(primary.report->member.node_id);
  return is_usable(primary) && std::ranges::any_of(health.voters, [&](const MemberHealth& backup) {
           return &backup != &primary && is_usable(backup) &&
                  has_answered(primary_node.presence, backup.report->member.node_id) &&
                  std::ranges::count(primary.report->lagging_member_ids,
                                     backup.report->member.id) == 0;
         });
}

}  // namespace

bool is_link_broken(const NodeState& source, const NodeState& target) {
  return source.is_up() && target.is_up() && !is_reachable(source.presence, target);
}

const GatewayState* find_connected_gateway(const ClusterState& state, const VolumeState& volume) {
  const auto entry = state.get_gateways().find(volume.record.gateway());
  return entry != state.get_gateways().end() && entry->second.is_up() ? &entry->second : nullptr;
}

bool has_connected_quorum(const ClusterState& state, const GroupEntry& group,
                          const GatewayState* gateway, absl::FunctionRef<bool(int)> is_included) {
  absl::InlinedVector<const NodeState*, kReplicaCount> usable_nodes;
  for (int index = 0; index < group.record.voters_size(); ++index) {
    const proto::MemberRecord& voter = group.record.voters(index);
    const NodeState& node = state.get_node(voter.node_id());
    if (!is_included(index) || !may_vote(state, group, voter) ||
        (gateway != nullptr && !is_reachable(gateway->presence, node))) {
      continue;
    }
    if (std::ranges::any_of(usable_nodes,
                            [&](const NodeState* other) { return are_connected(node, *other); })) {
      return true;
    }
    usable_nodes.push_back(&node);
  }
  return false;
}

bool has_serving_links(const ClusterState& state, const GroupEntry& group,
                       const GatewayState* gateway) {
  return has_connected_quorum(state, group, gateway) || has_connected_primary(state, group);
}

bool has_reachable_complete_copy(const ClusterState& state, const GroupEntry& group) {
  const auto is_source = [&](const proto::MemberRecord& member) {
    const NodeState& node = state.get_node(member.node_id());
    const MemberReport* report = group.find_report(member);
    const auto reaches_node = [&](const proto::MemberRecord& voter) {
      const NodeState& observer = state.get_node(voter.node_id());
      return (observer.is_up() || observer.relay_time) && is_reachable(observer.presence, node);
    };
    return node.liveness == NodeState::Liveness::kUnknown ||
           (report == nullptr && runs_without_manager(node)) ||
           (report != nullptr && report->is_complete && node.failure.empty() &&
            node.fault != NodeFault::kDeviceReads && node.fault != NodeFault::kUnreachable &&
            may_be_running(state, node) &&
            (node.is_up() || runs_without_manager(node) ||
             std::ranges::any_of(group.record.voters(), reaches_node)));
  };
  return std::ranges::any_of(group.record.voters(), is_source) ||
         std::ranges::any_of(group.record.retired(), is_source);
}

std::string describe_broken_links(const ClusterState& state, const GroupEntry& group,
                                  const GatewayState* gateway) {
  std::vector<std::string> parts;
  const auto add_observer = [&](const std::string& name, const ProcessPresence& observer) {
    std::vector<std::string> names;
    for (const proto::MemberRecord& voter : group.record.voters()) {
      if (const NodeState& node = state.get_node(voter.node_id());
          !node.is_down() && !is_reachable(observer, node)) {
        names.push_back(node.record.name());
      }
    }
    if (!names.empty()) {
      parts.push_back(fmt::format("{} cannot reach {}", name, format_name_list(names)));
    }
  };
  if (gateway != nullptr) {
    add_observer("gateway " + gateway->name, gateway->presence);
  }
  for (const proto::MemberRecord& voter : group.record.voters()) {
    if (const NodeState& node = state.get_node(voter.node_id()); node.is_down()) {
      parts.push_back(fmt::format("node {} is down", node.record.name()));
    } else {
      if (node.fault == NodeFault::kUnreachable) {
        parts.push_back(fmt::format("node {} is unreachable", node.record.name()));
      }
      add_observer("node " + node.record.name(), node.presence);
    }
  }
  return fmt::format("group {} has no two connected copies: {}", group.record.id(),
                     fmt::join(parts, "; "));
}

std::optional<std::pair<NodeId, NodeId>> find_broken_voter_link(const ClusterState& state,
                                                                const GroupHealth& health) {
  for (const MemberHealth& source : health.voters) {
    for (const MemberHealth& target : health.voters) {
      if (source.is_voting() && target.is_voting() &&
          is_link_broken(state.get_node(source.report->member.node_id),
                         state.get_node(target.report->member.node_id))) {
        return std::pair(source.report->member.node_id, target.report->member.node_id);
      }
    }
  }
  return std::nullopt;
}

int count_reachable_copies(const ClusterState& state, const proto::GroupRecord& group,
                           const GroupHealth& health) {
  absl::InlinedVector<NodeId, kReplicaCount> voter_node_ids;
  std::ranges::transform(group.voters(), std::back_inserter(voter_node_ids),
                         &proto::MemberRecord::node_id);
  return static_cast<int>(std::ranges::count_if(health.voters, [&](const MemberHealth& voter) {
    if (!voter.has_all_data()) {
      return false;
    }
    const NodeState& node = state.get_node(voter.report->member.node_id);
    return !is_unreachable_from(state, voter_node_ids, node) &&
           !is_unreachable_from(state, node.observer_ids, node);
  }));
}

bool has_broken_link(const ClusterState& state, const ProcessPresence& presence) {
  return presence.links &&
         std::ranges::any_of(presence.links->unreachable_node_ids(), [&](NodeId id) {
           return id > 0 && id <= state.get_nodes().size() && !state.get_node(id).is_down();
         });
}

}  // namespace steadydisk
