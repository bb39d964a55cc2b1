#include "manager/registry/rack_monitor.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>
#include <string_view>
#include <vector>

namespace steadydisk {
namespace {

// Hosts boot at different times. One that is this far behind the first has failed by itself.
constexpr Duration kRackReturnTimeout = 60s;

bool is_absent(const NodeState* node) { return node->is_late || node->is_out_of_service(); }

bool has_members_on_several_hosts(std::span<NodeState* const> nodes) {
  std::set<std::string_view> hosts;
  for (const NodeState* node : nodes) {
    if (!node->group_ids.empty()) {
      hosts.insert(node->record.host());
    }
  }
  return hosts.size() > 1;
}

}  // namespace

void RackMonitor::update_racks() {
  std::map<std::string_view, std::vector<NodeState*>> racks;
  for (NodeState& node : context_.state.get_nodes()) {
    if (node.record.is_replaced() || node.record.rack().empty()) {
      node.is_rack_silent = node.is_rack_returning = node.is_awaited_with_rack = false;
      node.rack_wait_start_time.reset();
    } else {
      racks[node.record.rack()].push_back(&node);
    }
  }
  working_rack_count_ = 0;
  for (const auto& [rack, nodes] : racks) {
    update_rack(nodes.front()->record.rack(), nodes);
  }
}

void RackMonitor::update_rack(const std::string& rack, std::span<NodeState* const> nodes) {
  const Instant now = context_.get_time();
  const bool are_all_absent = std::ranges::all_of(nodes, is_absent);
  const bool was_silent = std::ranges::any_of(nodes, &NodeState::is_rack_silent);
  const bool is_silent = are_all_absent && (was_silent || has_members_on_several_hosts(nodes));
  working_rack_count_ += are_all_absent ? 0 : 1;
  Instant& last_silent_time = last_silent_times_[rack];
  if (is_silent && !was_silent) {
    spdlog::warn("rack '{}' is silent; its data is rebuilt after rack_timeout", rack);
  }
  if (is_silent) {
    last_silent_time = now;
  }
  for (NodeState* node : nodes) {
    node->is_rack_returning = !is_silent && (node->is_rack_silent || node->is_rack_returning) &&
                              is_absent(node) && now - last_silent_time < kRackReturnTimeout;
    node->is_rack_silent = is_silent;
    // Further outages of the rack do not extend the wait for a node that has not returned since.
    if (!is_absent(node)) {
      node->rack_wait_start_time.reset();
    } else if (is_silent && !node->rack_wait_start_time) {
      node->rack_wait_start_time = now;
    }
    node->is_awaited_with_rack = (is_silent || node->is_rack_returning) &&
                                 now - *node->rack_wait_start_time < context_.options.rack_timeout;
  }
}

}  // namespace steadydisk
