#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "base/time.h"

namespace steadydisk {

// One step of an estimate that settles where one sample in `rise_ratio` + 1 is above it. An outlier
// moves it no further than any other sample.
constexpr Duration step_quantile(Duration estimate, Duration sample, int rise_ratio,
                                 int step_divisor) {
  const Duration step = estimate / step_divisor;
  return estimate + (sample > estimate ? rise_ratio * step : -step);
}

// The 95th percentile of one peer's recent round trips. Their times must not depend on the peer's
// faults, so that its pauses count only by their share of the time.
class RoundTripTail {
 public:
  void record_sample(Instant now, Duration round_trip);
  Duration get_delay(Instant now) const { return now - sample_time_ < kMaxAge ? delay_ : 0ns; }

 private:
  static constexpr Duration kMaxAge = 30s;

  Duration delay_{};
  Instant sample_time_;
  size_t sample_count_ = 0;
  std::array<uint32_t, 64> samples_us_{};
};

}  // namespace steadydisk
