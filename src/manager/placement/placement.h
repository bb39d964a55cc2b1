#pragma once

#include <deque>
#include <limits>
#include <vector>

#include "base/random.h"
#include "manager/placement/node_sets.h"
#include "manager/state/cluster_model.h"

namespace steadydisk {

struct PlacementRequest {
  std::vector<NodeId> peer_node_ids;  // Of the other voters, whose hosts are excluded.
  std::vector<NodeId> excluded_node_ids;
  uint64_t copy_bytes = 0;      // That a rebuild will copy to the new member.
  uint64_t metadata_bytes = 0;  // That the member of an existing group needs besides its versions.
  bool is_second_copy = false;  // The group has only one complete copy.
  bool may_use_margin = false;  // A third copy may take the node up to its write limit.
  bool replaces_rack = false;   // A third copy must leave the space that snapshots need.
};

// A node's full report is one control frame.
inline constexpr uint32_t kMaxCopiesPerNode = 131'072;

// The number of empty members that fit within that limit and the node's metadata and memory.
int64_t count_free_copies(const NodeState& node);

// The rebuild of a third copy ends this far below the node's write limit, and that of a second copy
// this far above it.
uint64_t get_rebuild_margin_bytes(const NodeState& node);

// Chooses the least loaded of a few random nodes, and for a rebuild the one with the least to
// receive. The cost does not grow with the cluster, and the
// randomness spreads one node's groups over all the others.
class Placement {
 public:
  Placement(const std::deque<NodeState>& nodes, Random& random) : nodes_(nodes), random_(random) {}

  // Returns zero if no node is eligible.
  NodeId choose_node(const PlacementRequest& request);
  // Returns the nodes of a new group, the preferred primary first. It fails only if fewer than
  // kReplicaCount hosts are eligible, whatever the random choices.
  Result<std::vector<NodeId>> choose_group_nodes(std::vector<NodeId> excluded_node_ids = {});
  // Succeeds only if the next `group_count` calls of choose_group_nodes() will.
  Result<> check_capacity(uint32_t group_count);
  // True if `node` works, has space, and shares no host with a peer.
  bool is_eligible(const NodeState& node, const PlacementRequest& request) const;
  bool shares_rack(const NodeState& node, const PlacementRequest& request) const;
  bool is_in_set(const NodeState& node, const PlacementRequest& request) const {
    return sets_.is_in_set(node.record.id(), request.peer_node_ids);
  }
  // Follows nodes that were removed or changed their host.
  void update_sets() { sets_.assign_nodes(nodes_); }

 private:
  struct Sample {
    std::vector<const NodeState*> candidates;
    int penalty = std::numeric_limits<int>::max();  // Of each candidate.
    bool has_skipped_nodes = false;                 // Of other sets.
  };

  const NodeState& get_node(NodeId id) const { return nodes_[id - 1]; }
  int get_penalty(const NodeState& node, const PlacementRequest& request) const;
  Sample sample_candidates(const PlacementRequest& request, bool may_leave_set);

  const std::deque<NodeState>& nodes_;
  Random& random_;
  NodeSets sets_;
  std::vector<NodeId> shuffled_node_ids_;
};

}  // namespace steadydisk
