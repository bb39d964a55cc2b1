#pragma once

#include "catalog/catalog_loader.h"
#include "restore/inventory.h"

namespace steadydisk {

// Adds the nodes and gateways that have joined since the backup, and lists the silent nodes. The
// nodes are then ordered by id.
void merge_processes(CatalogContents& catalog, const ClusterInventory& inventory);

// Records what each node and gateway holds beyond the merged `catalog`, so that its next report of
// the same starts no further merge.
void record_unknown_objects(CatalogContents& catalog, const ClusterInventory& inventory);

// If every node has answered and holds nothing unknown, makes the ids of the adopted volumes and
// members count as issued. Their copies are then deleted like any others, however many there are.
// Call it after record_unknown_objects().
void adopt_reported_ids(CatalogContents& catalog, const ClusterInventory& inventory);

}  // namespace steadydisk
