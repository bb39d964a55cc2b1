#include "manager/registry/node_id_allocator.h"

#include <spdlog/spdlog.h>

#include "base/rare_path.h"

namespace steadydisk {
namespace {

// The drain may need the claimant's host. If a group needs its id, NodeIdReclaimer returns it
// later.
constexpr Duration kClaimTimeout = 60s;

// True if the store of `node` has no member that its peers address by the node's id.
bool can_yield_id(const NodeState& node, const ShardRegistrations& claimant) {
  return node.record.is_replaced() || is_predecessor(claimant, node.record) ||
         (node.is_up() && node.replicas.empty() && node.creation_request_times.empty());
}

}  // namespace

bool NodeIdAllocator::allocate_nodes(const ShardRegistrations& shards, Duration wait_time,
                                     absl::FunctionRef<void(NodeState&)> disconnect) {
  // Each store that needs an id, with the id that it reclaims, or zero.
  std::vector<std::pair<uint64_t, NodeId>> allocations;
  bool must_wait = false;
  for (const proto::RegisterNode* request : shards) {
    const auto has_store = [&](const NodeState& node) {
      return node.record.store_id() == request->store_id();
    };
    if (std::ranges::any_of(state_.get_nodes(), has_store)) {
      continue;
    }
    NodeId claimed_id = request->cluster_id() == 0 ? 0 : request->node_id();
    if (claimed_id == 0) {
      must_wait |= !confirm_node_count(request->name(), wait_time);
    } else if (NodeState& holder = state_.get_node(claimed_id); !can_yield_id(holder, shards)) {
      reclaimer_.request_drain(holder);
      must_wait |= wait_time < kClaimTimeout;
      claimed_id = 0;
    }
    allocations.emplace_back(request->store_id(), claimed_id);
  }
  if (must_wait || allocations.empty()) {
    return !must_wait;
  }
  // The records of the shards, of their ids' former holders, and of their predecessors.
  state_.get_writer().reserve_changes(
      2 * shards.size() + std::ranges::count_if(state_.get_nodes(), [&](const NodeState& node) {
        return is_predecessor(shards, node.record);
      }));
  for (const auto& [store_id, claimed_id] : allocations) {
    NodeState& node = claimed_id == 0 ? state_.add_node() : state_.get_node(claimed_id);
    if (claimed_id != 0) {
      disconnect(node);
      move_holder(node, shards);
    }
    node.record.set_store_id(store_id);
  }
  return true;
}

// Gives the store of `node` a new id, and leaves `node` without a store.
void NodeIdAllocator::move_holder(NodeState& node, const ShardRegistrations& claimant) {
  count_rare_path<"manager.node_id_reclaimed">();
  proto::NodeRecord& moved = state_.add_node().record;
  const NodeId new_id = moved.id();
  moved = node.record;
  moved.set_id(new_id);
  moved.set_is_replaced(moved.is_replaced() || is_predecessor(claimant, moved));
  // A node adopts an id with a new start count. The claimant's counts continue above the former
  // holder's, so it creates none of that store's members.
  moved.clear_recent_starts();
  state_.get_nodes().back().liveness = NodeState::Liveness::kDown;
  proto::NodeRecord record;
  record.set_id(node.record.id());
  *record.mutable_recent_starts() = node.record.recent_starts();
  node.record = std::move(record);
  state_.get_writer().put_record(moved);
}

// Each registration names the node's highest peer id, and a higher one than the catalog's starts a
// merge. A store that is being replaced will never register. Most nodes may be gone for good, so
// in the end one registration suffices.
bool NodeIdAllocator::confirm_node_count(const std::string& name, Duration wait_time) {
  constexpr Duration kMajorityTimeout = 20s;
  if (is_node_count_confirmed_) {
    return true;
  }
  const bool is_first_attempt = waiting_names_.insert(name).second;
  size_t node_count = 0;
  size_t silent_count = 0;
  bool is_report_due = false;
  for (const NodeState& node : state_.get_nodes()) {
    if (!node.record.is_replaced()) {
      ++node_count;
      const bool is_awaited = !waiting_names_.contains(node.record.name());
      silent_count += is_awaited && node.presence.session_id == 0 ? 1 : 0;
      is_report_due |= is_awaited && node.liveness == NodeState::Liveness::kUnknown;
    }
  }
  is_node_count_confirmed_ =
      !is_report_due && (2 * silent_count <= node_count ||
                         (silent_count < node_count && wait_time >= kMajorityTimeout));
  if (!is_node_count_confirmed_ && is_first_attempt) {
    spdlog::info("node '{}' joins once other nodes have registered with this manager", name);
  }
  return is_node_count_confirmed_;
}

}  // namespace steadydisk
