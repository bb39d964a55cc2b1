#include "manager/registry/node_fault.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/rare_path.h"
#include "control/volume_availability.h"

namespace steadydisk {
namespace {

// A node that has just registered omits a peer from its report until its first ping has timed out.
constexpr Duration kObserverWarmupTime = 1500ms;
// No overload explains a stall of this length, so it is a fault also on every node at once.
constexpr Duration kMaxCommonWriteStall = 10s;
constexpr int kMinWriteStallToPeerDelayRatio = 3;

Duration get_device_delay(const NodeState& node) {
  return 1us * std::min<uint64_t>(node.statistics.device_delay_us(), UINT32_MAX);
}

bool has_current_links(const LeaderContext& context, const NodeState& node) {
  return node.is_up() && context.get_time() - node.last_absence_time >= kObserverWarmupTime &&
         node.presence.links;
}

bool is_reached_by_observer(const LeaderContext& context, const NodeState& node) {
  return std::ranges::any_of(node.observer_ids, [&](NodeId observer_id) {
    const NodeState& observer = context.state.get_node(observer_id);
    return has_current_links(context, observer) &&
           !std::ranges::binary_search(observer.presence.links->silent_node_ids(),
                                       node.record.id());
  });
}

// One answered observer refutes the verdict, so that a broken link, or an observer that reaches
// nobody, takes no other node's copies out of the count.
bool is_unreachable(const LeaderContext& context, const NodeState& node) {
  const bool was_unreachable = node.record.is_unreachable();
  bool has_observer = false;
  for (const NodeId observer_id : node.observer_ids) {
    const NodeState& observer = context.state.get_node(observer_id);
    if (!has_current_links(context, observer)) {
      continue;
    }
    has_observer = true;
    // A restarted observer lists the node as silent before it lists it as unreachable.
    const proto::LinkReport& links = *observer.presence.links;
    if (!std::ranges::binary_search(
            was_unreachable ? links.silent_node_ids() : links.unreachable_node_ids(),
            node.record.id())) {
      return false;
    }
  }
  // The observers' reports describe the node's absence for a moment after its return.
  return was_unreachable ||
         (has_observer && context.get_time() - node.last_absence_time >= kUnavailabilityDelay);
}

// The mirror image of is_unreachable(). One answer refutes the verdict. Only the targets that
// answer another observer support it, and it takes two, so that a broken link blames neither of its
// ends.
bool is_unable_to_connect(const LeaderContext& context, const NodeState& node) {
  if (!node.presence.links) {
    return false;
  }
  const bool had_fault = node.fault == NodeFault::kCannotConnect;
  const proto::LinkReport& links = *node.presence.links;
  const auto is_unanswered = [&](NodeId id) {
    return !context.state.get_node(id).is_up() ||
           std::ranges::binary_search(
               had_fault ? links.silent_node_ids() : links.unreachable_node_ids(), id);
  };
  const auto is_reachable = [&](NodeId id) {
    const NodeState& target = context.state.get_node(id);
    return has_current_links(context, target) && is_reached_by_observer(context, target);
  };
  return !node.observed_ids.empty() && std::ranges::all_of(node.observed_ids, is_unanswered) &&
         (had_fault || (context.get_time() - node.last_absence_time >= kUnavailabilityDelay &&
                        is_reached_by_observer(context, node) &&
                        std::ranges::count_if(node.observed_ids, is_reachable) >= 2));
}

// Overload delays the writes of all nodes, so at least half of the observers must be much faster.
bool are_writes_hung(const LeaderContext& context, const NodeState& node) {
  if (node.write_stall < kUnavailabilityDelay) {
    return false;
  }
  const auto is_fast = [&](NodeId id) {
    const NodeState& peer = context.state.get_node(id);
    const Duration delay = std::max<Duration>(peer.write_stall, get_device_delay(peer));
    return kMinWriteStallToPeerDelayRatio * delay < node.write_stall;
  };
  const int64_t fast_count = std::ranges::count_if(node.observer_ids, is_fast);
  return node.fault == NodeFault::kDeviceWrites || node.write_stall >= kMaxCommonWriteStall ||
         (fast_count > 0 && 2 * fast_count >= std::ssize(node.observer_ids));
}

NodeFault find_node_fault(const LeaderContext& context, const NodeState& node) {
  if (is_unreachable(context, node)) {
    return NodeFault::kUnreachable;
  }
  if (node.statistics.is_device_unreadable()) {
    return NodeFault::kDeviceReads;
  }
  if (are_writes_hung(context, node)) {
    return NodeFault::kDeviceWrites;
  }
  return is_unable_to_connect(context, node) ? NodeFault::kCannotConnect : NodeFault::kNone;
}

}  // namespace

void update_node_fault(const LeaderContext& context, NodeState& node) {
  const NodeFault previous_fault = std::exchange(node.fault, find_node_fault(context, node));
  if (node.record.is_unreachable() != (node.fault == NodeFault::kUnreachable)) {
    node.record.set_is_unreachable(node.fault == NodeFault::kUnreachable);
    context.state.get_writer().put_record(node.record);
  }
  if (node.fault == previous_fault) {
    return;
  }
  if (previous_fault == NodeFault::kNone) {
    count_rare_path<"manager.node_fault">();
    node.fault_start_time = context.get_time();
  }
  if (node.fault == NodeFault::kNone) {
    spdlog::info("the copies of node '{}' count again", node.record.name());
    node.last_absence_time = context.get_time();
  } else {
    spdlog::warn("{}, so its copies do not count", describe_node_fault(node));
  }
  context.state.mark_node_dirty(node);
}

std::string_view get_node_fault_name(const NodeState& node) {
  if (!node.is_faulty()) {
    return "";
  }
  if (node.fault == NodeFault::kCannotConnect) {
    return "cannot_connect";
  }
  return node.fault == NodeFault::kUnreachable ? "unreachable" : "device";
}

std::string describe_node_fault(const NodeState& node) {
  if (node.fault == NodeFault::kCannotConnect) {
    return fmt::format("node {} cannot open connections to the other nodes", node.record.name());
  }
  if (node.fault == NodeFault::kDeviceWrites) {
    return fmt::format("the device of node {} completes no write", node.record.name());
  }
  return node.fault == NodeFault::kDeviceReads
             ? fmt::format("the device of node {} hangs, or fails every read", node.record.name())
             : fmt::format("the other nodes cannot reach node {} at {}", node.record.name(),
                           node.record.address());
}

}  // namespace steadydisk
