#pragma once

#include <algorithm>

#include "base/time.h"

namespace steadydisk {

// The latency of a path without queueing: the lowest sample of the last one to two periods.
class BaseLatency {
 public:
  // A flow drains its queue once in each period, which takes about 10 times `base_latency`.
  static Duration get_period(Duration base_latency) {
    return std::chrono::floor<std::chrono::seconds>(200 * base_latency) + 1s;
  }

  // Records `latency`, and returns the base latency.
  Duration record_latency(Duration latency, Instant now) {
    if (now >= period_end_time_) {
      const Duration period = get_period(std::min(current_minimum_, latency));
      previous_minimum_ = now < period_end_time_ + period ? current_minimum_ : kMaxBaseLatency;
      current_minimum_ = kMaxBaseLatency;
      period_end_time_ = now + period;
    }
    current_minimum_ = std::min(current_minimum_, latency);
    return std::min(previous_minimum_, current_minimum_);
  }

 private:
  // Without this bound, the lasting queue of an overload would raise the base latency, and the
  // windows would grow to queue on top of it, again and again.
  static constexpr Duration kMaxBaseLatency = 50ms;

  Duration previous_minimum_ = kMaxBaseLatency;
  Duration current_minimum_ = kMaxBaseLatency;
  Instant period_end_time_;
};

}  // namespace steadydisk
