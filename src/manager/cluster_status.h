#pragma once

#include "manager/cluster_state.h"

namespace steadydisk {

// Assesses only the unsettled groups: every event that can harm a group marks it first.
proto::ClusterStatus make_cluster_status(const ClusterState& state, bool is_mass_failure);

}  // namespace steadydisk
