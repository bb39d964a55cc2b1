#pragma once

#include <optional>
#include <utility>

#include "manager/state/group_health.h"

// What the LinkReports of nodes and gateways say about a group. `gateway` may be null, and only the
// nodes' reports count then.
namespace steadydisk {

// True if both nodes are up, and `source` reports `target` as unreachable.
bool is_link_broken(const NodeState& source, const NodeState& target);

// Null unless the volume is attached to a gateway that is up.
const GatewayState* find_connected_gateway(const ClusterState& state, const VolumeState& volume);

// True if two usable voters reach each other, and `gateway` reaches both. A voter that the manager
// cannot hear is usable while the gateway and a voter report that it answers them. Only the voters
// whose index passes `is_included` count.
bool has_connected_quorum(
    const ClusterState& state, const GroupEntry& group, const GatewayState* gateway,
    absl::FunctionRef<bool(int)> is_included = [](int) { return true; });
// Also true if the primary reaches a current backup, and the volume's gateway reaches both. Such a
// group may not survive a takeover, so only `status` uses this.
bool has_serving_links(const ClusterState& state, const GroupEntry& group,
                       const GatewayState* gateway);

// True if a member without gaps is up, may be about to report, or answers a member that is up.
bool has_reachable_complete_copy(const ClusterState& state, const GroupEntry& group);

// Names the links that keep has_connected_quorum() false.
std::string describe_broken_links(const ClusterState& state, const GroupEntry& group,
                                  const GatewayState* gateway);

// The source and target of a link between the nodes of two members that vote. The failure of the
// third voter would stall the group.
std::optional<std::pair<NodeId, NodeId>> find_broken_voter_link(const ClusterState& state,
                                                                const GroupHealth& health);
// The voters that have all data, except those that all other running voters, or all their
// observers, fail to reach. That precedes NodeFault::kUnreachable, which waits for reports from
// after the node's last absence.
int count_reachable_copies(const ClusterState& state, const proto::GroupRecord& group,
                           const GroupHealth& health);

// True if `presence` cannot reach a node that the manager hears.
bool has_broken_link(const ClusterState& state, const ProcessPresence& presence);

}  // namespace steadydisk
