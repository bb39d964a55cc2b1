#pragma once

#include "base/time.h"

namespace steadydisk {

// Finds the background rate, in cost bytes per second, that takes a thread to a given utilization.
// The measured load includes the steps, so the true time of a cost byte need not be known.
class ThreadRateController {
 public:
  // Background work has used `cost_bytes`. A negative value is a refund.
  void record_usage(double cost_bytes) { used_bytes_ += cost_bytes; }
  // `busy_time` is the thread's total. Call it often while the rate is in use.
  void update_rate(Instant now, Duration busy_time, double max_utilization);
  double get_rate() const { return rate_; }

 private:
  double rate_ = 0;
  // Of the current window.
  Instant start_time_;
  Duration start_busy_time_{};
  double used_bytes_ = 0;
};

}  // namespace steadydisk
