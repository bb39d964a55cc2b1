#pragma once

#include <span>

#include "catalog/catalog_loader.h"
#include "restore/volume_evidence.h"

// Catalogs that were restored from a backup of an unfinished volume can each have placed a group at
// one index. See journal/bug-restore-selects-stale-group.md.
namespace steadydisk {

// Selects one group for each index, and moves the replicas of the others to
// `evidence.unselected_replicas`. The recorded group yields only if it is known to be unused. Sets
// `evidence.competing_node_ids` if another group may have newer data than the selected one.
// `catalog` must list the silent nodes.
void select_groups(const CatalogContents& catalog, const VolumeRecords& records,
                   VolumeEvidence& evidence);

// Makes the ids of the members that a merge has replaced unknown, so that their copies are kept.
// The reported members that never served, and precede a group that has, become garbage instead.
// `old_groups` are the volume's ready groups before the merge, and `groups` those after it.
void classify_unselected_members(proto::ClusterRecord& cluster,
                                 std::span<const proto::GroupRecord> old_groups,
                                 std::span<const proto::GroupRecord> groups,
                                 const VolumeEvidence& evidence);

}  // namespace steadydisk
