#pragma once

#include <algorithm>

#include "sched/rate_controller.h"

namespace steadydisk {

// Keeps a background step in flight for a fixed share of the time. It never looks at foreground
// latency and needs no baseline: load makes the steps themselves slower, which lowers the rate.
// See journal/pacing.md.
class DutyCycleController final : public RateController {
 public:
  DutyCycleController(double min_rate, double initial_rate)
      : min_rate_(min_rate), mean_seconds_(mean_cost_bytes_ * kDutyCycle / initial_rate) {}

  void record_sample(const Sample& /*sample*/) override {}
  void record_usage(double /*cost_bytes*/) override {}
  void record_step(size_t cost_bytes, Duration duration) override {
    const auto cost = static_cast<double>(cost_bytes);
    // A CPU-only step costs one byte per nanosecond. A stall must not dominate the mean.
    const double seconds =
        std::min(std::max(std::chrono::duration<double>(duration).count(), cost / 1e9),
                 std::max(4 * mean_seconds_, 1e-3));
    mean_cost_bytes_ += kGain * (cost - mean_cost_bytes_);
    mean_seconds_ += kGain * (seconds - mean_seconds_);
  }

  double get_rate() const override {
    return std::max(min_rate_, kDutyCycle * mean_cost_bytes_ / mean_seconds_);
  }
  LimitReason get_limit_reason() const override {
    return get_rate() > min_rate_ ? LimitReason::kForegroundLatency : LimitReason::kFloor;
  }

 private:
  static constexpr double kDutyCycle = 0.7;
  static constexpr double kGain = 1.0 / 32;

  double min_rate_;
  double mean_cost_bytes_ = 64 << 10;
  double mean_seconds_;
};

}  // namespace steadydisk
