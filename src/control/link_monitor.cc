#include "control/link_monitor.h"

#include "control/volume_availability.h"

namespace steadydisk {
namespace {

constexpr Duration kTickInterval = 100ms;
constexpr size_t kNodesPerTick = 16;
constexpr Duration kPingInterval = 1s;
constexpr Duration kPingTimeout = 300ms;

}  // namespace

void LinkMonitor::set_monitored(NodeId node_id, bool is_monitored) {
  if (!is_monitored) {
    next_ping_ticks_.erase(node_id);
    silence_start_ticks_.erase(node_id);
  } else if (next_ping_ticks_.try_emplace(node_id, tick_).second) {
    silence_start_ticks_[node_id] = std::nullopt;
    if (!timer_.is_pending()) {
      timer_.start(kTickInterval, [this] { run_tick(); });
    }
  }
}

void LinkMonitor::run_tick() {
  timer_.start(kTickInterval, [this] { run_tick(); });
  ++tick_;
  const Instant oldest_answer_time = loop_.get_time() - kPingInterval;
  size_t ping_count = 0;
  for (size_t count = next_ping_ticks_.size(); count > 0 && ping_count < kNodesPerTick; --count) {
    const auto next = next_ping_ticks_.lower_bound(next_node_id_);
    auto& [node_id, ping_tick] = next != next_ping_ticks_.end() ? *next : *next_ping_ticks_.begin();
    next_node_id_ = node_id + 1;
    // Only a ping's reply ends a silence.
    if (ping_tick <= tick_ && get_last_answer_time && !silence_start_ticks_.contains(node_id)) {
      const Instant answer_time = std::max(get_last_answer_time(node_id), oldest_answer_time);
      ping_tick = tick_ + (answer_time - oldest_answer_time) / kTickInterval;
    }
    if (ping_tick <= tick_) {
      ++ping_count;
      ping_tick = tick_ + kPingInterval / kTickInterval;
      std::optional<Tick>& start_tick = silence_start_ticks_[node_id];
      start_tick = start_tick.value_or(tick_);
      send_ping_(node_id);
    }
  }
}

Duration LinkMonitor::get_detection_delay(size_t node_count) {
  const auto round_tick_count = static_cast<Tick>(node_count / kNodesPerTick + 1);
  return kPingInterval + round_tick_count * kTickInterval + kPingTimeout;
}

proto::LinkReport LinkMonitor::make_report() const {
  proto::LinkReport report;
  for (const auto& [node_id, start_tick] : silence_start_ticks_) {
    const Duration silence = start_tick ? (tick_ - *start_tick) * kTickInterval : kPingTimeout;
    if (silence >= kPingTimeout) {
      report.add_silent_node_ids(node_id);
    }
    // On a saturated link, the ping waits behind requests that are being answered.
    if (silence >= kUnavailabilityDelay &&
        !(get_last_answer_time &&
          get_last_answer_time(node_id) > loop_.get_time() - kUnavailabilityDelay)) {
      report.add_unreachable_node_ids(node_id);
    }
  }
  return report;
}

}  // namespace steadydisk
