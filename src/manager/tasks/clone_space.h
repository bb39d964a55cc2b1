#pragma once

#include "manager/state/cluster_state.h"

namespace steadydisk {

// Fails with kNoSpace, and names the bytes, unless `clone_count` more clones of `origin` and all
// unfinished clones can be copied, and the largest host can then still be rebuilt.
Result<> check_clone_space(const ClusterState& state, const proto::SnapshotReference& origin,
                           size_t clone_count);

// The volume data, counted once, that still fits under the rule of check_clone_space().
uint64_t estimate_available_bytes(const ClusterState& state);

}  // namespace steadydisk
