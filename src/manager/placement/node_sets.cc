#include "manager/placement/node_sets.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <string_view>

#include "manager/state/node_shards.h"

namespace steadydisk {

bool NodeSets::Position::overlaps(Position other) const {
  return index * other.count < (other.index + 1) * count &&
         other.index * count < (index + 1) * other.count;
}

void NodeSets::assign_nodes(const std::deque<NodeState>& states) {
  const std::vector<std::vector<const NodeState*>> nodes = list_shards_by_node(states);
  absl::flat_hash_map<std::string_view, std::vector<size_t>> node_indexes_by_host;
  for (size_t index = 0; index < nodes.size(); ++index) {
    node_indexes_by_host[nodes[index].front()->record.host()].push_back(index);
  }
  positions_.assign(states.size(), {});
  for (const auto& [host, indexes] : node_indexes_by_host) {
    const size_t nodes_per_set = (kMinSetSize * indexes.size() + nodes.size() - 1) / nodes.size();
    const auto set_count =
        static_cast<uint32_t>(nodes.size() < 2 * kMinSetSize ? 1 : indexes.size() / nodes_per_set);
    for (size_t index = 0; index < indexes.size(); ++index) {
      const std::vector<const NodeState*>& shards = nodes[indexes[index]];
      const Position device{static_cast<uint32_t>(index * set_count / indexes.size()), set_count};
      for (uint32_t shard = 0; shard < shards.size(); ++shard) {
        positions_[shards[shard]->record.id() - 1] = {
            device, {shard, static_cast<uint32_t>(shards.size())}};
      }
    }
  }
}

bool NodeSets::is_in_set(NodeId node_id, std::span<const NodeId> peer_node_ids) const {
  // One peer decides, so that replacements return a group that spans sets to one of them.
  Positions group;
  for (const NodeId id : peer_node_ids) {
    group.device = std::ranges::max(group.device, get_positions(id).device, {}, &Position::count);
    group.shard = std::ranges::max(group.shard, get_positions(id).shard, {}, &Position::count);
  }
  const Positions node = get_positions(node_id);
  return node.device.overlaps(group.device) && node.shard.overlaps(group.shard);
}

}  // namespace steadydisk
