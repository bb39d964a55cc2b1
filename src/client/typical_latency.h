#pragma once

#include <algorithm>

#include "base/time.h"

namespace steadydisk {

// A running estimate of the median of recent latencies. It moves by a fixed ratio for each sample,
// so the writes that one failed node delays barely raise it. Without samples it decays.
class TypicalLatency {
 public:
  void record_latency(Instant now, Duration latency) {
    const Duration estimate = get_estimate(now);
    median_ =
        std::max<Duration>(estimate + (latency > estimate ? estimate : -estimate) / 32, 100us);
    sample_time_ = now;
  }

  Duration get_estimate(Instant now) const {
    return Duration(median_.count() >> std::min<int64_t>((now - sample_time_) / kHalfLife, 62));
  }

 private:
  static constexpr Duration kHalfLife = 500ms;

  Duration median_{};
  Instant sample_time_;
};

}  // namespace steadydisk
