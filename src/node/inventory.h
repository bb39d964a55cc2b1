#pragma once

#include "control/control.pb.h"
#include "node/node_identity.h"

namespace steadydisk {

// Adds the fields of a full report that reveal an old catalog.
void add_catalog_versions(const StoredReplica& stored, proto::ReplicaReport& report);

// What the store knows of the catalog, for a manager whose own is old.
proto::NodeInventory collect_inventory(BlockStore& store, const NodeIdentity& identity,
                                       const proto::FromManager::InventoryRequest& request);

}  // namespace steadydisk
