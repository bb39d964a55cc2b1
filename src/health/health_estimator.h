#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <deque>
#include <optional>

#include "group/types.h"
#include "health/delay_signal.h"
#include "health/slow_cause.h"

namespace steadydisk {

struct HealthSample {
  Duration response_delay{};  // Of a request that needs no device, such as a ping's round trip.
  Duration device_delay{};
};

struct NodeEstimate {
  NodeId node_id = 0;
  std::optional<Instant> sample_time;  // Of the latest sample.
  Duration round_trip = 20ms;          // The smoothed response delay.
  // kNone, kDevice, kNetworkDelay or kPacketLoss. An observer may know more about the last two.
  SlowCause slow_cause = SlowCause::kNone;
  Duration slow_delay{};  // The measurement that shows slow_cause.
  Instant slow_delay_time;
  // The observer should sample the node and its references every kFastSamplingInterval.
  bool is_inconclusive = false;

  bool is_slow() const { return slow_cause != SlowCause::kNone; }
};

// One observer's view of the nodes: samples and time in; round trips, timeouts, slow nodes and
// overload out. Gateways, nodes and the manager each have one. It does no I/O and reads no clock.
//
// Each node is compared with a few fixed others, its references. So a sample takes constant time,
// and an observer whose own link is slow, or whose whole cluster is, finds no slow node.
class HealthEstimator {
 public:
  static constexpr size_t kReferenceCount = 5;

  // Adds the node if it is new. The result stays valid and current for the estimator's lifetime.
  const NodeEstimate& get_estimate(NodeId node_id) { return estimates_[get_index(node_id)]; }
  const std::deque<NodeEstimate>& get_estimates() const { return estimates_; }
  absl::InlinedVector<NodeId, kReferenceCount> list_references(NodeId node_id);

  // The measurement must have begun after the node's previous sample, so that one pause counts
  // once.
  void record_sample(NodeId node_id, Instant now, const HealthSample& sample);
  // An unreachable node is no reference.
  void set_reachable(NodeId node_id, bool is_reachable);
  // The node exceeded get_timeout(), but was only delayed.
  void record_false_timeout(NodeId node_id, Instant now);
  void record_commit_latency(Instant now, Duration latency);

  // How long a live node may take to answer a ping. It is at least `minimum`.
  Duration get_timeout(const NodeEstimate& estimate, Instant now, Duration minimum) const;
  // The median of recent commits. It decays without them.
  Duration get_commit_latency(Instant now) const;
  // True if even the median commit is late, so that elections would only add to the load.
  bool is_overloaded(Instant now) const;

 private:
  struct NodeSignals {
    DelaySignal response{0ns};
    DelaySignal device{kSlowPeriod};  // The quorum hides a device's shorter stalls.
    bool is_reachable = true;
  };
  using Indexes = absl::InlinedVector<size_t, kReferenceCount>;

  size_t get_index(NodeId node_id);
  Indexes list_reference_indexes(size_t index) const;
  std::optional<DelaySignal::Reference> compute_reference(const Indexes& indexes,
                                                          DelaySignal NodeSignals::*signal) const;
  void update_round_trip(size_t index, Duration sample);
  Duration get_timeout_penalty(Instant now) const;

  absl::flat_hash_map<NodeId, size_t> indexes_;  // Into both sequences.
  std::deque<NodeEstimate> estimates_;
  std::deque<NodeSignals> signals_;
  Duration commit_latency_{};
  Instant commit_time_;
  Duration timeout_penalty_{};
  Instant timeout_penalty_time_;
};

}  // namespace steadydisk
