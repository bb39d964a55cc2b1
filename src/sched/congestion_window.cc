#include "sched/congestion_window.h"

#include <algorithm>
#include <utility>

namespace steadydisk {
namespace {

// After this long without a sample, or with a limit of one, the path may have changed.
constexpr Duration kBaseLifetime = 10s;

}  // namespace

bool CongestionWindow::record_sample(const Sample& sample, Instant now) {
  if (now >= base_expiry_time_) {
    *this = {};
    base_latency_ = Duration::max();
  }
  if (limit_ > 1 || sample.latency < base_latency_) {
    base_expiry_time_ = now + kBaseLifetime;
  }
  base_latency_ = std::min(base_latency_, sample.latency);
  // The first `limit_` samples of a round do not yet show the effect of the last change.
  if (++round_sample_count_ > limit_) {
    round_latency_ = std::min(round_latency_, sample.latency);
  }
  if (round_sample_count_ < 2 * limit_) {
    return false;
  }
  round_sample_count_ = 0;
  if (std::exchange(round_latency_, Duration::max()) - base_latency_ > sample.max_queueing_delay) {
    limit_ = std::max<size_t>(1, limit_ * 3 / 4);
    return true;
  }
  limit_ += sample.has_demand ? 1 + limit_ / 8 : 0;
  return false;
}

}  // namespace steadydisk
