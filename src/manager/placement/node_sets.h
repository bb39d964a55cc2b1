#pragma once

#include <cstdint>
#include <deque>
#include <span>
#include <vector>

#include "manager/state/cluster_model.h"

namespace steadydisk {

// Divides the nodes of each host among sets that span all hosts. A group stays within one set, so
// more devices in each host do not give a node more peers. A group also keeps to one shard
// index, which does not narrow a device's rebuild. See journal/node-sets.md.
class NodeSets {
 public:
  // A device is rebuilt by its set, so a smaller cluster has fewer sets than a host has nodes.
  static constexpr size_t kMinSetSize = 120;

  void assign_nodes(const std::deque<NodeState>& states);
  // True if `node_id` is in the set of a group with voters on `peer_node_ids`.
  bool is_in_set(NodeId node_id, std::span<const NodeId> peer_node_ids) const;

 private:
  // The interval [index / count, (index + 1) / count). Nodes whose intervals overlap share a set,
  // which also relates hosts with different numbers of nodes.
  struct Position {
    uint32_t index = 0;
    uint32_t count = 1;

    bool overlaps(Position other) const;
  };
  struct Positions {
    Position device;  // Within its host.
    Position shard;   // Within its device.
  };

  Positions get_positions(NodeId id) const {
    return id <= positions_.size() ? positions_[id - 1] : Positions();
  }

  std::vector<Positions> positions_;
};

}  // namespace steadydisk
