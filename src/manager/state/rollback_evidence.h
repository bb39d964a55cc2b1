#pragma once

#include <optional>
#include <string>

#include "manager/state/cluster_state.h"

namespace steadydisk {

// Describes something in `message` that only a newer catalog can have issued, if there is any. That
// happens after etcd has been restored from a backup.
std::optional<std::string> find_rollback_evidence(ClusterState& state,
                                                  const proto::ToManager& message);

// Names copies that no merge has seen, or a volume for which too few copies answered the last merge
// and whose copies have reported now. Call it after the heartbeat has been recorded.
std::optional<std::string> find_mergeable_volume(const ClusterState& state, NodeId node_id,
                                                 const proto::NodeHeartbeat& heartbeat);

// True once two voters of each group have reported to this leader without rollback evidence. Every
// committed entry is on one of them, so no epoch or grant above the record's has been committed.
bool is_record_confirmed(const VolumeState& volume);

// Has the volume's groups commit something by which a restored catalog notices that it is old.
void add_rollback_evidence(ClusterState& state, VolumeState& volume);
// The same for a task that polls. `revision` is zero at first. True once one group has the commit,
// which suffices because is_record_confirmed() waits for all.
bool commit_rollback_evidence(ClusterState& state, VolumeState& volume, uint64_t& revision);
// True if any group has committed this VolumeState::snapshot_revision.
bool has_committed_revision(const VolumeState& volume, uint64_t revision);

// Fails while two nodes that missed the last merge have yet to report. A volume that the catalog
// lacks may then depend on them, or be a clone of any snapshot.
Result<> check_merge_is_complete(const ClusterState& state);

// The same, and fails while three hosts have not reported since a release before 0.2.1 has led.
// Its clones leave no evidence, so a restore may have lost one without any merge.
Result<> check_no_clone_is_unlisted(const ClusterState& state);

// Fails while a gateway that has not registered could write to a volume that the catalog lacks.
Result<> check_no_volume_is_unlisted(const ClusterState& state);

// True if the volume is prepared for a joint revert, whose start in another volume a restore may
// have lost, and only silent nodes would report.
bool is_revert_in_doubt(const ClusterState& state, const VolumeState& volume);

// True if some group has fewer than two members, even if each silent node has one. The record then
// cannot be confirmed, as for a volume that was deleted after the catalog's backup.
bool is_quorum_lost(const ClusterState& state, const VolumeState& volume);

// True if the volume was most likely deleted after the catalog's backup: in each group, two voters'
// own stores lack it without a known rollback. A third voter that may have it, and a gateway that
// has it open, are tolerated only if a merge has shown that the catalog was restored.
bool is_volume_missing(const ClusterState& state, const VolumeState& volume);

// True if `group` is not ready, and cannot have become ready under a newer catalog that a restore
// has lost. Only then may the manager discard it unasked.
bool is_group_unused(const ClusterState& state, const GroupEntry& group);

}  // namespace steadydisk
