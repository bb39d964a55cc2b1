#include "health/health_estimator.h"

#include <algorithm>

#include "health/delay_quantile.h"

namespace steadydisk {
namespace {

constexpr int kCommitsPerSlowPeriod = 200;
// Of a long network. Under overload even the shortest round trip queues.
constexpr Duration kMaxBaseRoundTrip = 2ms;
constexpr Duration kMaxQueueingTimeout = 500ms;
constexpr Duration kCommitLatencyHalfLife = 500ms;

// Of an even count, the upper of the two middle values.
template <typename Values>
auto select_median(Values& values) {
  std::ranges::sort(values);
  return values[values.size() / 2];
}

void update_round_trip(NodeEstimate& estimate, Duration sample) {
  Duration& round_trip = estimate.round_trip;
  if (sample < round_trip) {
    // The initial value is a guess, and the first sample includes a handshake.
    round_trip = std::min((round_trip + sample) / 2, 2 * sample);
  } else if (estimate.sample_time) {
    round_trip += std::min(sample - round_trip, round_trip + 100us) / 4;
  }
  // One long sample can be a pause. Two in a row show that the path has become slower, and the node
  // would otherwise exceed its timeout for dozens of round trips.
  if (!estimate.is_reachable) {
    round_trip = std::max(round_trip, std::min(estimate.latest_delay, sample) / 2);
  }
}

}  // namespace

size_t HealthEstimator::get_index(NodeId node_id) {
  const auto [entry, is_new] = indexes_.try_emplace(node_id, estimates_.size());
  if (is_new) {
    estimates_.push_back({.node_id = node_id});
  }
  return entry->second;
}

absl::InlinedVector<size_t, HealthEstimator::kReferenceCount>
HealthEstimator::list_reference_indexes(size_t index) const {
  absl::InlinedVector<size_t, kReferenceCount> indexes;
  for (size_t offset = 1; offset < estimates_.size() && indexes.size() < kReferenceCount;
       ++offset) {
    if (const size_t other = (index + offset) % estimates_.size(); estimates_[other].is_reachable) {
      indexes.push_back(other);
    }
  }
  return indexes;
}

absl::InlinedVector<NodeId, HealthEstimator::kReferenceCount> HealthEstimator::list_references(
    NodeId node_id) {
  absl::InlinedVector<NodeId, kReferenceCount> node_ids;
  for (const size_t index : list_reference_indexes(get_index(node_id))) {
    node_ids.push_back(estimates_[index].node_id);
  }
  return node_ids;
}

std::optional<DelaySignal::Thresholds> HealthEstimator::compute_thresholds(size_t index,
                                                                           Instant now) const {
  absl::InlinedVector<Duration, kReferenceCount> delays;
  absl::InlinedVector<double, kReferenceCount> stall_scores;
  for (const size_t other : list_reference_indexes(index)) {
    if (estimates_[other].sample_time) {
      delays.push_back(estimates_[other].latest_delay);
      stall_scores.push_back(estimates_[other].signal.get_stall_score());
    }
  }
  if (delays.empty()) {
    return std::nullopt;
  }
  // A delay that is a small part of every commit's latency justifies no election.
  const Duration minimum = std::max(min_late_delay_, get_commit_latency(now) / kOutlierRatio);
  // Under load the queues move from node to node, and last longer the longer a commit takes.
  const Duration period =
      std::clamp(kCommitsPerSlowPeriod * get_commit_latency(now), slow_period_, 7 * slow_period_);
  return DelaySignal::Thresholds{compute_late_threshold(minimum, select_median(delays)), period,
                                 select_median(stall_scores)};
}

void HealthEstimator::record_sample(NodeId node_id, Instant now, Duration delay,
                                    bool is_caused_by_load) {
  const size_t index = get_index(node_id);
  NodeEstimate& estimate = estimates_[index];
  update_round_trip(estimate, delay);
  base_round_trip_ =
      std::min<Duration>({delay, base_round_trip_ + kMaxBaseRoundTrip / 64, kMaxBaseRoundTrip});
  estimate.sample_time = now;
  estimate.latest_delay = delay;
  if (const auto thresholds = compute_thresholds(index, now)) {
    estimate.signal.record_sample(
        now, is_caused_by_load && !estimate.signal.is_constantly_late() ? 0ns : delay, *thresholds);
  }
  if (estimate.signal.is_latest_sample_late()) {
    estimate.late_delay = delay;
    estimate.late_delay_time = now;
  }
}

void HealthEstimator::set_reachable(NodeId node_id, bool is_reachable) {
  estimates_[get_index(node_id)].is_reachable = is_reachable;
}

Duration HealthEstimator::get_timeout(const NodeEstimate& estimate, Instant now,
                                      Duration minimum) const {
  // A commit that does not queue takes two round trips and a durable write.
  const Duration queueing_delay = get_commit_latency(now) - 2 * base_round_trip_ - 1ms;
  return std::max({minimum, estimate.round_trip * 3 / 2 + 1ms,
                   std::min(8 * queueing_delay, kMaxQueueingTimeout)});
}

// The median moves by a fixed ratio, so the writes that one failed node delays barely raise it.
void HealthEstimator::record_commit_latency(Instant now, Duration latency) {
  commit_latency_ = std::max<Duration>(
      step_quantile(get_commit_latency(now), latency, /*rise_ratio=*/1, /*step_divisor=*/32),
      100us);
  commit_time_ = now;
}

Duration HealthEstimator::get_commit_latency(Instant now) const {
  return Duration(commit_latency_.count() >>
                  std::min<int64_t>((now - commit_time_) / kCommitLatencyHalfLife, 62));
}

}  // namespace steadydisk
