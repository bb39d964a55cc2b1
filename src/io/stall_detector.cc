#include "io/stall_detector.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

namespace steadydisk {
namespace {

constexpr Duration kWarningThreshold = 10ms;
constexpr Duration kWarningInterval = 1s;

}  // namespace

void StallDetector::begin_iteration(Instant due_time) {
  due_time_ = std::max(due_time, last_end_time_);
}

void StallDetector::record_iteration(Instant due_time, Instant end_time) {
  // A timer that stays overdue for several iterations counts once.
  due_time = std::max(due_time, std::exchange(last_end_time_, end_time));
  const Duration duration = end_time - due_time;
  iteration_latency_.record(duration);
  busy_time_ += duration;
  record_load(duration, end_time);
  if (duration < kStallThreshold) {
    return;
  }
  ++stall_count_;
  if (due_time > stalls_[0].end_time) {
    std::shift_right(stalls_.begin(), stalls_.end(), 1);
    stalls_[0].start_time = due_time;
  }
  stalls_[0].end_time = end_time;
  stalled_due_times_ = {std::max(stalled_due_times_[1], stalls_[0].start_time), due_time};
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
  Duration duration{};
  for (const Stall& stall : stalls_) {
    if (stall.end_time <= start_time - kStallThreshold / 2) {
      break;
    }
    duration += stall.end_time - stall.start_time;
  }
  return duration;
}

Instant StallDetector::get_earliest_arrival_time(Instant now) const {
  // The input that has accumulated takes several iterations to read.
  if (stall_count_ > 0 && std::min(now, due_time_) - stalls_[0].end_time < kStallThreshold) {
    return stalled_due_times_[0];
  }
  return now - kStallThreshold >= due_time_ ? due_time_ : now;
}

Instant StallDetector::get_departure_time(Instant time) const {
  for (const Stall& stall : stalls_) {
    if (time >= stall.start_time) {
      return std::max(time, stall.end_time);
    }
  }
  return time;
}

Duration StallDetector::get_stall_overlap(Instant start_time, Instant end_time) const {
  Duration overlap{};
  for (const Stall& stall : stalls_) {
    overlap += std::max(Duration::zero(), std::min(end_time, stall.end_time) -
                                              std::max(start_time, stall.start_time));
  }
  return overlap;
}

}  // namespace steadydisk
