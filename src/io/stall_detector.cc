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
  record_load(duration, end_time);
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

void StallDetector::record_load(Duration duration, Instant end_time) {
  const auto nanoseconds = static_cast<double>(duration.count());
  window_.busy_nanoseconds += nanoseconds;
  window_.squared_nanoseconds += nanoseconds * nanoseconds;
  if (end_time - window_.start_time < kLoadWindow) {
    return;
  }
  const auto window_nanoseconds = static_cast<double>((end_time - window_.start_time).count());
  load_ = {.utilization = window_.busy_nanoseconds / window_nanoseconds,
           .mean_delay = Duration(
               static_cast<int64_t>(window_.squared_nanoseconds / (2 * window_nanoseconds)))};
  window_ = {.start_time = end_time};
}

Duration StallDetector::get_stall_duration_since(Instant start_time) const {
  return stall_end_time_ > start_time ? stall_end_time_ - stall_start_time_ : Duration::zero();
}

}  // namespace steadydisk
