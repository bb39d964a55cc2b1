#pragma once

#include <algorithm>

#include "health/delay_quantile.h"

namespace steadydisk {

// How long a read waits before it asks another member: 1.5 times the recent 90th percentile.
class HedgeDelay {
 public:
  HedgeDelay() = default;
  HedgeDelay(Duration minimum, Duration maximum)
      : minimum_(minimum), maximum_(maximum), percentile_(minimum) {}

  Duration get_delay() const { return percentile_ * 3 / 2; }

  void record_latency(Duration latency) {
    percentile_ =
        std::clamp(step_quantile(percentile_, latency, /*rise_ratio=*/9, /*step_divisor=*/128),
                   minimum_, maximum_);
  }

 private:
  Duration minimum_ = 200us;
  Duration maximum_ = 2s;
  Duration percentile_ = 600us;
};

}  // namespace steadydisk
