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

// True if some group has fewer than two members, even if each silent node has one. The record then
// cannot be confirmed, as for a volume that was deleted after the catalog's backup.
bool is_quorum_lost(const ClusterState& state, const VolumeState& volume);

// True if `group` is not ready, and cannot have become ready under a newer catalog that a restore
// has lost. Only then may the manager discard it unasked.
bool is_group_unused(const ClusterState& state, const GroupEntry& group);

}  // namespace steadydisk
