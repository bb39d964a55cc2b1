#include "sched/feedback_controller.h"

#include <algorithm>

#include "io/stall_detector.h"

namespace steadydisk {
namespace {

constexpr double kBaselineQuantile = 0.95;
// The relative change of the estimate for one sample. It starts high, to converge quickly.
constexpr double kMinBaselineGain = 0.01;
constexpr double kMaxBaselineGain = 0.5;
// An operation is slow if it exceeds the baseline tail by the delay budget.
constexpr double kDelayBudgetFraction = 0.1;
// A noisy device's tail hides what background work adds, so the median is bounded too.
constexpr double kMedianFactor = 1.25;

constexpr Duration kWindowDuration = StallDetector::kLoadWindow;
constexpr uint32_t kMinWindowSamples = 100;
constexpr Duration kMaxWindowDuration = 250ms;

// Bounds on the share of operations that background work made slow.
constexpr double kRaiseBelowFraction = 0.01;
constexpr double kCutAboveFraction = 0.02;
constexpr double kHalveAboveFraction = 0.08;
constexpr double kRaiseFactor = 1.15;
constexpr double kCutFactor = 0.8;
constexpr double kDecayFactor = 0.95;
constexpr double kMinUsedFraction = 0.7;

// One slow operation may have met a step. Two in a row show a queue.
constexpr uint32_t kQueueingSlowCount = 2;

// Paced steps are too small to silence a device for this long.
constexpr Duration kMinStallDuration = 5ms;
constexpr Duration kMinPauseDuration = 3ms;

}  // namespace

void FeedbackController::Baseline::record_latency(Duration latency) {
  const auto nanoseconds = static_cast<double>(std::max<Duration>(latency, 1us).count());
  if (sample_count++ == 0) {
    tail_nanoseconds = median_nanoseconds = nanoseconds;
  }
  const double gain =
      std::clamp(20.0 / static_cast<double>(sample_count), kMinBaselineGain, kMaxBaselineGain);
  tail_nanoseconds *=
      1 + gain * (nanoseconds > tail_nanoseconds ? kBaselineQuantile : kBaselineQuantile - 1);
  median_nanoseconds *= 1 + gain * (nanoseconds > median_nanoseconds ? 0.5 : -0.5);
}

// An operation can wait for one step at any rate. Only a longer wait shows that the rate is too
// high.
Duration FeedbackController::get_delay_budget(const Baseline& baseline) const {
  return budget_factor_ *
         std::max(step_duration_,
                  Duration(static_cast<int64_t>(kDelayBudgetFraction * baseline.tail_nanoseconds)));
}

bool FeedbackController::is_queueing() const {
  return consecutive_slow_count_ >= kQueueingSlowCount;
}

bool FeedbackController::is_pause(DeviceOperation operation, Duration latency) const {
  const Baseline& baseline = baselines_.at(static_cast<size_t>(operation));
  return baseline.sample_count > 0 &&
         static_cast<double>((latency - kMinPauseDuration).count()) > 2 * baseline.tail_nanoseconds;
}

void FeedbackController::record_sample(const Sample& sample) {
  Baseline& baseline = baselines_.at(static_cast<size_t>(sample.operation));
  if (is_stall_sample(sample, baseline)) {
    return;
  }
  const Duration tail(static_cast<int64_t>(baseline.tail_nanoseconds));
  const bool is_slow =
      baseline.sample_count > 0 && sample.latency > tail + get_delay_budget(baseline);
  consecutive_slow_count_ = is_slow ? consecutive_slow_count_ + 1 : 0;
  const Duration median(static_cast<int64_t>(baseline.median_nanoseconds));
  window_.above_median_count +=
      sample.overlaps_background &&
              sample.latency > median * kMedianFactor + budget_factor_ * step_duration_ / 2
          ? 1
          : 0;
  // If every operation overlaps a step, as on a slow device, the baseline can only come from those
  // at the minimum rate.
  if (!sample.overlaps_background || rate_ <= min_rate_ || baseline.sample_count < 100) {
    baseline.record_latency(sample.latency);
  }

  if (window_.sample_count++ == 0) {
    window_.start_time = sample.end_time;
  }
  window_.slow_count += is_slow ? 1 : 0;
  window_.overlapping_count += sample.overlaps_background ? 1 : 0;
  window_.overlapping_slow_count += is_slow && sample.overlaps_background ? 1 : 0;
  const Duration age = sample.end_time - window_.start_time;
  if (age >= (window_.sample_count >= kMinWindowSamples ? kWindowDuration : kMaxWindowDuration)) {
    finish_window(sample.end_time);
  }
}

// A stall is a long time in which an operation was pending and none completed. Every operation
// that started before its end says nothing about background work.
bool FeedbackController::is_stall_sample(const Sample& sample, const Baseline& baseline) {
  const Instant start_time = sample.end_time - sample.latency;
  const Duration silence = sample.end_time - std::max(start_time, last_sample_time_);
  last_sample_time_ = sample.end_time;
  if (baseline.sample_count > 0 && silence >= kMinStallDuration &&
      static_cast<double>(silence.count()) > 2 * baseline.tail_nanoseconds) {
    stall_end_time_ = sample.end_time;
  }
  return start_time < stall_end_time_;
}

// Operations that overlapped no step show how many would have been slow anyway.
double FeedbackController::get_excess_slow_fraction() const {
  const uint32_t control_count = window_.sample_count - window_.overlapping_count;
  const double control_fraction =
      static_cast<double>(window_.slow_count - window_.overlapping_slow_count) /
      std::max(control_count, kMinWindowSamples / 4);
  return (window_.overlapping_slow_count - control_fraction * window_.overlapping_count) /
         std::max(window_.sample_count, kMinWindowSamples);
}

void FeedbackController::finish_window(Instant now) {
  const double excess = get_excess_slow_fraction();
  const double used_rate =
      window_.used_bytes / std::chrono::duration<double>(now - window_.start_time).count();
  const bool is_median_high =
      2 * window_.above_median_count > std::max(window_.overlapping_count, kMinWindowSamples / 4);
  if (excess > kCutAboveFraction || is_median_high) {
    rate_ = std::max(min_rate_, rate_ * (excess > kHalveAboveFraction ? 0.5 : kCutFactor));
    reason_ = rate_ > min_rate_ ? LimitReason::kForegroundLatency : LimitReason::kFloor;
  } else if (used_rate < kMinUsedFraction * rate_) {
    // An unused limit has not been tested, so it returns to its initial value.
    rate_ = std::clamp(initial_rate_, rate_ * kDecayFactor, rate_ / kDecayFactor);
    reason_ = LimitReason::kDemand;
  } else if (excess <= kRaiseBelowFraction) {
    rate_ *= kRaiseFactor;
    reason_ = LimitReason::kProbing;
  } else {
    reason_ = LimitReason::kForegroundLatency;
  }
  step_duration_ =
      std::clamp(window_.max_step_duration, min_step_duration_, 2 * min_step_duration_);
  window_ = {};
}

}  // namespace steadydisk
