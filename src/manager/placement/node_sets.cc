#include "manager/placement/node_sets.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <string_view>

namespace steadydisk {

void NodeSets::assign_nodes(const std::deque<NodeState>& nodes) {
  absl::flat_hash_map<std::string_view, std::vector<NodeId>> node_ids_by_host;
  size_t node_count = 0;
  for (const NodeState& node : nodes) {
    if (!node.record.is_replaced()) {
      node_ids_by_host[node.record.host()].push_back(node.record.id());
      ++node_count;
    }
  }
  positions_.assign(nodes.size(), {});
  if (node_count < 2 * kMinSetSize) {
    return;
  }
  for (const auto& [host, node_ids] : node_ids_by_host) {
    const size_t nodes_per_set = (kMinSetSize * node_ids.size() + node_count - 1) / node_count;
    const auto set_count = static_cast<uint32_t>(node_ids.size() / nodes_per_set);
    for (size_t index = 0; index < node_ids.size(); ++index) {
      positions_[node_ids[index] - 1] = {static_cast<uint32_t>(index * set_count / node_ids.size()),
                                         set_count};
    }
  }
}

bool NodeSets::is_in_set(NodeId node_id, std::span<const NodeId> peer_node_ids) const {
  // One peer decides, so that replacements return a group that spans sets to one of them.
  Position group;
  for (const NodeId id : peer_node_ids) {
    group = std::ranges::max(group, get_position(id), {}, &Position::count);
  }
  const Position node = get_position(node_id);
  return node.index * group.count < (group.index + 1) * node.count &&
         group.index * node.count < (node.index + 1) * group.count;
}

}  // namespace steadydisk
