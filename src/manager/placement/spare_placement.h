#pragma once

#include <absl/functional/function_ref.h>

#include <deque>

#include "manager/state/cluster_model.h"

namespace steadydisk {

// The cluster version from which groups have spares.
inline constexpr uint32_t kSpareVersion = 2;

// True if `node` is well, stays, and has space for another spare.
bool can_accept_spare(const NodeState& node);

bool shares_voter_host(const std::deque<NodeState>& nodes, const proto::GroupRecord& group,
                       const NodeState& node);

// Of a spare with the voters, best first. A spare secures no write together with a voter of its own
// rack, which costs nothing if that voter is slow.
enum class RackOverlap : uint8_t { kNone, kSlowVoter, kFastVoter };
RackOverlap get_rack_overlap(const std::deque<NodeState>& nodes, const proto::GroupRecord& group,
                             const NodeState& node);

// Returns a node on a fourth host, and in a fourth rack if there is one, or zero. The groups of one
// preferred primary use the same few nodes, which bounds its connections. The choice is not random.
NodeId choose_spare_node(const std::deque<NodeState>& nodes, const proto::GroupRecord& group,
                         absl::FunctionRef<bool(const NodeState&)> is_allowed);

}  // namespace steadydisk
