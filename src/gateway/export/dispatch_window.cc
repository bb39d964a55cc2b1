#include "gateway/export/dispatch_window.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "client/recent_rate.h"
#include "gateway/group/base_latency.h"

namespace steadydisk {
namespace {

using Seconds = std::chrono::duration<double>;

// In cost per second. It bounds the pause after a piece to 18 ms.
constexpr double kMinRate = 4e6;
constexpr size_t kPieceCost = get_transfer_cost(kMaxPieceBytes);

}  // namespace

Instant DispatchWindow::get_start_time(size_t cost) const {
  if (probe_piece_count_ > 0 && !is_empty() && in_flight_cost_ + cost > kPieceCost) {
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

// On a long path, a whole window sent at once would queue behind itself.
void DispatchWindow::add_piece(size_t cost, Instant now) {
  in_flight_cost_ += cost;
  dispatched_cost_ = in_flight_cost_;
  probe_piece_count_ -= probe_piece_count_ > 0 ? 1 : 0;
  paced_time_ = std::max(paced_time_, now - sample_.tolerated_delay) +
                std::chrono::duration_cast<Duration>(sample_.base_latency *
                                                     (static_cast<double>(cost) / limit_));
}

// A queue that never drains would count as base latency, and the limit would grow on top of it. So,
// as in BBR, a flow with a lasting backlog sends a lone piece to each group once in each period.
// The flows of a gateway do so at the same time.
void DispatchWindow::schedule_probe(Instant now) {
  const Duration period = BaseLatency::get_period(sample_.base_latency);
  if (!sample_.has_backlog) {
    probe_time_ = std::max(probe_time_, now + RecentRate::kTimeConstant);
  } else if (now >= probe_time_ && limit_ > kPieceCost) {
    probe_piece_count_ = kGroupsPerStripe + 1;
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
    adapt_limit(sample_, interval);
  }
  // Under overload, several small pieces must stay in flight to share packets and journal writes.
  limit_ =
      std::max(limit_, std::min<double>(kMinRate * Seconds(sample_.latency).count(), kPieceCost));
}

void DispatchWindow::adapt_limit(const Sample& sample, Duration interval) {
  // Limited flows share one queue, so that the delay does not grow with their number. Small
  // requests yield less, or a busy database would get no more than each of a hundred copies.
  const double relative_size = static_cast<double>(sample.request_bytes) / get_transfer_cost(0);
  const double divisor = std::max(1.0, std::min(sample.flow_count, relative_size));

  // The limit at most halves in one round, which keeps the feedback stable. It follows small
  // requests more slowly, so a short disturbance does not throttle a busy database.
  const auto cost = static_cast<double>(sample.cost);
  const Seconds round_time = sample_.latency * std::max(1.0, cost / limit_);
  const Seconds time_constant = std::max(
      2 * round_time, std::min<Seconds>(round_time * kBurstLimit /
                                            std::max(sample.request_bytes, get_transfer_cost(0)),
                                        RecentRate::kTimeConstant));
  // On a long path, requests notice a queue less, and the limit has further to grow.
  const Seconds excess_delay = sample.latency - sample.base_latency -
                               std::max(sample.tolerated_delay, sample.base_latency / 4);
  limit_ += (queued_cost_ / divisor * Seconds(interval) - cost * excess_delay) / time_constant;

  // A limit far above the cost in flight has not been tested against the delay.
  const auto tested_limit =
      static_cast<double>(std::clamp(2 * dispatched_cost_, kBurstLimit, kMaxLimit));
  limit_ = std::min(limit_, sample.has_backlog ? kMaxLimit / divisor : tested_limit);
}

void DispatchWindow::remove_piece(size_t cost) {
  STEADYDISK_CHECK(cost <= in_flight_cost_, "cost={} in_flight_cost={}", cost, in_flight_cost_);
  in_flight_cost_ -= cost;
}

}  // namespace steadydisk
