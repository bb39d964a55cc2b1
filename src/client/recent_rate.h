#pragma once

#include <cmath>

#include "base/time.h"

namespace steadydisk {

// An exponentially weighted amount per second.
class RecentRate {
 public:
  static constexpr Duration kTimeConstant = 100ms;

  void add_amount(double amount, Instant now) {
    rate_ = get_rate(now) + amount / std::chrono::duration<double>(kTimeConstant).count();
    update_time_ = now;
  }
  double get_rate(Instant now) const {
    return rate_ * std::exp(std::chrono::duration<double>(update_time_ - now) / kTimeConstant);
  }

 private:
  double rate_ = 0;
  Instant update_time_;
};

}  // namespace steadydisk
