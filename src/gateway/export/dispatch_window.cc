#include "gateway/export/dispatch_window.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace steadydisk {
namespace {

using Seconds = std::chrono::duration<double>;

// In cost per second. The lower rate bounds the pause after a piece to 18 ms.
constexpr double kMinRate = 4e6;
constexpr double kBurstRate = 1e9;
constexpr auto kBurstDuration =
    std::chrono::duration_cast<Duration>(Seconds(DispatchWindow::kBurstLimit / kBurstRate));

}  // namespace

Instant DispatchWindow::get_start_time(size_t cost) const {
  const double usage = static_cast<double>(in_flight_cost_ + cost) / limit_;
  if (usage <= 1) {
    return paced_time_;
  }
  return is_empty()
             ? sample_time_ + std::chrono::duration_cast<Duration>(sample_latency_ * (usage - 1))
             : Instant::max();
}

// On a long path, a whole window sent at once would queue behind itself.
void DispatchWindow::add_piece(size_t cost, Instant now) {
  in_flight_cost_ += cost;
  paced_time_ =
      std::max(paced_time_, now - kBurstDuration) +
      std::chrono::duration_cast<Duration>(base_latency_ * (static_cast<double>(cost) / limit_));
}

void DispatchWindow::record_sample(const Sample& sample, Instant now) {
  const Seconds interval = now - std::exchange(sample_time_, now);
  sample_latency_ = std::max<Duration>(sample.latency, 1us);
  base_latency_ = sample.base_latency;
  if (sample.has_backlog || limit_ < kBurstLimit / 2.0) {
    // The part of `interval` beyond the piece's latency and the pause before it was idle.
    const Seconds busy_time =
        sample.latency * std::max(1.0, static_cast<double>(sample.cost) / limit_);
    limited_flows_.add_amount(
        std::min<Seconds>({interval, busy_time, RecentRate::kTimeConstant}).count(), now);
  }
  // Limited flows share one queue, so that the delay does not grow with their number. Small
  // requests yield less, or a busy database would get no more than each of a hundred copies.
  const double relative_size = static_cast<double>(sample.request_bytes) / get_transfer_cost(0);
  const double divisor = std::max(1.0, std::min(limited_flows_.get_rate(now), relative_size));

  // The limit at most halves in one round trip, which keeps the feedback stable.
  const Seconds time_constant = std::max(RecentRate::kTimeConstant, 2 * sample.latency);
  // On a long path, requests notice a queue less, and the limit has further to grow.
  const Seconds excess_delay = sample.latency - sample.base_latency -
                               std::max(sample.tolerated_delay, sample.base_latency / 4);
  limit_ += (queued_cost_ / divisor * interval - static_cast<double>(sample.cost) * excess_delay) /
            time_constant;

  // A limit far above the cost in flight has not been tested against the delay.
  limit_ =
      std::min({limit_, kMaxLimit / (sample.has_backlog ? divisor : 1),
                std::max({double{kBurstLimit}, kBurstRate * Seconds(sample.base_latency).count(),
                          2 * static_cast<double>(in_flight_cost_)})});
  // Under overload, several small pieces must stay in flight to share packets and journal writes.
  limit_ = std::max(limit_, std::min<double>(kMinRate * Seconds(sample_latency_).count(),
                                             get_transfer_cost(kMaxPieceBytes)));
}

void DispatchWindow::remove_piece(size_t cost) {
  STEADYDISK_CHECK(cost <= in_flight_cost_, "cost={} in_flight_cost={}", cost, in_flight_cost_);
  in_flight_cost_ -= cost;
}

}  // namespace steadydisk
