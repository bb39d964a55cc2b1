#pragma once

#include <string>
#include <vector>

#include "group/types.h"

namespace steadydisk {

// What a daemon shares with its clones, and what tells them apart.
struct DaemonIdentity {
  static std::string make_gateway_key(const std::string& name) { return "gateway/" + name; }
  static std::string make_node_key(uint64_t store_id) {
    return "store/" + std::to_string(store_id);
  }

  // The nodes that relay queries for `key`. Rendezvous hashing spreads the daemons over the nodes,
  // and a clone with an old list of nodes still selects most of the same ones.
  std::vector<std::string> select_relays(std::vector<std::string> node_addresses) const;

  ClusterId cluster_id = 0;
  std::string key;
  std::string location;  // The host and process, for an operator.
};

}  // namespace steadydisk
