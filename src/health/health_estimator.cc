#include "health/health_estimator.h"

#include <algorithm>
#include <cmath>

namespace steadydisk {
namespace {

constexpr Duration kOverloadLatency = 10ms;  // A database's timeout.
// Bounds what queueing and false timeouts each add to a timeout.
constexpr Duration kMaxTimeoutIncrease = 500ms;
constexpr Duration kCommitLatencyHalfLife = 500ms;
constexpr std::chrono::duration<double> kTimeoutPenaltyHalfLife = 2s;

// Of an even count, the upper of the two middle values.
template <typename Values>
auto select_median(Values& values) {
  std::ranges::sort(values);
  return values[values.size() / 2];
}

}  // namespace

size_t HealthEstimator::get_index(NodeId node_id) {
  const auto [entry, is_new] = indexes_.try_emplace(node_id, estimates_.size());
  if (is_new) {
    estimates_.push_back({.node_id = node_id});
    signals_.emplace_back();
  }
  return entry->second;
}

HealthEstimator::Indexes HealthEstimator::list_reference_indexes(size_t index) const {
  Indexes indexes;
  for (size_t offset = 1; offset < signals_.size() && indexes.size() < kReferenceCount; ++offset) {
    if (const size_t other = (index + offset) % signals_.size(); signals_[other].is_reachable) {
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

std::optional<DelaySignal::Reference> HealthEstimator::compute_reference(
    const Indexes& indexes, DelaySignal NodeSignals::*signal) const {
  absl::InlinedVector<Duration, kReferenceCount> delays;
  absl::InlinedVector<double, kReferenceCount> late_shares;
  for (const size_t index : indexes) {
    if (estimates_[index].sample_time) {
      delays.push_back((signals_[index].*signal).get_latest_delay());
      late_shares.push_back((signals_[index].*signal).get_late_share());
    }
  }
  if (delays.empty()) {
    return std::nullopt;
  }
  return DelaySignal::Reference{select_median(delays), select_median(late_shares)};
}

void HealthEstimator::record_sample(NodeId node_id, Instant now, const HealthSample& sample) {
  const size_t index = get_index(node_id);
  NodeEstimate& estimate = estimates_[index];
  auto& [response, device, is_reachable] = signals_[index];
  update_round_trip(index, sample.response_delay);

  // However rare the samples are, a verdict takes over 8 late ones, or over 4 long pauses.
  const Duration weight =
      std::min(now - estimate.sample_time.value_or(now),
               std::clamp(sample.response_delay, kSlowPeriod / 8, kSlowPeriod / 4));
  estimate.sample_time = now;
  // A delay that is a small part of every commit's latency justifies no election.
  const Duration overload_delay = is_overloaded(now) ? get_commit_latency(now) / 4 : 0ns;
  const Indexes references = list_reference_indexes(index);
  response.record_sample(sample.response_delay, weight,
                         std::max(kMinLateResponseDelay, overload_delay),
                         compute_reference(references, &NodeSignals::response));
  device.record_sample(sample.device_delay, weight, std::max(kMinLateDeviceDelay, overload_delay),
                       compute_reference(references, &NodeSignals::device));

  estimate.is_inconclusive = response.is_inconclusive() || device.is_inconclusive();
  if (response.is_slow()) {
    estimate.slow_cause =
        response.is_intermittent() ? SlowCause::kPacketLoss : SlowCause::kNetworkDelay;
  } else {
    estimate.slow_cause = device.is_slow() ? SlowCause::kDevice : SlowCause::kNone;
  }
  if (const DelaySignal& signal = response.is_slow() ? response : device;
      signal.is_latest_sample_late()) {
    estimate.slow_delay = signal.get_latest_delay();
    estimate.slow_delay_time = now;
  }
}

void HealthEstimator::update_round_trip(size_t index, Duration sample) {
  Duration& round_trip = estimates_[index].round_trip;
  if (!estimates_[index].sample_time) {
    round_trip = std::min(round_trip, sample);  // The first sample includes a handshake.
  } else if (sample < round_trip) {
    round_trip = (round_trip + sample) / 2;
  } else {
    round_trip += std::min(sample - round_trip, round_trip + 100us) / 4;
  }
  // One long sample can be a pause. Two in a row show that the path has become slower, and the node
  // would otherwise exceed its timeout for dozens of round trips.
  if (!signals_[index].is_reachable) {
    round_trip =
        std::max(round_trip, std::min(signals_[index].response.get_latest_delay(), sample) / 2);
  }
}

void HealthEstimator::set_reachable(NodeId node_id, bool is_reachable) {
  signals_[get_index(node_id)].is_reachable = is_reachable;
}

// An isolated false timeout costs 0.5 ms of detection time. At more than about one a second, as on
// an overloaded machine or an erratic network, the penalty grows until the rate falls. Those of a
// slow node say nothing about the other nodes.
void HealthEstimator::record_false_timeout(NodeId node_id, Instant now) {
  if (!signals_[get_index(node_id)].response.is_slow()) {
    timeout_penalty_ =
        std::min<Duration>(get_timeout_penalty(now) * 3 / 2 + 500us, kMaxTimeoutIncrease);
    timeout_penalty_time_ = now;
  }
}

Duration HealthEstimator::get_timeout_penalty(Instant now) const {
  return std::chrono::duration_cast<Duration>(
      timeout_penalty_ * std::exp2((timeout_penalty_time_ - now) / kTimeoutPenaltyHalfLife));
}

Duration HealthEstimator::get_timeout(const NodeEstimate& estimate, Instant now,
                                      Duration minimum) const {
  // A commit that does not queue takes two round trips and a durable write. Queueing also
  // lengthens the round trip, so only that of a long network counts.
  const Duration queueing_delay =
      get_commit_latency(now) - 2 * std::min<Duration>(estimate.round_trip, 2ms) - 1ms;
  return std::max({minimum, estimate.round_trip * 3 / 2 + 1ms,
                   std::min(8 * queueing_delay, kMaxTimeoutIncrease)}) +
         get_timeout_penalty(now);
}

// The median moves by a fixed ratio, so the writes that one failed node delays barely raise it.
void HealthEstimator::record_commit_latency(Instant now, Duration latency) {
  const Duration median = get_commit_latency(now);
  commit_latency_ = std::max<Duration>(median + (latency > median ? median : -median) / 32, 100us);
  commit_time_ = now;
}

Duration HealthEstimator::get_commit_latency(Instant now) const {
  return Duration(commit_latency_.count() >>
                  std::min<int64_t>((now - commit_time_) / kCommitLatencyHalfLife, 62));
}

bool HealthEstimator::is_overloaded(Instant now) const {
  return get_commit_latency(now) > kOverloadLatency;
}

}  // namespace steadydisk
