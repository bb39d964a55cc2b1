#include "sched/operation_limiter.h"

#include <algorithm>
#include <utility>

#include "base/rare_path.h"

namespace steadydisk {
namespace {

// The time slice of Linux's blk-throttle.
constexpr Duration kWindowDuration = 100ms;
constexpr double kRaiseFactor = 1.25;
constexpr double kCutFactor = 0.75;
constexpr double kMinUsedFraction = 0.7;
// Fewer background operations than this share of the foreground's are not the cause of a pause.
constexpr double kMinBackgroundShare = 0.25;
// A pause recurs if the rate meets it again within this time of rising.
constexpr Duration kRecurrenceInterval = 4 * kWindowDuration;
constexpr int kHoldFactor = 8;
constexpr Duration kMaxHoldDuration = 60s;

}  // namespace

void OperationLimiter::record_foreground_operation(Instant start_time, Instant end_time,
                                                   bool is_paused) {
  ++foreground_count_;
  // One pause delays many operations.
  if (is_paused && start_time >= pause_end_time_ + kWindowDuration / 2) {
    pause_end_time_ = end_time;
    if (background_rate_ >= std::max(kMinRate, kMinBackgroundShare * foreground_rate_)) {
      cut_rate(end_time);
    }
  }
  if (end_time - window_start_time_ >= kWindowDuration) {
    finish_window(end_time);
  }
}

void OperationLimiter::finish_window(Instant now) {
  const std::chrono::duration<double> duration = now - std::exchange(window_start_time_, now);
  foreground_rate_ = static_cast<double>(std::exchange(foreground_count_, 0)) / duration.count();
  background_rate_ = static_cast<double>(std::exchange(background_count_, 0)) / duration.count();
  if (is_holding(now)) {
    return;
  }
  if (background_rate_ >= kMinUsedFraction * rate_) {
    rate_ *= kRaiseFactor;
  }
  // A device that serves many requests need not start slowly.
  if (now >= hold_end_time_ + kRecurrenceInterval) {
    rate_ = std::max(rate_, foreground_rate_);
  }
}

void OperationLimiter::cut_rate(Instant now) {
  count_rare_path<"sched.operation_rate_cut">();
  rate_ = std::max(kMinRate, kCutFactor * std::clamp(background_rate_, rate_ / 2, rate_));
  hold_duration_ = now < hold_end_time_ + kRecurrenceInterval
                       ? std::clamp(kHoldFactor * hold_duration_, kWindowDuration, kMaxHoldDuration)
                       : kWindowDuration;
  hold_end_time_ = now + hold_duration_;
}

}  // namespace steadydisk
