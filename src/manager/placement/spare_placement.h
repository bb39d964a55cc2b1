#pragma once

#include <absl/functional/function_ref.h>

#include <deque>

#include "manager/state/cluster_model.h"

namespace steadydisk {

// The cluster version from which groups have spares.
inline constexpr uint32_t kSpareVersion = 2;

// True if `node` is well, stays, and has space for another spare.
bool can_accept_spare(const NodeState& node);

bool shares_voter_rack(const std::deque<NodeState>& nodes, const proto::GroupRecord& group,
                       const NodeState& node);

// True if `node` must not hold the group's spare: it is on a voter's host, or in a voter's rack
// although the voters are in three. A restarted voter waits while another voter and the spare are
// both silent, so no single failure that the group otherwise survives may stop those two.
bool shares_failure_domain(const std::deque<NodeState>& nodes, const proto::GroupRecord& group,
                           const NodeState& node);

// Returns a node outside the voters' failure domains, and in another rack if there is one, or zero.
// The groups of one preferred primary use the same few nodes, which bounds its connections. The
// choice is not random.
NodeId choose_spare_node(const std::deque<NodeState>& nodes, const proto::GroupRecord& group,
                         absl::FunctionRef<bool(const NodeState&)> is_allowed);

}  // namespace steadydisk
