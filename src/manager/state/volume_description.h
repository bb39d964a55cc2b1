#pragma once

#include <optional>

#include "group/log_entry.h"
#include "manager/state/cluster_state.h"

// An orchestrator keeps the names and ids of its volumes and snapshots, so a catalog restore must
// recover them. The first group of each volume with labels stores them in its SnapshotUpdates.
namespace steadydisk {

bool needs_description(const ClusterState& state, const proto::VolumeRecord& record);
std::optional<VolumeDescription> make_description(const ClusterState& state,
                                                  const GroupEntry& group);
// True if the ready `volume` has stored the description of its snapshot_revision `revision`.
bool has_stored_description(const VolumeState& volume, uint64_t revision);

proto::SnapshotExport make_snapshot_export(const proto::SnapshotRecord& snapshot);

}  // namespace steadydisk
