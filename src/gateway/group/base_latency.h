#pragma once

#include <algorithm>

#include "base/time.h"

namespace steadydisk {

// The latency of a path without queueing: the lowest sample of the last one to two periods.
class BaseLatency {
 public:
  // Records `latency`, and returns the base latency.
  Duration record_latency(Duration latency, Instant now) {
    if (now >= period_end_time_) {
      previous_minimum_ = now < period_end_time_ + kPeriod ? current_minimum_ : kMaxBaseLatency;
      current_minimum_ = kMaxBaseLatency;
      period_end_time_ = now + kPeriod;
    }
    current_minimum_ = std::min(current_minimum_, latency);
    return std::min(previous_minimum_, current_minimum_);
  }

 private:
  static constexpr Duration kPeriod = 1s;
  // Without this bound, a queue that outlasts both periods would raise the base latency, and the
  // windows would grow to queue on top of it, again and again.
  static constexpr Duration kMaxBaseLatency = 50ms;

  Duration previous_minimum_ = kMaxBaseLatency;
  Duration current_minimum_ = kMaxBaseLatency;
  Instant period_end_time_;
};

}  // namespace steadydisk
