#pragma once

#include <optional>
#include <string>
#include <vector>

#include "manager/state/group_health.h"

namespace steadydisk {

// Names the command that ends every wait of the copied stores of `node_names`, and its condition.
std::string describe_move_confirmation(const std::vector<std::string>& node_names);

// Names the group's copied stores, the nodes that they wait for, and the remedies. None if no
// copied store can be the reason for a stall of the group.
std::optional<std::string> describe_waiting_copy(const ClusterState& state, const GroupEntry& group,
                                                 const GroupHealth& health);

}  // namespace steadydisk
