#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <set>
#include <string_view>
#include <utility>

#include "catalog/catalog.pb.h"

namespace steadydisk {

// True if `copy_count` nodes that missed the last merge have yet to report, and the catalog knows
// the store of one. Each disk that was replaced since the backup leaves an id without a store, for
// good.
inline bool may_silent_nodes_hold(
    const proto::ClusterRecord& cluster, int copy_count,
    absl::FunctionRef<const proto::NodeRecord&(uint32_t /*node_id*/)> get_node) {
  // With the host. The shards of a node count once.
  std::set<std::pair<std::string_view, std::string_view>> silent_names;
  bool is_any_store_known = false;
  for (const uint32_t id : cluster.silent_node_ids()) {
    if (const proto::NodeRecord& node = get_node(id); !node.is_replaced()) {
      silent_names.emplace(node.name(), node.host());
      is_any_store_known |= node.store_id() != 0;
    }
  }
  return std::ssize(silent_names) >= copy_count && is_any_store_known;
}

}  // namespace steadydisk
