#include "health/delay_signal.h"

#include <utility>

namespace steadydisk {
namespace {

constexpr double kAveragedSampleCount = 200;
constexpr double kStallOfLateDelay = 5;  // kMinLateResponseDelay is five healthy round trips.
// However long the stalls are, a verdict takes three.
constexpr double kMaxStall = 0.4 * kAveragedSampleCount;

}  // namespace

void DelaySignal::record_sample(Instant now, Duration delay, const Thresholds& thresholds) {
  const bool is_late = delay > thresholds.late_delay;
  double stall = 0;
  if (std::exchange(is_run_late_, is_late) != is_late) {
    run_start_time_ = now;
    run_sample_count_ = 0;
    stall = is_late ? std::min(kStallOfLateDelay * delay / thresholds.late_delay, kMaxStall) : 0;
  }
  // Sparse samples can be late in a row by chance. Very long ones cannot, and take long to collect.
  const uint64_t min_sample_count = is_late && delay > thresholds.late_run_duration ? 3 : 5;
  if (++run_sample_count_ >= min_sample_count &&
      now - run_start_time_ >= (is_late ? 1 : 2) * thresholds.late_run_duration) {
    is_constantly_late_ = is_late;
  }

  const double slow_score = 1 + kOutlierRatio * thresholds.reference_stall_score;
  // The upper bound limits the number of samples that a recovery takes.
  stall_score_ =
      std::min(stall_score_ + (stall - stall_score_) / kAveragedSampleCount, 2 * slow_score);
  is_intermittently_late_ = stall_score_ > (is_intermittently_late_ ? slow_score / 2 : slow_score);
  recurrence_sample_count_ = std::max(recurrence_sample_count_ - 1, stall / slow_score);
}

bool DelaySignal::is_inconclusive() const {
  return is_constantly_late_ || is_intermittently_late_
             ? !is_run_late_
             : is_run_late_ || recurrence_sample_count_ > 0;
}

}  // namespace steadydisk
