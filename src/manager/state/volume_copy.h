#pragma once

#include "manager/state/group_health.h"

// What the leader derives about the two operations that copy a snapshot: clone and revert.
namespace steadydisk {

// The snapshot that a clone copies or a revert restores. The catalog keeps it while referenced.
const proto::SnapshotRecord& get_referenced_snapshot(const ClusterState& state,
                                                     const proto::SnapshotReference& reference);
// Fails while a clone or a revert needs the snapshot.
Result<> check_snapshot_is_unreferenced(const ClusterState& state,
                                        const proto::SnapshotRecord& snapshot);

// The groups of the origin that hold the snapshot, and so the number of the clone's groups that
// copy. Zero unless the volume's copy is unfinished.
uint32_t count_origin_groups(const ClusterState& state, const VolumeState& volume);
// Null unless the group has an origin to copy.
const GroupEntry* find_origin_group(const ClusterState& state, const GroupEntry& group);
// True if three complete voters hold all the base versions durably.
bool is_base_copied(const GroupHealth& health);

// The manager's fence with the volume's grant, which also starts a revert in the group.
Fence make_manager_fence(const ClusterState& state, const GroupEntry& group);
// The cursor of the volume's current revert, as far as a voter has applied it.
BlockNumber get_revert_cursor(const VolumeState& volume, const GroupHealth& health);

// Requires a volume with an origin or a revert.
proto::CopyProgress make_copy_progress(const ClusterState& state, const VolumeState& volume);

// These two allow for a revert by a manager of an earlier release, after a rollback.
bool is_revert_aborted(const proto::VolumeRecord& volume);

}  // namespace steadydisk
