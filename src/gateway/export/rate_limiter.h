#pragma once

#include <cstdint>

#include "base/time.h"

namespace steadydisk {

// A token bucket that may go into debt, so that it admits a request of any size.
class RateLimiter {
 public:
  // `rate` is in tokens per second, and zero is unlimited. A debt is repaid at the new rate.
  void set_rate(uint64_t rate, Instant now);
  bool is_limited() const { return rate_ > 0; }

  // The time until the debt is repaid.
  Duration get_delay(Instant now) const;
  void charge_tokens(uint64_t count, Instant now);

 private:
  double get_balance(Instant now) const;

  double rate_ = 0;
  double balance_ = 0;
  Instant balance_time_;
};

}  // namespace steadydisk
