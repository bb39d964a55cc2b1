#include "manager/registry/link_checker.h"

#include <algorithm>
#include <string_view>
#include <utility>
#include <vector>

#include "control/link_monitor.h"
#include "control/volume_availability.h"

namespace steadydisk {
namespace {

constexpr Duration kResendInterval = 500ms;
// A gateway repeats one LinkReport for 500 ms.
constexpr Duration kMaxReportAge = 600ms;
constexpr uint64_t kMinToken = uint64_t{1} << 62;

// A clone reads through the groups of its origin.
std::vector<const GatewayState*> list_running_gateways(const LeaderContext& context,
                                                       const VolumeState& volume) {
  absl::btree_set<std::string> names(volume.gateway_names.begin(), volume.gateway_names.end());
  for (const VolumeId id : volume.clone_ids) {
    const VolumeState& clone = context.state.get_volume(id);
    names.insert(clone.gateway_names.begin(), clone.gateway_names.end());
  }
  std::vector<const GatewayState*> gateways;
  for (const std::string& name : names) {
    if (const GatewayState* gateway = context.state.find_gateway(name);
        gateway != nullptr &&
        (!gateway->is_down || gateway->relay_time > context.get_time() - kUnavailabilityDelay)) {
      gateways.push_back(gateway);
    }
  }
  return gateways;
}

}  // namespace

bool LinkChecker::confirm_link(const GroupEntry& group, NodeId source_id, NodeId target_id,
                               Instant start_time) {
  const NodeState& source = context_.state.get_node(source_id);
  return source.has_full_report &&
         confirm_by_probe(group, source.presence.connection_id, target_id, start_time);
}

bool LinkChecker::confirm_gateway_link(const GroupEntry& group, const GatewayState& gateway,
                                       NodeId target_id, Instant start_time) {
  if (gateway.is_up()) {
    return confirm_by_probe(group, gateway.presence.connection_id, target_id, start_time);
  }
  return (gateway.is_up() || gateway.is_down) &&
         is_confirmed_by_report(
             gateway.presence,
             gateway.is_down ? gateway.relay_time : gateway.presence.last_message_time, target_id,
             start_time);
}

std::optional<std::string> LinkChecker::find_unconfirmed_link(
    const GroupEntry& group, Instant start_time, absl::FunctionRef<bool(int)> is_included,
    bool includes_gateways) {
  const std::vector<const GatewayState*> gateways =
      includes_gateways ? list_running_gateways(context_, *group.volume)
                        : std::vector<const GatewayState*>();
  const auto get_name = [&](NodeId id) -> const std::string& {
    return context_.state.get_node(id).record.name();
  };
  // It visits every link of the pair, so that their probes run in parallel.
  const auto check_pair = [&](NodeId first_id, NodeId second_id) {
    std::optional<std::string> cause;
    for (const auto& [peer_id, id] : {std::pair(first_id, second_id), {second_id, first_id}}) {
      if (!confirm_link(group, peer_id, id, start_time)) {
        cause = fmt::format("node {} cannot reach {}, or cannot write to its device",
                            get_name(peer_id), get_name(id));
      }
      for (const GatewayState* gateway : gateways) {
        if (!confirm_gateway_link(group, *gateway, id, start_time) && !cause) {
          cause = fmt::format("gateway {} cannot reach {}", gateway->name, get_name(id));
        }
      }
    }
    return cause;
  };
  std::optional<std::string> cause = "fewer than two voters remain";
  const auto& voters = group.record.voters();
  for (int second = 1; second < voters.size(); ++second) {
    for (int first = 0; cause && first < second; ++first) {
      if (is_included(first) && is_included(second)) {
        cause = check_pair(voters[first].node_id(), voters[second].node_id());
      }
    }
  }
  return cause;
}

bool LinkChecker::confirm_by_probe(const GroupEntry& group, ConnectionId source_id,
                                   NodeId target_id, Instant start_time) {
  Check& check = checks_[source_id][target_id];
  if (check.confirmed_time >= start_time) {
    return true;
  }
  if (!group.is_settled) {
    check.waiting_group_ids.insert(group.record.id());
  }
  check.required_time = std::max(check.required_time, start_time);
  if (check.pending_token == 0 || context_.get_time() - check.send_time >= kResendInterval) {
    request_probe(source_id, target_id, check);
  }
  return false;
}

void LinkChecker::request_probe(ConnectionId source_id, NodeId target_id, Check& check) {
  check.send_time = context_.get_time();
  if (check.pending_token == 0) {
    check.pending_token =
        kMinToken + context_.runtime.get_random("link_checker").draw_bits() % kMinToken;
    check.token_time = check.send_time;
  }
  proto::LinkProbe& probe = *requests_[source_id].mutable_link_probe_request()->add_probes();
  probe.set_node_id(target_id);
  probe.set_token(check.pending_token);
  if (!send_timer_.is_pending()) {
    send_timer_.start(0ns, [this] { send_requests(); });
  }
}

bool LinkChecker::is_confirmed_by_report(const ProcessPresence& source, Instant report_time,
                                         NodeId target_id, Instant start_time) const {
  return report_time >= start_time + get_report_delay() && source.links &&
         !std::ranges::binary_search(source.links->silent_node_ids(), target_id);
}

Duration LinkChecker::get_report_delay() const {
  return LinkMonitor::get_detection_delay(context_.state.get_nodes().size()) + kMaxReportAge;
}

// A gateway that has just lost the manager must time out before its relayed reports count.
Duration LinkChecker::get_timeout() const {
  return get_report_delay() + context_.options.gateway_timeout;
}

void LinkChecker::send_requests() {
  for (const auto& [id, message] : std::exchange(requests_, {})) {
    context_.server.send_message(id, message);
  }
}

void LinkChecker::record_answers(
    ConnectionId id, const google::protobuf::RepeatedPtrField<proto::LinkProbe>& probes) {
  const auto checks = probes.empty() ? checks_.end() : checks_.find(id);
  if (checks == checks_.end()) {
    return;
  }
  for (const proto::LinkProbe& probe : probes) {
    const auto entry = checks->second.find(probe.node_id());
    if (entry == checks->second.end() || entry->second.pending_token != probe.token()) {
      continue;
    }
    Check& check = entry->second;
    check.pending_token = 0;
    check.confirmed_time = check.token_time;
    if (check.confirmed_time < check.required_time) {
      request_probe(id, probe.node_id(), check);
    }
    for (const GroupId group_id : std::exchange(check.waiting_group_ids, {})) {
      if (GroupEntry* group = context_.state.find_group(group_id)) {
        context_.state.mark_group_dirty(*group, kRoutine);
      }
    }
  }
}

}  // namespace steadydisk
