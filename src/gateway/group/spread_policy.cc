#include "gateway/group/spread_policy.h"

#include <algorithm>

namespace steadydisk {
namespace {

// Detects a burst before it has built a long queue.
constexpr size_t kMaxShortWindowOperationCount = 256;
constexpr Duration kMinShortWindow = 1ms;
// A smaller operation costs as much as one of this size.
constexpr size_t kMinOperationBytes = 4096;
// One loop would only take over the control loop's work.
constexpr size_t kMinUsedLoopCount = 2;
constexpr double kShrinkUtilization = 0.3;
// Of the control loop. The replies are about a third of its work.
constexpr double kReplyStartUtilization = 0.8;
constexpr double kReplyStopUtilization = 0.4;

}  // namespace

void SpreadPolicy::set_loops(size_t loop_count, std::function<Duration()> sum_busy_time) {
  loop_count_ = loop_count;
  sum_busy_time_ = std::move(sum_busy_time);
  short_window_start_ = {loop_.get_time(), loop_.get_stall_detector().get_busy_time()};
}

void SpreadPolicy::record_operation(size_t size_bytes) {
  totals_.time = loop_.get_stall_detector().get_last_end_time();
  if (used_loop_count_ > 0 && totals_.time - long_window_start_.time >= options_.stop_window) {
    remove_loops(measure_load(long_window_start_));
    short_window_start_ = long_window_start_;
  }
  const bool is_burst = totals_.operation_count - short_window_start_.operation_count >=
                        kMaxShortWindowOperationCount;
  if (totals_.time - short_window_start_.time >=
      (is_burst ? kMinShortWindow : options_.start_window)) {
    add_loops(measure_load(short_window_start_));
  }
  ++totals_.operation_count;
  totals_.size_bytes += std::max(size_bytes, kMinOperationBytes);
}

SpreadPolicy::Load SpreadPolicy::measure_load(Sample& start) {
  totals_.control_busy_time = loop_.get_stall_detector().get_busy_time();
  totals_.other_busy_time = sum_busy_time_();
  const Sample previous = std::exchange(start, totals_);
  const std::chrono::duration<double> elapsed = totals_.time - previous.time;
  return {(totals_.control_busy_time - previous.control_busy_time) / elapsed,
          (totals_.other_busy_time - previous.other_busy_time) /
              (elapsed * std::max<size_t>(used_loop_count_, 1)),
          static_cast<double>(totals_.size_bytes - previous.size_bytes) / elapsed.count()};
}

void SpreadPolicy::add_loops(const Load& load) {
  if (used_loop_count_ > 0) {
    is_control_loop_busy_ |= load.control_utilization >= kReplyStartUtilization;
    if (load.other_utilization >= options_.growth_utilization) {
      used_loop_count_ = std::min(2 * used_loop_count_, loop_count_);
    }
  } else if (load.control_utilization >= options_.start_utilization ||
             load.bytes_per_second >= options_.start_bytes_per_second) {
    const bool has_stopped_too_early = totals_.time - change_time_ < 2 * options_.stop_window;
    hold_time_ = has_stopped_too_early ? std::max(std::min(4 * hold_time_, options_.max_hold_time),
                                                  options_.stop_window)
                                       : options_.stop_window;
    used_loop_count_ = std::min(kMinUsedLoopCount, loop_count_);
    is_control_loop_busy_ = false;
    change_time_ = totals_.time;
    peak_bytes_per_second_ = 0;
    long_window_start_ = totals_;
  }
}

// The cost of an operation depends on its batch, so no utilization shows whether the control loop
// alone would suffice. The policy tries that, with a backoff.
void SpreadPolicy::remove_loops(const Load& load) {
  is_control_loop_busy_ &= load.control_utilization >= kReplyStopUtilization;
  peak_bytes_per_second_ = std::max(peak_bytes_per_second_, load.bytes_per_second);
  if (load.bytes_per_second < options_.start_bytes_per_second / 2 &&
      (load.bytes_per_second < peak_bytes_per_second_ / 2 ||
       totals_.time - change_time_ >= hold_time_)) {
    used_loop_count_ = 0;
    change_time_ = totals_.time;
  } else if (load.other_utilization < kShrinkUtilization && used_loop_count_ > kMinUsedLoopCount) {
    used_loop_count_ = std::max(used_loop_count_ / 2, kMinUsedLoopCount);
  }
}

}  // namespace steadydisk
