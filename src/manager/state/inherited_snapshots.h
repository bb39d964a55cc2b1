#pragma once

#include "manager/state/cluster_state.h"

namespace steadydisk {

// Decides the snapshots that a former leader left pending in the volume's consistency group, once
// the groups have reported and committed. One that every group had already cut becomes ready,
// because the catalog may be a backup from just before it was acknowledged. Any other is abandoned.
void settle_inherited_snapshots(ClusterState& state, VolumeState& volume);

}  // namespace steadydisk
