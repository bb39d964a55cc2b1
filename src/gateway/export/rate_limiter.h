#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>

#include "base/time.h"

namespace steadydisk {

// A token bucket that may go into debt, so that it admits a request of any size.
class RateLimiter {
 public:
  // When the debt is repaid.
  Instant get_ready_time() const { return ready_time_; }
  // `rate` is in tokens per second, and zero is unlimited. A debt is repaid at the new rate.
  void set_rate(double rate, Instant now) {
    const double debt = std::max(ready_time_ - now, -kBurstDuration) / 1.0s * rate_;
    rate_ = rate;
    ready_time_ = now;
    charge_tokens(debt, now);
  }
  void charge_tokens(double count, Instant now) {
    ready_time_ = std::max(ready_time_, now - kBurstDuration) +
                  Duration(rate_ > 0 ? std::llround(count / rate_ * 1e9) : 0);
  }
  void forgive_debt(Instant now) { ready_time_ = std::min(ready_time_, now); }

 private:
  // An idle volume saves the tokens of this period, so a load below its limit rarely waits.
  static constexpr Duration kBurstDuration = 100ms;

  double rate_ = 0;
  Instant ready_time_;
};

}  // namespace steadydisk
