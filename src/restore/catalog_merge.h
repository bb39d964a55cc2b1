#pragma once

#include "catalog/catalog_loader.h"
#include "restore/inventory.h"

namespace steadydisk {

// Returns `catalog`, which may be old, brought up to date with `inventory`. No generation, epoch or
// grant ends below a reported one, and every id that may have been issued since is marked unknown,
// so that its member is never deleted. It can be repeated after part of its result was written, if
// each volume record follows its stripes and snapshots, and the cluster record is the last.
CatalogContents merge_inventory(CatalogContents catalog, const ClusterInventory& inventory,
                                int64_t unix_seconds, uint64_t random_bits);

}  // namespace steadydisk
