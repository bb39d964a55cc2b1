#pragma once

#include <set>
#include <string>

#include "manager/registry/node_id_reclaimer.h"

namespace steadydisk {

// Node ids are dense and are stored in the groups' memberships, so a restored catalog must not
// issue one again, and a store that had it first must get it back.
class NodeIdAllocator {
 public:
  NodeIdAllocator(ClusterState& state, NodeIdReclaimer& reclaimer)
      : state_(state), reclaimer_(reclaimer) {}

  // Returns the node for a store that the catalog does not list, or null if the store must wait.
  // A registered node whose id the store reclaims gets a new one, and `disconnect` is called first.
  NodeState* allocate_node(const proto::RegisterNode& request, Duration wait_time,
                           absl::FunctionRef<void(NodeState&)> disconnect);

 private:
  bool confirm_node_count(const std::string& name, Duration wait_time);

  ClusterState& state_;
  NodeIdReclaimer& reclaimer_;
  bool is_node_count_confirmed_ = false;
  std::set<std::string> waiting_names_;  // Of new stores.
};

}  // namespace steadydisk
