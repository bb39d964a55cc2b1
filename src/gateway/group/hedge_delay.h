#pragma once

#include <algorithm>

#include "base/time.h"

namespace steadydisk {

// How long a read waits before it asks another member: 1.5 times the recent 90th percentile.
class HedgeDelay {
 public:
  HedgeDelay() = default;
  HedgeDelay(Duration minimum, Duration maximum)
      : minimum_(minimum), maximum_(maximum), percentile_(minimum) {}

  Duration get_delay() const { return percentile_ * 3 / 2; }

  // The steps balance when one latency in ten is above the estimate.
  void record_latency(Duration latency) {
    const Duration step = percentile_ / 128;
    percentile_ = std::clamp<Duration>(percentile_ + (latency > percentile_ ? 9 * step : -step),
                                       minimum_, maximum_);
  }

 private:
  Duration minimum_ = 200us;
  Duration maximum_ = 2s;
  Duration percentile_ = 600us;
};

}  // namespace steadydisk
