#include "gateway/dispatch/dispatch_window.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/check.h"
#include "client/recent_rate.h"
#include "gateway/dispatch/base_latency.h"
#include "group/layout.h"

namespace steadydisk {
namespace {

using Seconds = std::chrono::duration<double>;

// In cost per second. It bounds the pause after a piece to 18 ms.
constexpr double kMinRate = 4e6;
constexpr size_t kPieceCost = get_transfer_cost(kMaxPieceBytes);
// A flow is backlogged while over a third of its recent requests have waited. The backlog of a
// pause must hold over two seconds of its traffic for that.
constexpr double kWaitingRequestWeight = -2;
// The window allows twice the base load, so that a backlog drains, in requests of 8 KiB.
constexpr double kBaseRequestCost = 2 * get_transfer_cost(8 << 10);
// Bounds the queue if the cluster cannot serve even the base loads.
constexpr double kMaxBaseSeconds = 0.5;
// Of Sample::overload_ratio: the gateway keeps half as much queued as its SharedWindow may.
constexpr double kMaxUncongestedRatio = 0.25;

}  // namespace

Instant DispatchWindow::get_start_time(size_t cost) const {
  if (probe_piece_count_ > 0 && !is_empty() && in_flight_cost_ + cost > probe_limit_) {
    return Instant::max();
  }
  const double usage = static_cast<double>(in_flight_cost_ + cost) / limit_;
  if (usage <= 1) {
    return paced_time_;
  }
  return is_empty()
             ? sample_time_ + std::chrono::duration_cast<Duration>(sample_.latency * (usage - 1))
             : Instant::max();
}

void DispatchWindow::record_arrival(size_t cost, bool has_backlog, Instant now) {
  const bool is_waiting = has_backlog || in_flight_cost_ + cost > get_limit();
  wait_balance_.add_amount(is_waiting ? kWaitingRequestWeight : 1, now);
  base_load_.record_request(is_waiting, sample_.overload_ratio > kMaxUncongestedRatio, now);
}

bool DispatchWindow::is_excess(Instant now) const {
  return wait_balance_.is_negative() &&
         cost_rate_.get_rate(now) >= kBaseRequestCost * base_load_.get_rate();
}

// On a long path, a whole window sent at once would queue behind itself.
void DispatchWindow::add_piece(size_t cost, Instant now) {
  in_flight_cost_ += cost;
  dispatched_cost_ = in_flight_cost_;
  cost_rate_.add_amount(static_cast<double>(cost), now);
  probe_piece_count_ -= probe_piece_count_ > 0 ? 1 : 0;
  paced_time_ = std::max(paced_time_, now - sample_.tolerated_delay) +
                std::chrono::duration_cast<Duration>(sample_.base_latency *
                                                     (static_cast<double>(cost) / limit_));
}

// A queue that never drains would count as base latency, and the limit would grow on top of it. So,
// as in BBR, a flow with a lasting backlog sends a piece to each group once in each period, with
// less in flight than the path holds without a queue. The flows of a gateway do so at the same
// time.
void DispatchWindow::schedule_probe(Instant now) {
  const Duration period = BaseLatency::get_period(sample_.base_latency);
  if (!sample_.has_backlog) {
    probe_time_ = std::max(probe_time_, now + RecentRate::kTimeConstant);
  } else if (now >= probe_time_ && limit_ > kPieceCost) {
    probe_piece_count_ = kGroupsPerStripe + 1;
    const double path_cost = limit_ * (Seconds(sample_.base_latency) / sample_.latency);
    probe_limit_ =
        static_cast<size_t>(std::max<double>(kPieceCost, (path_cost - 2 * queued_cost_) * 3 / 4));
    // The samples after the probe see a short queue, and add this again.
    limit_ -= std::min(queued_cost_, limit_ / 2);
    probe_time_ = now + period - now.time_since_epoch() % period;
  }
}

void DispatchWindow::record_sample(const Sample& sample, Instant now) {
  const Duration interval = now - std::exchange(sample_time_, now);
  schedule_probe(now);
  sample_ = sample;
  sample_.latency = std::max<Duration>(sample.latency, 1us);
  if (probe_piece_count_ == 0) {
    adapt_limit(sample_, interval, now);
  }
  limit_ = std::max(limit_, compute_min_limit());
}

double DispatchWindow::compute_min_limit() const {
  const double seconds = Seconds(sample_.latency).count();
  // The square root is the standard deviation of the count in flight under Poisson arrivals.
  const double base_count = base_load_.get_rate() * std::min(seconds, kMaxBaseSeconds);
  const double base_cost = kBaseRequestCost * (base_count + std::sqrt(base_count));
  // Under overload, several small pieces must stay in flight to share packets and journal writes.
  return std::max(flow_count_ * std::min<double>(kMinRate * seconds, kPieceCost),
                  std::min<double>(base_cost, kMaxLimit));
}

void DispatchWindow::adapt_limit(const Sample& sample, Duration interval, Instant now) {
  // Limited flows share one queue, so that the delay does not grow with their number. Small
  // requests yield less, or a busy database would get no more than each of a hundred copies.
  const double divisor = std::clamp(sample.flow_count, 1.0, sample.get_relative_size());
  // The small requests of a few busy volumes spread over their groups, each of which has a queue.
  // An excess flow fills these queues, of which kReplicaCount nodes have only one for writes.
  const double added_node_count = static_cast<double>(sample.node_count) - kReplicaCount;
  const double queue_count = is_excess(now)
                                 ? std::clamp<double>(1 + added_node_count, 1, kGroupsPerStripe)
                                 : kGroupsPerStripe;
  const double group_factor = queue_count / std::max(sample.get_relative_size(), sample.flow_count);
  const double share = queued_cost_ * std::max(group_factor, sample.get_path_factor()) /
                       std::max(divisor, sample.overload_ratio);

  // The limit at most halves in one round, which keeps the feedback stable. It follows small
  // requests more slowly, so a short disturbance does not throttle a busy database.
  const auto cost = static_cast<double>(sample.cost);
  const Seconds round_time = sample_.latency * std::max(1.0, cost / limit_);
  const Seconds time_constant = std::max(
      2 * round_time, std::min<Seconds>(round_time * kBurstLimit /
                                            std::max(sample.request_bytes, get_transfer_cost(0)),
                                        RecentRate::kTimeConstant));
  limit_ += (share * Seconds(interval) - cost * sample.get_excess_delay()) / time_constant;

  // A limit far above the cost in flight has not been tested against the delay.
  const auto tested_limit =
      static_cast<double>(std::clamp(2 * dispatched_cost_, kBurstLimit, kMaxLimit));
  limit_ = std::min(limit_, sample.has_backlog ? kMaxLimit / std::floor(divisor) : tested_limit);
}

void DispatchWindow::remove_piece(size_t cost) {
  STEADYDISK_CHECK(cost <= in_flight_cost_, "cost={} in_flight_cost={}", cost, in_flight_cost_);
  in_flight_cost_ -= cost;
}

}  // namespace steadydisk
