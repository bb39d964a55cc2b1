#pragma once

#include <cstdint>

#include "base/time.h"

namespace steadydisk {

// The highest `sensitive_request_rate` of recent Pings or Pongs, in requests per second.
class PeakRequestRate {
 public:
  void record_rate(uint32_t rate, Instant now) {
    if (rate >= get_rate(now)) {
      rate_ = rate;
      expiry_time_ = now + kLifetime;
    }
  }
  uint32_t get_rate(Instant now) const { return now < expiry_time_ ? rate_ : 0; }

 private:
  // Covers two of the intervals at which a client with requests pings a node.
  static constexpr Duration kLifetime = 250ms;

  uint32_t rate_ = 0;
  Instant expiry_time_;
};

}  // namespace steadydisk
