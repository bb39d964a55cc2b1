#pragma once

#include "manager/state/cluster_state.h"

namespace steadydisk {

// For a volume with a prepared grant. True if the catalog lists every volume that can share that
// grant, and their copies have reported that none has started the revert.
bool are_revert_peers_confirmed(const ClusterState& state, const VolumeState& volume);

}  // namespace steadydisk
