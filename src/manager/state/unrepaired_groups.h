#pragma once

#include <string>

#include "manager/state/group_health.h"

namespace steadydisk {

// True if a voter holds a version that it has been unable to repair.
bool has_unrepaired_versions(const GroupHealth& health);
// True if another member may still hold such a version intact.
bool is_repair_pending(const GroupHealth& health);

// Names the blocks, and the nodes for which their repair waits. Empty if there are none.
std::string describe_unrepaired_versions(const ClusterState& state, const GroupEntry& group,
                                         const GroupHealth& health);

}  // namespace steadydisk
