#include "manager/registry/node_id_allocator.h"

#include <spdlog/spdlog.h>

#include "base/rare_path.h"

namespace steadydisk {
namespace {

// The drain may need the claimant's host. If a group needs its id, NodeIdReclaimer returns it
// later.
constexpr Duration kClaimTimeout = 60s;

// True if the store of `node` has no member that its peers address by the node's id.
bool can_yield_id(const NodeState& node, const std::string& claimant_name) {
  return node.record.is_replaced() || node.record.name() == claimant_name ||
         (node.is_up() && node.replicas.empty() && node.creation_request_times.empty());
}

}  // namespace

NodeState* NodeIdAllocator::allocate_node(const proto::RegisterNode& request, Duration wait_time,
                                          absl::FunctionRef<void(NodeState&)> disconnect) {
  if (request.cluster_id() == 0 || request.node_id() == 0) {
    return confirm_node_count(request.name(), wait_time) ? &state_.add_node() : nullptr;
  }
  NodeState& node = state_.get_node(request.node_id());
  if (!can_yield_id(node, request.name())) {
    reclaimer_.request_drain(node);
    return wait_time < kClaimTimeout ? nullptr : &state_.add_node();
  }
  count_rare_path<"manager.node_id_reclaimed">();
  disconnect(node);
  proto::NodeRecord& moved = state_.add_node().record;
  const NodeId new_id = moved.id();
  moved = node.record;
  moved.set_id(new_id);
  moved.set_is_replaced(moved.is_replaced() || moved.name() == request.name());
  // A node adopts an id with a new start count. The claimant's counts continue above the former
  // holder's, so it creates none of that store's members.
  moved.clear_recent_starts();
  state_.get_nodes().back().liveness = NodeState::Liveness::kDown;
  proto::NodeRecord record;
  record.set_id(request.node_id());
  *record.mutable_recent_starts() = node.record.recent_starts();
  node.record = std::move(record);
  state_.get_writer().reserve_changes(3);  // With the claimant's record and its predecessor's.
  state_.get_writer().put_record(moved);
  return &node;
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
