#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <deque>
#include <optional>

#include "group/types.h"
#include "health/delay_signal.h"
#include "health/slow_cause.h"

namespace steadydisk {

struct NodeEstimate {
  NodeId node_id = 0;
  bool is_reachable = true;            // An unreachable node is no reference.
  std::optional<Instant> sample_time;  // Of latest_delay.
  Duration latest_delay{};
  Duration round_trip = 20ms;  // The smoothed delay.
  Duration late_delay{};       // The last sample that was late.
  Instant late_delay_time;
  // While it is inconclusive, the observer samples the node and its references at a higher rate.
  DelaySignal signal;

  bool is_slow() const { return signal.is_constantly_late() || signal.is_intermittently_late(); }
};

// One observer's view of the nodes: samples and time in; round trips, timeouts and slow nodes
// out. Gateways, nodes and the manager each have one. It does no I/O and reads no clock.
//
// Each node is compared with a few fixed others, its references. So a sample takes constant time,
// and an observer whose own link is slow, or whose whole cluster is, finds no slow node.
class HealthEstimator {
 public:
  static constexpr size_t kReferenceCount = 5;

  // No delay up to `min_late_delay` is late. A node that is late throughout `slow_period` is slow.
  explicit HealthEstimator(Duration min_late_delay = kMinLateResponseDelay,
                           Duration slow_period = kSlowPeriod)
      : min_late_delay_(min_late_delay), slow_period_(slow_period) {}

  // Adds the node if it is new. The result stays valid and current for the estimator's lifetime.
  const NodeEstimate& get_estimate(NodeId node_id) { return estimates_[get_index(node_id)]; }
  const std::deque<NodeEstimate>& get_estimates() const { return estimates_; }
  absl::InlinedVector<NodeId, kReferenceCount> list_references(NodeId node_id);

  // The measurement must have begun after the node's previous sample, so that one pause counts
  // once. If `is_caused_by_load`, the sample cannot make the node slow.
  void record_sample(NodeId node_id, Instant now, Duration delay, bool is_caused_by_load = false);
  void set_reachable(NodeId node_id, bool is_reachable);
  void record_commit_latency(Instant now, Duration latency);

  // How long a live node takes to answer a ping, at its typical round trip and the present load.
  // It is at least `minimum`.
  Duration get_timeout(const NodeEstimate& estimate, Instant now, Duration minimum) const;
  // The median of recent commits. It decays without them.
  Duration get_commit_latency(Instant now) const;

 private:
  size_t get_index(NodeId node_id);
  absl::InlinedVector<size_t, kReferenceCount> list_reference_indexes(size_t index) const;
  // Empty if no reference has a sample.
  std::optional<DelaySignal::Thresholds> compute_thresholds(size_t index, Instant now) const;

  Duration min_late_delay_;
  Duration slow_period_;
  absl::flat_hash_map<NodeId, size_t> indexes_;  // Into estimates_.
  std::deque<NodeEstimate> estimates_;
  Duration base_round_trip_{};  // The recent minimum over all nodes.
  Duration commit_latency_{};
  Instant commit_time_;
};

}  // namespace steadydisk
