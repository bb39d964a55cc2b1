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

// One answered observer refutes the verdict, so that a broken link, or an observer that reaches
// nobody, takes no other node's copies out of the count.
bool is_unreachable(const LeaderContext& context, const NodeState& node) {
  const bool was_unreachable = node.record.is_unreachable();
  bool has_observer = false;
  for (const NodeId observer_id : node.observer_ids) {
    const NodeState& observer = context.state.get_node(observer_id);
    if (!observer.is_up() ||
        context.get_time() - observer.last_absence_time < kObserverWarmupTime ||
        !observer.presence.links) {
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

NodeFault find_node_fault(const LeaderContext& context, const NodeState& node) {
  if (is_unreachable(context, node)) {
    return NodeFault::kUnreachable;
  }
  return node.statistics.is_device_unreadable() ? NodeFault::kDevice : NodeFault::kNone;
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
  return node.fault == NodeFault::kDevice ? "device" : "unreachable";
}

std::string describe_node_fault(const NodeState& node) {
  return node.fault == NodeFault::kDevice
             ? fmt::format("the device of node {} hangs, or fails every read", node.record.name())
             : fmt::format("the other nodes cannot reach node {} at {}", node.record.name(),
                           node.record.address());
}

}  // namespace steadydisk
