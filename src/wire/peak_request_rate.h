#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>

#include "base/time.h"

namespace steadydisk {

// The highest `sensitive_request_rate` of recent Pings or Pongs, in requests per second.
class PeakRequestRate {
 public:
  void record_rate(uint32_t rate, Instant now) {
    while (!reports_.empty() && reports_.front().expiry_time <= now) {
      reports_.pop_front();
    }
    while (!reports_.empty() && reports_.back().rate <= rate) {
      reports_.pop_back();
    }
    reports_.push_back({rate, now + kLifetime});
  }
  uint32_t get_rate(Instant now) const {
    const auto peak = std::ranges::upper_bound(reports_, now, {}, &Report::expiry_time);
    return peak != reports_.end() ? peak->rate : 0;
  }

 private:
  // Covers two of the intervals at which a client with requests pings a node.
  static constexpr Duration kLifetime = 250ms;

  struct Report {
    uint32_t rate = 0;
    Instant expiry_time;
  };

  // Oldest first, with decreasing rates: when the peak expires, the next report is the peak.
  std::deque<Report> reports_;
};

}  // namespace steadydisk
