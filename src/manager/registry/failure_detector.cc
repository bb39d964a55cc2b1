#include "manager/registry/failure_detector.h"

#include <absl/container/flat_hash_set.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <string_view>
#include <utility>
#include <vector>

#include "base/rare_path.h"
#include "control/heartbeat_timing.h"
#include "control/volume_availability.h"

namespace steadydisk {
namespace {

// Ticks are frequent only while a node is about to be late, or is late.
constexpr Duration kMinTickInterval = 25ms;
constexpr Duration kMaxTickInterval = 100ms;
constexpr Duration kSampleInterval = 1s;
constexpr uint64_t kSamplesPerMarkSave = 3;
// A node spends a second on each silent manager before it finds the leader.
constexpr Duration kMaxGracePeriod = 3s;
constexpr Duration kMaxRegistrationPeriod = 10s;
constexpr Duration kGatheringGap = 150ms;
constexpr size_t kMinGatheredNodeCount = 32;
// After a power loss the hosts boot at different times. Replacing the last third of them would
// only compete with their return.
constexpr Duration kMassFailureHoldTime = 30s;
// A timeout grows by this multiple of the heartbeats' jitter, which halves in about 4 s.
constexpr int kJitterRatio = 4;
constexpr Duration kJitterDecayTime = 6400ms;
constexpr Duration kIdleAllowance = 20ms;     // The most that a cluster without overload shows.
constexpr int kMaxConsultedGatewayCount = 8;  // Bounds the work of a tick while all nodes are down.

// Reorders `values`, which is not empty.
Duration find_median(std::vector<Duration>& values) {
  const auto median = values.begin() + (std::ssize(values) - 1) / 2;
  std::ranges::nth_element(values, median);
  return *median;
}

// Late nodes count, because the nodes of one failure time out over a whole heartbeat interval.
// Nodes without voters do not: their failure has already been repaired.
bool is_silent(const NodeState& node) {
  const bool is_unregistered = node.presence.session_id == 0;  // By this leader.
  return (node.is_late || node.is_out_of_service() || is_unregistered) && node.voter_count > 0 &&
         !node.record.is_replaced();
}

// True if over a third of the nodes are silent, or over a third of the hosts, and at least three,
// wholly. The largest of three racks always has a third, so a silent rack raises the limit to 40%.
bool is_silence_widespread(const ClusterState& state) {
  const bool has_silent_rack = std::ranges::any_of(state.get_nodes(), &NodeState::is_rack_silent);
  const auto exceeds_limit = [&](size_t silent_count, size_t count) {
    return has_silent_rack ? 5 * silent_count > 2 * count : 3 * silent_count > count;
  };
  absl::flat_hash_set<std::string_view> hosts;
  absl::flat_hash_set<std::string_view> live_hosts;
  absl::flat_hash_set<std::string_view> names;  // The shards of a node count once.
  absl::flat_hash_set<std::string_view> silent_names;
  for (const NodeState& node : state.get_nodes()) {
    if (node.record.is_replaced() || (node.voter_count == 0 && !node.is_up())) {
      continue;
    }
    names.insert(node.record.name());
    hosts.insert(node.record.host());
    if (is_silent(node)) {
      silent_names.insert(node.record.name());
    } else {
      live_hosts.insert(node.record.host());
    }
  }
  const size_t silent_host_count = hosts.size() - live_hosts.size();
  return exceeds_limit(silent_names.size(), names.size()) ||
         (silent_host_count > 2 && exceeds_limit(silent_host_count, hosts.size()));
}

// A gateway pings every node. Its report matters only if no node could relay this one's heartbeats.
bool is_reached_only_by_gateway(const ClusterState& state, const NodeState& node) {
  if (node.liveness != NodeState::Liveness::kDown || node.record.is_replaced() ||
      std::ranges::any_of(node.observer_ids,
                          [&](NodeId id) { return state.get_node(id).is_up(); })) {
    return false;
  }
  int gateway_count = 0;
  for (const auto& [name, gateway] : state.get_gateways()) {
    if (!gateway.is_up() || !gateway.presence.links) {
      continue;
    }
    if (!std::ranges::binary_search(gateway.presence.links->silent_node_ids(), node.record.id())) {
      return true;
    }
    if (++gateway_count == kMaxConsultedGatewayCount) {
      break;
    }
  }
  return false;
}

}  // namespace

void set_liveness(const LeaderContext& context, NodeState& node, NodeState::Liveness liveness) {
  if (node.liveness == liveness) {
    return;
  }
  const bool was_down = node.is_down();
  // The first report to a new leader, or its timeout, says nothing about when the state began.
  if (node.state_unix_seconds != 0 || was_down || node.is_up()) {
    const bool is_same_state = !node.is_up() && liveness == NodeState::Liveness::kDown;
    node.state_unix_seconds = is_same_state ? node.state_unix_seconds : context.get_unix_seconds();
  }
  node.liveness = liveness;
  node.last_absence_time = context.get_time();
  if (node.is_down()) {
    spdlog::warn("node '{}' is {}", node.record.name(),
                 liveness == NodeState::Liveness::kDown ? "down" : "failed: " + node.failure);
  } else if (was_down) {
    spdlog::info("node '{}' is up again", node.record.name());
  }
  context.pool.set_node_down(node.record.id(), node.is_down());
  if (node.is_down()) {
    for (const GroupId id : list_groups_in_replacement_order(context.state, node)) {
      context.state.mark_group_dirty(*context.state.find_group(id), kUrgent);
    }
  } else {
    context.state.mark_node_dirty(node);
  }
}

void set_maintenance_end(const LeaderContext& context, NodeState& node, Instant end_time) {
  const int64_t remaining_seconds =
      std::chrono::ceil<std::chrono::seconds>(end_time - context.get_time()).count();
  node.maintenance_end_time = end_time;
  node.record.set_maintenance_remaining_seconds(remaining_seconds);
  node.record.set_maintenance_end_unix_seconds(context.get_unix_seconds() + remaining_seconds);
  node.record.set_maintenance_order_epoch(context.state.get_writer().get_order_epoch());
}

void record_heartbeat_delay(const LeaderContext& context, NodeState& node) {
  const Duration delay = context.get_time() - node.presence.last_message_time - kHeartbeatInterval;
  node.heartbeat_jitter =
      std::max(node.heartbeat_jitter, std::min(delay, context.options.node_timeout / 2));
}

FailureDetector::FailureDetector(const LeaderContext& context)
    : context_(context), timer_(context.runtime.loop) {}

void FailureDetector::start_detection() {
  start_time_ = last_tick_time_ = last_sample_time_ = context_.get_time();
  gathering_end_time_ = Instant::min();
  for (NodeState& node : context_.state.get_nodes()) {
    context_.pool.set_node_address(node.record.id(), node.record.address());
    node.deadline = context_.get_time() + kMaxGracePeriod;
    if (const int64_t end_seconds = node.record.maintenance_end_unix_seconds(); end_seconds != 0) {
      const int64_t remaining_seconds =
          node.record.maintenance_order_epoch() == context_.state.get_writer().get_order_epoch()
              ? node.record.maintenance_remaining_seconds()
              : end_seconds - context_.get_unix_seconds();
      set_maintenance_end(context_, node, context_.get_time() + 1s * remaining_seconds);
    }
    if (node.record.is_replaced()) {
      node.liveness = NodeState::Liveness::kDown;
      context_.pool.set_node_down(node.record.id(), true);
    }
  }
  for (auto& [name, gateway] : context_.state.get_gateways()) {
    gateway.presence.last_message_time = context_.get_time();
  }
  start_timer(kMinTickInterval);
}

void FailureDetector::start_timer(Duration delay) {
  next_tick_time_ = context_.get_time() + delay;
  timer_.start(delay, [this] { run_tick(); });
}

void FailureDetector::advance_tick() {
  if (next_tick_time_ > context_.get_time() + kMinTickInterval) {
    start_timer(kMinTickInterval);
  }
}

void FailureDetector::run_tick() {
  const Instant now = context_.get_time();
  const Duration pause = now - next_tick_time_;
  if (pause > context_.options.node_timeout / 4) {
    count_rare_path<"manager.paused">();
    extend_deadlines(std::min(kMaxGracePeriod, context_.options.node_timeout + 2 * pause));
  }
  update_overload_allowance(now - std::exchange(last_tick_time_, now));
  // Heartbeats queue behind the full reports.
  if (now >= gathering_end_time_ + context_.options.node_timeout) {
    detect_silence();
  }
  rack_monitor_.update_racks();
  detect_mass_failure();
  if (now - last_sample_time_ >= kSampleInterval) {
    sample_statistics();
    end_expired_maintenance();
    if (++sample_count_ % kSamplesPerMarkSave == 0) {
      save_marks();
    }
  }
  Duration delay = kMaxTickInterval;
  for (const NodeState& node : context_.state.get_nodes()) {
    if (!node.is_down()) {
      delay = std::min(delay, get_earliest_late_time(node) - now);
    }
  }
  start_timer(std::max(delay, kMinTickInterval));
}

Instant FailureDetector::get_earliest_late_time(const NodeState& node) const {
  return node.deadline - context_.options.node_timeout * 2 / 3;
}

void FailureDetector::extend_deadlines(Duration grace_period) {
  for (NodeState& node : context_.state.get_nodes()) {
    node.deadline = std::max(node.deadline, context_.get_time() + grace_period);
  }
}

void FailureDetector::wait_for_registrations() {
  if (context_.get_time() - start_time_ > kMaxRegistrationPeriod) {
    return;
  }
  size_t awaited_count = 0;
  for (NodeState& node : context_.state.get_nodes()) {
    const bool has_disconnected = node.presence.session_id != 0 && node.presence.connection_id == 0;
    if (node.liveness == NodeState::Liveness::kUnknown && !has_disconnected) {
      node.deadline =
          std::max(node.deadline, context_.get_time() + 2 * context_.options.node_timeout);
      ++awaited_count;
    }
  }
  if (awaited_count >= kMinGatheredNodeCount) {
    gathering_end_time_ = context_.get_time() + kGatheringGap;
  }
}

// The median, so that a few erratic nodes do not delay the detection of the others' failures.
void FailureDetector::update_overload_allowance(Duration elapsed) {
  std::vector<Duration> jitters;
  for (NodeState& node : context_.state.get_nodes()) {
    node.heartbeat_jitter -=
        node.heartbeat_jitter /
        (kJitterDecayTime / std::clamp(elapsed, kMinTickInterval, kMaxTickInterval));
    if (node.is_up()) {
      jitters.push_back(node.heartbeat_jitter);
    }
  }
  overload_allowance_ = jitters.empty() ? Duration::zero() : kJitterRatio * find_median(jitters);
}

void FailureDetector::detect_silence() {
  // An early replacement only improves latency, so a slight overload suffices to give it up.
  const Duration cluster_allowance = kJitterRatio * (overload_allowance_ - kIdleAllowance);
  const Instant now = context_.get_time();
  for (NodeState& node : context_.state.get_nodes()) {
    // A node's own jitter delays only the early replacement, which then cannot flap.
    const Duration allowance = std::max(cluster_allowance, kJitterRatio * node.heartbeat_jitter);
    const Instant late_time =
        std::min(get_down_time(node), get_earliest_late_time(node) + allowance);
    const bool was_late = std::exchange(node.is_late, now > late_time);
    if (node.is_late && !was_late) {
      spdlog::info("node '{}' is late", node.record.name());
      replacement_queue_.add_node(node, get_down_time(node));
    }
    if (node.is_late) {
      node.last_absence_time = now;
    }
    if (now >= get_down_time(node)) {
      set_liveness(context_, node, NodeState::Liveness::kDown);
    }
    if (node.relay_time && (!node.is_down() || now - *node.relay_time >= kUnavailabilityDelay)) {
      node.relay_time.reset();
    }
    node.is_reached_only_by_gateway = is_reached_only_by_gateway(context_.state, node);
  }
  for (auto& [name, gateway] : context_.state.get_gateways()) {
    if (!gateway.is_down || gateway.presence.connection_id != 0) {
      gateway.first_unsent_id = context_.state.get_next_id();
    }
    if (now - gateway.presence.last_message_time >= context_.options.gateway_timeout &&
        !std::exchange(gateway.is_down, true)) {
      gateway.down_time = now;
    }
  }
}

void FailureDetector::detect_mass_failure() {
  const ClusterState& state = context_.state;
  absl::flat_hash_set<std::string_view> silent_hosts;
  for (const NodeState& node : state.get_nodes()) {
    if (is_silent(node)) {
      silent_hosts.insert(node.record.host());
    }
  }
  if (std::erase_if(awaited_node_ids_, [&](NodeId id) { return !is_silent(state.get_node(id)); }) >
      0) {
    last_return_time_ = context_.get_time();
  }
  const bool is_widespread = silent_hosts.size() > 2 && is_silence_widespread(state);
  if (is_mass_failure_ && silent_hosts.size() > (track_outage() ? 0 : 2) && !is_widespread &&
      context_.get_time() - last_return_time_ < kMassFailureHoldTime) {
    return;
  }
  if (!std::exchange(is_mass_failure_, is_widespread) && is_widespread) {
    initial_start_counts_.clear();
    for (const NodeState& node : state.get_nodes()) {
      initial_start_counts_.emplace_back(node.record.start_count());
    }
  }
  awaited_node_ids_.clear();
  for (const NodeState& node : state.get_nodes()) {
    if (is_widespread && is_silent(node)) {
      awaited_node_ids_.insert(node.record.id());
    }
  }
}

// A new leader always starts in a mass failure, but if its nodes have only reconnected, the last
// silent hosts are ordinary failures.
bool FailureDetector::track_outage() {
  absl::flat_hash_set<std::string_view> names;  // The shards of a node count once.
  absl::flat_hash_set<std::string_view> affected_names;
  for (size_t index = 0; index < initial_start_counts_.size(); ++index) {
    const NodeState& node = context_.state.get_nodes()[index];
    std::optional<uint64_t>& start_count = initial_start_counts_[index];
    if (node.is_down() || start_count != node.record.start_count()) {
      start_count.reset();
    }
    if (node.voter_count > 0 && !node.record.is_replaced()) {
      names.insert(node.record.name());
      if (!start_count) {
        affected_names.insert(node.record.name());
      }
    }
  }
  return affected_names.size() > 2 && 3 * affected_names.size() > names.size();
}

void FailureDetector::sample_statistics() {
  const Instant now = context_.get_time();
  const std::chrono::duration<double> elapsed = now - std::exchange(last_sample_time_, now);
  for (NodeState& node : context_.state.get_nodes()) {
    const uint64_t total = node.statistics.rebuild_received_bytes();
    const uint64_t previous = std::exchange(node.sampled_rebuild_bytes, total);
    const bool has_interval = total >= previous && sample_count_ > 0;
    node.rebuild_bytes_per_second =
        has_interval
            ? static_cast<uint64_t>(static_cast<double>(total - previous) / elapsed.count())
            : 0;
  }
}

void FailureDetector::end_expired_maintenance() {
  for (NodeState& node : context_.state.get_nodes()) {
    if (node.is_in_maintenance() && context_.get_time() < node.maintenance_end_time) {
      set_maintenance_end(context_, node, node.maintenance_end_time);
      node.is_mark_dirty = true;
    } else if (node.is_in_maintenance()) {
      spdlog::warn("the maintenance of node '{}' has expired", node.record.name());
      node.record.clear_maintenance_end_unix_seconds();
      context_.state.get_writer().put_record(node.record);
    }
  }
}

void FailureDetector::save_marks() {
  for (NodeState& node : context_.state.get_nodes()) {
    if (std::exchange(node.is_mark_dirty, false)) {
      context_.state.get_writer().put_record(node.record);
    }
  }
}

}  // namespace steadydisk
