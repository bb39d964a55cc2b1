#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <deque>
#include <string_view>
#include <vector>

#include "manager/state/cluster_model.h"

namespace steadydisk {

// The shards of each node that is not replaced, by index. The nodes are in the order of their ids.
inline std::vector<std::vector<const NodeState*>> list_shards_by_node(
    const std::deque<NodeState>& states) {
  std::vector<std::vector<const NodeState*>> nodes;
  absl::flat_hash_map<std::string_view, size_t> indexes;
  for (const NodeState& shard : states) {
    if (shard.record.is_replaced()) {
      continue;
    }
    const auto [entry, is_new] = indexes.try_emplace(shard.record.name(), nodes.size());
    (is_new ? nodes.emplace_back() : nodes[entry->second]).push_back(&shard);
  }
  for (std::vector<const NodeState*>& shards : nodes) {
    std::ranges::stable_sort(shards, {},
                             [](const NodeState* shard) { return shard->record.shard_index(); });
  }
  return nodes;
}

}  // namespace steadydisk
