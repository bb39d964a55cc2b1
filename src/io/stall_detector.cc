#include "io/stall_detector.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

namespace steadydisk {
namespace {

constexpr Duration kWarningThreshold = 10ms;
constexpr Duration kWarningInterval = 1s;

}  // namespace

void StallDetector::record_iteration(Instant due_time, Instant end_time) {
  // A timer that stays overdue for several iterations counts once.
  due_time = std::max(due_time, std::exchange(last_end_time_, end_time));
  const Duration duration = end_time - due_time;
  iteration_latency_.record(duration);
  if (duration < kStallThreshold) {
    return;
  }
  ++stall_count_;
  if (due_time > stall_end_time_) {
    stall_start_time_ = due_time;
  }
  stall_end_time_ = end_time;
  if (duration >= kWarningThreshold && end_time >= next_warning_time_) {
    next_warning_time_ = end_time + kWarningInterval;
    spdlog::warn("event loop stalled: duration_us={} stall_count={}", duration / 1us, stall_count_);
  }
}

Duration StallDetector::get_stall_duration_since(Instant start_time) const {
  return stall_end_time_ > start_time ? stall_end_time_ - stall_start_time_ : Duration::zero();
}

}  // namespace steadydisk
