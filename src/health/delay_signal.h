#pragma once

#include <algorithm>
#include <bitset>
#include <optional>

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
// A delay or a late share is an outlier above this multiple of the other nodes'.
inline constexpr int kOutlierRatio = 3;

constexpr bool is_delay_late(Duration delay, Duration minimum, Duration reference_delay) {
  return delay > std::max(minimum, kOutlierRatio * reference_delay);
}

// One kind of delay of one node, and the only definition of "slow". A sample is late if
// is_delay_late() holds against other nodes at the same time. The signal is slow while the share
// of time for which it is late is an outlier too.
class DelaySignal {
 public:
  // The medians of the same signal of other nodes.
  struct Reference {
    Duration delay{};
    double late_share = 0;
  };

  // The signal becomes slow only after it has been late throughout `min_late_duration`.
  explicit DelaySignal(Duration min_late_duration) : min_late_duration_(min_late_duration) {}

  // The sample stands for the time `weight`. Without a reference the signal cannot become slow.
  void record_sample(Duration delay, Duration weight, Duration min_late_delay,
                     const std::optional<Reference>& reference);

  Duration get_latest_delay() const { return latest_delay_; }
  double get_late_share() const { return late_share_; }
  bool is_latest_sample_late() const { return late_history_[0]; }
  bool is_slow() const { return is_slow_; }
  // True if at most half of the samples up to the last late one were late.
  bool is_intermittent() const { return is_intermittent_; }
  // True while recent samples contradict is_slow().
  bool is_inconclusive() const;

 private:
  Duration min_late_duration_;
  Duration latest_delay_{};
  double late_share_ = 0;        // An exponential moving average.
  double peak_late_share_ = 0;   // At the last late sample.
  Duration prompt_duration_{};   // The weight of the samples since then.
  Duration late_duration_{};     // The weight of the last consecutive late samples.
  std::bitset<8> late_history_;  // Bit 0 is the latest sample.
  bool is_intermittent_ = false;
  bool is_share_outlier_ = false;  // At the last late sample.
  bool is_slow_ = false;
};

}  // namespace steadydisk
