#pragma once

#include <algorithm>
#include <cmath>

#include "base/time.h"

namespace steadydisk {

// The requests per second that a flow has sent without waiting. It follows the flow within seconds
// while there is capacity to spare, and only slowly otherwise. So a backlog does not erase it, and
// a flow that causes congestion gains little. See journal/base-load.md.
class BaseLoad {
 public:
  void record_request(bool is_waiting, bool is_congested, Instant now) {
    const std::chrono::duration<double> time_constant = is_waiting || is_congested ? 60s : 3s;
    rate_ = rate_ * std::exp((update_time_ - now) / time_constant) +
            (is_waiting ? 0 : 1 / time_constant.count());
    update_time_ = now;
  }
  // As of the last request.
  double get_rate() const { return std::min(rate_, kMaxRate); }

 private:
  // A flow that has filled an idle cluster must yield to those that start later.
  static constexpr double kMaxRate = 5000;

  double rate_ = 0;
  Instant update_time_;
};

}  // namespace steadydisk
