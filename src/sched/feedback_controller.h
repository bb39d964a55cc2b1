#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "base/time.h"
#include "sched/background_scheduler.h"

namespace steadydisk {

// Finds the background rate that the device can carry, in cost bytes per second.
// Raises the rate while few foreground operations are slower than the node's own baseline tail,
// and cuts it when many are. It counts operations and ignores how slow they were, and the baseline
// is measured, so neither a device stall nor a uniformly slow device lowers the rate.
// Recording takes constant time. See journal/pacing.md.
class FeedbackController {
 public:
  struct Sample {
    Instant end_time;
    DeviceOperation operation;
    Duration latency;
    // Whether a background step was in flight when the operation started.
    bool overlaps_background;
  };

  // The rate needs no maximum, because it rises only while it is used. `step_duration` is the time
  // for which one step of contiguous data occupies the device.
  FeedbackController(double min_rate, double initial_rate, Duration step_duration)
      : min_rate_(min_rate),
        initial_rate_(initial_rate),
        min_step_duration_(step_duration),
        step_duration_(step_duration),
        rate_(initial_rate) {}

  void record_sample(const Sample& sample);
  // Background work has used `cost_bytes` of the rate. A negative value is a refund.
  void record_usage(double cost_bytes) { window_.used_bytes += cost_bytes; }
  // A step of scattered data takes longer. A cost byte stands for 1 ns of the device.
  void record_step_cost(size_t cost_bytes) {
    window_.max_step_duration = std::max<Duration>(window_.max_step_duration, cost_bytes * 1ns);
  }
  double get_rate() const { return rate_; }
  // Multiplies the delay budget.
  void set_budget_factor(int factor) { budget_factor_ = factor; }
  // True if the latest operations were all slow.
  bool is_queueing() const;
  // True if `latency` exceeds the baseline by milliseconds, which no paced step explains.
  bool is_pause(DeviceOperation operation, Duration latency) const;
  LimitReason get_limit_reason() const { return reason_; }

 private:
  // Streaming estimates of the latency without background work.
  struct Baseline {
    double tail_nanoseconds = 0;
    double median_nanoseconds = 0;
    uint64_t sample_count = 0;

    void record_latency(Duration latency);
  };

  struct Window {
    Instant start_time;
    uint32_t sample_count = 0;
    uint32_t slow_count = 0;
    uint32_t overlapping_count = 0;
    uint32_t overlapping_slow_count = 0;
    uint32_t above_median_count = 0;  // Of the overlapping ones, and by a margin.
    double used_bytes = 0;
    Duration max_step_duration{};
  };

  Duration get_delay_budget(const Baseline& baseline) const;
  bool is_stall_sample(const Sample& sample, const Baseline& baseline);
  void finish_window(Instant now);
  double get_excess_slow_fraction() const;

  double min_rate_;
  double initial_rate_;
  Duration min_step_duration_;
  Duration step_duration_;  // The longest of the previous window.
  double rate_;
  int budget_factor_ = 1;
  uint32_t consecutive_slow_count_ = 0;
  LimitReason reason_ = LimitReason::kDemand;
  std::array<Baseline, 2> baselines_;  // By DeviceOperation.
  Window window_;
  Instant last_sample_time_;
  Instant stall_end_time_;
};

}  // namespace steadydisk
