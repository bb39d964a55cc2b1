#pragma once

#include "control/control.pb.h"
#include "node/node_identity.h"

namespace steadydisk {

// What the store knows of the catalog, for a manager whose own is old.
proto::NodeInventory collect_inventory(BlockStore& store, const NodeIdentity& identity);

}  // namespace steadydisk
