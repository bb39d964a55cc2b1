#pragma once

#include <cstdint>
#include <map>
#include <span>

#include "manager/state/cluster_state.h"

// Nodes may not refuse a snapshot or its deletion, so the manager admits both. Each check fails
// with kNoSpace.
namespace steadydisk {

// For one more snapshot of each of these volumes.
Result<> check_snapshot_space(ClusterState& state, std::span<const VolumeId> volume_ids);

// For the snapshots that will end the running imports, on the nodes of `volume`. An
// import that filled a node would also stall the revert of a promotion. `import_bytes` has what
// each import has yet to write, which is assumed to be spread evenly over its volume's groups.
Result<> check_import_space(const ClusterState& state, const VolumeState& volume,
                            const std::map<VolumeId, uint64_t>& import_bytes);

// A deletion between two live epochs can add metadata. It is refused only if the nodes lack what
// check_snapshot_space() reserves, and never for a volume's oldest or newest snapshot.
Result<> check_deletion_space(const ClusterState& state, const VolumeState& volume,
                              const proto::SnapshotRecord& snapshot);

}  // namespace steadydisk
