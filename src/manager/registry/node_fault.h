#pragma once

#include <string>
#include <string_view>

#include "manager/server/leader_context.h"

// Finds the nodes that send heartbeats but cannot serve. See journal/copy-health.md.
namespace steadydisk {

// Call for each heartbeat of `node`. It is the only writer of NodeState::fault, and has the node's
// groups reconciled when that changes.
void update_node_fault(const LeaderContext& context, NodeState& node);

// The value of NodeInfo.fault.
std::string_view get_node_fault_name(const NodeState& node);
// `node` must have a fault.
std::string describe_node_fault(const NodeState& node);

}  // namespace steadydisk
