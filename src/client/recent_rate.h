#pragma once

#include <cmath>

#include "base/time.h"

namespace steadydisk {

// An exponentially weighted amount per second.
class RecentRate {
 public:
  static constexpr Duration kTimeConstant = 100ms;

  explicit RecentRate(Duration time_constant = kTimeConstant) : time_constant_(time_constant) {}

  void add_amount(double amount, Instant now) {
    rate_ = get_rate(now) + amount / time_constant_.count();
    update_time_ = now;
  }
  double get_rate(Instant now) const {
    return rate_ * std::exp((update_time_ - now) / time_constant_);
  }
  bool is_negative() const { return rate_ < 0; }

 private:
  std::chrono::duration<double> time_constant_;
  double rate_ = 0;
  Instant update_time_;
};

}  // namespace steadydisk
