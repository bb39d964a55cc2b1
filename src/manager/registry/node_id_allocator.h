#pragma once

#include <set>
#include <string>

#include "manager/registry/node_id_reclaimer.h"
#include "manager/registry/registration.h"

namespace steadydisk {

// Node ids are dense and are stored in the groups' memberships, so a restored catalog must not
// issue one again, and a store that had it first must get it back.
class NodeIdAllocator {
 public:
  NodeIdAllocator(ClusterState& state, NodeIdReclaimer& reclaimer)
      : state_(state), reclaimer_(reclaimer) {}

  // Gives a NodeState to each of `shards` that the catalog does not list, or to none, and returns
  // false, if one of them must wait. A registered node whose id a store reclaims gets a new one,
  // and `disconnect` is called first.
  bool allocate_nodes(const ShardRegistrations& shards, Duration wait_time,
                      absl::FunctionRef<void(NodeState&)> disconnect);

 private:
  void move_holder(NodeState& node, const ShardRegistrations& claimant);
  bool confirm_node_count(const std::string& name, Duration wait_time);

  ClusterState& state_;
  NodeIdReclaimer& reclaimer_;
  bool is_node_count_confirmed_ = false;
  std::set<std::string> waiting_names_;  // Of new stores.
};

}  // namespace steadydisk
