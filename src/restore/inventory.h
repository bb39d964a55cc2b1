#pragma once

#include <map>
#include <string>

#include "control/control.pb.h"

namespace steadydisk {

// What the nodes and gateways that answered know of the catalog.
struct ClusterInventory {
  struct Node {
    proto::RegisterNode registration;
    proto::NodeInventory inventory;
  };

  std::map<uint64_t, Node> nodes;                           // By store id.
  std::map<std::string, proto::GatewayInventory> gateways;  // By name.
  // By store id. A node whose store has failed registers, but sends no inventory.
  std::map<uint64_t, proto::RegisterNode> registrations;
};

}  // namespace steadydisk
