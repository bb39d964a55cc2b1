#include "manager/registry/health_monitor.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/backoff.h"
#include "base/rare_path.h"
#include "control/heartbeat_timing.h"

namespace steadydisk {
namespace {

constexpr Duration kTickInterval = 500ms;  // That of the gateways' reports.
constexpr size_t kObserversPerNode = 5;
// In multiples of rebalance_delay: how soon a repetition is a relapse, and the longest probation.
constexpr int kRelapseWindow = 10;
constexpr int kMaxProbation = 32;
// The quorum hides a slow device from writes, so its verdict is not urgent.
constexpr Duration kDeviceSlowPeriod = 5 * kSlowPeriod;
// A queue looks like a slow link for a moment. Gateways act on their own verdicts meanwhile.
constexpr Duration kLinkConfirmationPeriod = 9 * kTickInterval / 2;
// Half of a SATA link. At this throughput a device's delay is a queue, and shows no fault.
constexpr double kBusyDeviceBytesPerSecond = 250e6;

}  // namespace

HealthMonitor::HealthMonitor(const LeaderContext& context)
    : context_(context),
      device_estimator_(kMinLateDeviceDelay, kDeviceSlowPeriod),
      timer_(context.runtime.loop) {}

void HealthMonitor::record_heartbeat(const NodeState& node, const proto::NodeHeartbeat& heartbeat) {
  if (heartbeat.has_health()) {
    record_report(node.presence.connection_id, heartbeat.health());
  }
  const bool is_newly_slow = record_samples(node.record.id(), heartbeat);
  if (is_newly_slow || !timer_.is_pending()) {
    timer_.start(is_newly_slow ? 0ns : kTickInterval, [this] { run_tick(); });
  }
}

bool HealthMonitor::record_samples(NodeId node_id, const proto::NodeHeartbeat& heartbeat) {
  const Instant now = context_.get_time();
  const NodeEstimate& device = device_estimator_.get_estimate(node_id);
  const std::chrono::duration<double> interval = now - device.sample_time.value_or(now - 1s);
  if (interval < kHeartbeatInterval / 2) {
    return false;  // A report of changed members, too early to measure the throughput.
  }
  const proto::NodeStatistics& statistics = heartbeat.statistics();
  const uint64_t total_bytes = statistics.device_read_bytes() + statistics.device_written_bytes();
  histories_.resize(context_.state.get_nodes().size());
  const uint64_t bytes =
      total_bytes - std::exchange(histories_[node_id - 1].device_bytes, total_bytes);
  const bool was_slow = device.signal.is_constantly_late();
  const Duration loop_delay = 1us * heartbeat.event_loop_delay_us();
  const Duration device_delay = 1us * std::min<uint64_t>(statistics.device_delay_us(), UINT32_MAX);
  if (bytes == 0 && device_delay > 0ns && device_delay == device.latest_delay) {
    return false;  // An idle device repeats its last delay for a second.
  }
  // An operation spans two iterations of the event loop, each of twice the mean wait.
  const bool is_busy = device_delay < 4 * loop_delay + kMinLateDeviceDelay ||
                       static_cast<double>(bytes) > kBusyDeviceBytesPerSecond * interval.count();
  device_estimator_.record_sample(node_id, now, device_delay, /*is_caused_by_load=*/is_busy);
  loop_estimator_.record_sample(node_id, now, loop_delay);
  return !was_slow && device.signal.is_constantly_late();
}

void HealthMonitor::record_report(ConnectionId id, const proto::HealthReport& report) {
  Observer& observer = observers_[id];
  observer.report = report;
  observer.report_time = context_.get_time();
}

const proto::HealthReport* HealthMonitor::find_report(const ProcessPresence& presence) const {
  const auto observer = observers_.find(presence.connection_id);
  return observer != observers_.end() ? &observer->second.report : nullptr;
}

bool HealthMonitor::is_slow_for_gateway(const std::string& gateway_name, NodeId node_id) const {
  const auto gateway = context_.state.get_gateways().find(gateway_name);
  const proto::HealthReport* report = gateway != context_.state.get_gateways().end()
                                          ? find_report(gateway->second.presence)
                                          : nullptr;
  return report != nullptr && std::ranges::count(report->slow_nodes(), node_id,
                                                 &proto::HealthReport::SlowNode::node_id) > 0;
}

void HealthMonitor::run_tick() {
  timer_.start(kTickInterval, [this] { run_tick(); });
  absl::erase_if(observers_, [now = context_.get_time()](const auto& entry) {
    return now - entry.second.report_time > kHealthReportLifetime;
  });
  std::vector<const proto::HealthReport*> peer_reports;
  for (const NodeState& node : context_.state.get_nodes()) {
    peer_reports.push_back(find_report(node.presence));
  }
  std::vector<const proto::HealthReport*> gateway_reports;
  for (const auto& [name, gateway] : context_.state.get_gateways()) {
    gateway_reports.push_back(find_report(gateway.presence));
  }
  std::erase(peer_reports, nullptr);
  std::erase(gateway_reports, nullptr);
  // Separate quorums, because the gateways' small pings miss faults that the few peers detect.
  Verdicts verdicts = combine_reports(peer_reports);
  for (const auto& [node_id, verdict] : combine_reports(gateway_reports)) {
    if (HealthVerdict& combined = verdicts[node_id]; combined.cause == SlowCause::kNone) {
      combined = verdict;
    }
  }

  histories_.resize(context_.state.get_nodes().size());
  for (NodeState& node : context_.state.get_nodes()) {
    const auto entry = verdicts.find(node.record.id());
    HealthVerdict observed = entry != verdicts.end() ? entry->second : HealthVerdict();
    Instant& healthy_time = histories_[node.record.id() - 1].healthy_time;
    if (observed.cause == SlowCause::kNone) {
      healthy_time = context_.get_time();
    } else if ((observed.cause == SlowCause::kNetworkDelay ||
                observed.cause == SlowCause::kBandwidth) &&
               observed.delay < kSlowPeriod && !node.is_slow &&
               context_.get_time() - healthy_time <= kLinkConfirmationPeriod) {
      observed = {};
    }
    apply_verdict(node, add_own_measurements(node, observed));
  }
  assign_probe_targets();
  send_notices(verdicts);
}

// A late event loop explains late round trips, and matters only if the observers have seen them.
HealthVerdict HealthMonitor::add_own_measurements(const NodeState& node, HealthVerdict observed) {
  device_estimator_.set_reachable(node.record.id(), node.is_up());
  loop_estimator_.set_reachable(node.record.id(), node.is_up());
  const NodeEstimate& loop = loop_estimator_.get_estimate(node.record.id());
  if (node.is_up() && loop.is_slow() && observed.cause != SlowCause::kNone) {
    return {SlowCause::kCpu, loop.late_delay};
  }
  // No write waits for the stalls of one device, so only a constant delay counts.
  const NodeEstimate& device = device_estimator_.get_estimate(node.record.id());
  return node.is_up() && device.signal.is_constantly_late()
             ? HealthVerdict{SlowCause::kDevice, device.late_delay}
             : observed;
}

void HealthMonitor::apply_verdict(NodeState& node, HealthVerdict verdict) {
  node.slow_delay = verdict.delay;
  if (std::exchange(node.slow_cause, verdict.cause) != verdict.cause) {
    if (verdict.cause == SlowCause::kNone) {
      spdlog::info("node '{}' is no longer slow", node.record.name());
    } else {
      count_rare_path<"manager.slow_node">();
      spdlog::warn("node '{}' is slow: {}", node.record.name(),
                   describe_cause(verdict.cause, verdict.delay));
    }
  }
  const bool was_slow = std::exchange(node.is_slow, verdict.cause != SlowCause::kNone);
  if (!node.is_slow) {
    return;
  }
  // A node that is slow only under load would otherwise regain that load at a fixed interval.
  const Instant now = context_.get_time();
  const Duration delay = context_.options.rebalance_delay;
  NodeHistory& history = histories_[node.record.id() - 1];
  if (!was_slow) {
    node.slow_start_time = now;
    if (history.probation_end_time && now > *history.probation_end_time) {
      const bool is_relapse = now < *history.probation_end_time + kRelapseWindow * delay;
      history.relapse_count = is_relapse ? history.relapse_count + 1 : 0;
    }
  }
  history.probation_end_time = node.probation_end_time =
      now + kTickInterval + compute_backoff(delay, history.relapse_count, kMaxProbation * delay);
}

// The nodes form a ring in a fixed pseudorandom order. Each is probed by the next nodes that are
// up and on distinct other hosts, so a change of one node changes few assignments.
void HealthMonitor::assign_probe_targets() {
  constexpr uint32_t kGoldenRatio = 0x9e3779b9;  // Separates consecutive ids.
  std::vector<NodeState*> ring;
  for (NodeState& node : context_.state.get_nodes()) {
    NodeHistory& history = histories_[node.record.id() - 1];
    history.previous_probe_target_ids.swap(history.probe_target_ids);
    history.probe_target_ids.clear();
    node.observer_ids.clear();
    node.observed_ids.clear();
    if (!node.record.is_replaced()) {
      ring.push_back(&node);
    }
  }
  std::ranges::sort(ring, {},
                    [](const NodeState* node) { return node->record.id() * kGoldenRatio; });
  // Bounds the work when most nodes are down.
  const size_t end_offset = std::min(ring.size(), 8 * kObserversPerNode);
  for (size_t index = 0; index < ring.size(); ++index) {
    absl::InlinedVector<std::string_view, kObserversPerNode + 1> hosts = {
        ring[index]->record.host()};
    for (size_t offset = 1; offset < end_offset && hosts.size() <= kObserversPerNode; ++offset) {
      NodeState& observer = *ring[(index + offset) % ring.size()];
      if (observer.is_up() && std::ranges::count(hosts, observer.record.host()) == 0) {
        hosts.push_back(observer.record.host());
        assign_probe_target(observer, *ring[index]);
      }
    }
  }
  for (size_t index = 0; index < ring.size(); ++index) {
    add_missing_probe_targets(ring, index, end_offset);
  }
}

void HealthMonitor::assign_probe_target(NodeState& observer, NodeState& target) {
  NodeHistory& history = histories_[observer.record.id() - 1];
  history.probe_target_ids.push_back(target.record.id());
  // The LinkReport of a new observer covers the node only once its notice has arrived.
  if (std::ranges::count(history.previous_probe_target_ids, target.record.id()) > 0) {
    target.observer_ids.push_back(observer.record.id());
    observer.observed_ids.push_back(target.record.id());
  }
}

// A node that follows another of its host in the ring has few targets or none, but only the probes
// of two other hosts show that it can open connections.
void HealthMonitor::add_missing_probe_targets(const std::vector<NodeState*>& ring, size_t index,
                                              size_t end_offset) {
  NodeState& observer = *ring[index];
  absl::InlinedVector<std::string_view, kObserversPerNode + 1> hosts = {observer.record.host()};
  const auto add_host = [&](const NodeState& target) {
    const bool is_new = target.is_up() && std::ranges::count(hosts, target.record.host()) == 0;
    if (is_new) {
      hosts.push_back(target.record.host());
    }
    return is_new;
  };
  for (const NodeId id : histories_[observer.record.id() - 1].probe_target_ids) {
    add_host(context_.state.get_node(id));
  }
  for (size_t offset = 1; observer.is_up() && offset < end_offset && hosts.size() <= 2; ++offset) {
    if (NodeState& target = *ring[(index + ring.size() - offset) % ring.size()]; add_host(target)) {
      assign_probe_target(observer, target);
    }
  }
}

void HealthMonitor::send_notices(const Verdicts& verdicts) {
  proto::HealthNotice gateway_notice;
  for (const NodeState& node : context_.state.get_nodes()) {
    proto::HealthNotice notice;
    if (node.is_slow) {
      gateway_notice.add_slow_node_ids(node.record.id());
      notice.add_slow_node_ids(node.record.id());
    }
    for (const NodeId target_id : histories_[node.record.id() - 1].probe_target_ids) {
      notice.add_probe_target_ids(target_id);
      if (verdicts.contains(target_id)) {
        notice.add_slow_node_ids(target_id);
      }
    }
    send_notice(node.presence, notice);
  }
  for (const auto& [name, gateway] : context_.state.get_gateways()) {
    send_notice(gateway.presence, gateway_notice);
  }
  const auto& node_ids = gateway_notice.slow_node_ids();
  context_.pool.set_slow_nodes({node_ids.begin(), node_ids.end()}, kHealthNoticeLifetime);
}

// Only a process that reports gets notices, so none of version 1 does.
void HealthMonitor::send_notice(const ProcessPresence& presence,
                                const proto::HealthNotice& notice) {
  const auto entry = observers_.find(presence.connection_id);
  if (entry == observers_.end()) {
    return;
  }
  Observer& observer = entry->second;
  std::string encoded_notice = notice.SerializeAsString();
  if (encoded_notice != observer.encoded_notice || context_.get_time() >= observer.renewal_time) {
    observer.renewal_time =
        encoded_notice.empty() ? Instant::max() : context_.get_time() + kHealthNoticeLifetime / 3;
    observer.encoded_notice = std::move(encoded_notice);
    proto::FromManager message;
    *message.mutable_health_notice() = notice;
    context_.server.send_message(presence.connection_id, message);
  }
}

}  // namespace steadydisk
