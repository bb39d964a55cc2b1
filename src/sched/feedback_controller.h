#pragma once

#include <array>
#include <cstdint>

#include "sched/rate_controller.h"

namespace steadydisk {

// Raises the rate while few foreground operations are slower than the node's own baseline tail,
// and cuts it when many are. It counts operations and ignores how slow they were, and the baseline
// is measured, so neither a device stall nor a uniformly slow device lowers the rate.
// Recording takes constant time. See journal/pacing.md.
class FeedbackController final : public RateController {
 public:
  // The rate stays within [min_rate, max_rate].
  FeedbackController(double min_rate, double initial_rate, double max_rate)
      : min_rate_(min_rate),
        initial_rate_(initial_rate),
        max_rate_(max_rate),
        rate_(initial_rate) {}

  void record_sample(const Sample& sample) override;
  void record_usage(double cost_bytes) override { window_.used_bytes += cost_bytes; }
  double get_rate() const override { return rate_; }
  LimitReason get_limit_reason() const override { return reason_; }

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
  };

  bool is_stall_sample(const Sample& sample, const Baseline& baseline);
  void finish_window(Instant now);
  double get_excess_slow_fraction() const;

  double min_rate_;
  double initial_rate_;
  double max_rate_;
  double rate_;
  LimitReason reason_ = LimitReason::kDemand;
  std::array<Baseline, 2> baselines_;  // By DeviceOperation.
  Window window_;
  Instant last_sample_time_;
  Instant stall_end_time_;
};

}  // namespace steadydisk
