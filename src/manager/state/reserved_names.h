#pragma once

#include <string>

#include "manager/state/cluster_state.h"

// A catalog backup from before a volume's deletion serves that volume under its name while two
// voters of each group remain. So the name is not used again until one group has fewer.
namespace steadydisk {

// False once the node has reported without `member`, or has been removed or replaced.
bool may_member_exist(const ClusterState& state, const proto::MemberRecord& member);

// Call it in the step that erases `volume`, and before that.
void reserve_volume_name(ClusterState& state, const VolumeState& volume);

// Fails, and names the nodes, while a deleted volume with `name` may have a quorum.
Result<> check_name_is_released(const ClusterState& state, const std::string& name);

// Erases a bounded number of the reservations that have ended.
void erase_released_names(ClusterState& state);

}  // namespace steadydisk
