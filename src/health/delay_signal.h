#pragma once

#include <algorithm>

#include "base/time.h"

namespace steadydisk {

// A node is slow once it has been late for this long: five times the stall of a healthy device.
// The other periods of health estimation derive from it.
inline constexpr Duration kSlowPeriod = 100ms;
// Between two samples of a node, normally and while its estimate is inconclusive.
inline constexpr Duration kSamplingInterval = kSlowPeriod;
inline constexpr Duration kFastSamplingInterval = kSlowPeriod / 10;

// Shorter delays are never late. A write crosses its primary's link and event loop in two round
// trips, and needs no particular device.
inline constexpr Duration kMinLateResponseDelay = 1ms;
inline constexpr Duration kMinLateDeviceDelay = 3ms;
// A measurement is an outlier above this multiple of the other nodes'.
inline constexpr int kOutlierRatio = 3;

constexpr Duration compute_late_threshold(Duration minimum, Duration reference_delay) {
  return std::max(minimum, kOutlierRatio * reference_delay);
}

// The delays of one node, and the definition of "slow". A sample is late or prompt, and consecutive
// samples of one kind form a run.
class DelaySignal {
 public:
  struct Thresholds {
    Duration late_delay{};  // A longer sample is late.
    Duration late_run_duration{};
    double reference_stall_score = 0;  // The median of other nodes.
  };

  void record_sample(Instant now, Duration delay, const Thresholds& thresholds);

  // From a late run of late_run_duration until a prompt run of twice that.
  bool is_constantly_late() const { return is_constantly_late_; }
  // From a stall score above 1 + kOutlierRatio * reference_stall_score until half of that.
  bool is_intermittently_late() const { return is_intermittently_late_; }
  // A moving average over all samples, of the delay of each late run's first sample. Its unit is a
  // fifth of late_delay, so at 1 the stalls about double the mean delay.
  double get_stall_score() const { return stall_score_; }
  bool is_latest_sample_late() const { return is_run_late_; }
  // True while recent samples contradict the verdict.
  bool is_inconclusive() const;

 private:
  bool is_run_late_ = false;
  uint64_t run_sample_count_ = 0;
  Instant run_start_time_;
  double stall_score_ = 0;
  // A node on which the last stall recurs within this many samples becomes intermittently late.
  double recurrence_sample_count_ = 0;
  bool is_constantly_late_ = false;
  bool is_intermittently_late_ = false;
};

}  // namespace steadydisk
