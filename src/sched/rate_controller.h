#pragma once

#include "base/time.h"
#include "sched/background_scheduler.h"

namespace steadydisk {

// The policy of a PacedScheduler: how many cost bytes per second background work may use while
// there is foreground load. The scheduler applies the floors.
class RateController {
 public:
  struct Sample {
    Instant end_time;
    DeviceOperation operation;
    Duration latency;
    // Whether a background step was in flight when the operation started.
    bool overlaps_background;
  };

  virtual ~RateController() = default;

  virtual void record_sample(const Sample& sample) = 0;
  // Background work has used `cost_bytes` of the limit. A negative value is a refund.
  virtual void record_usage(double cost_bytes) = 0;

  virtual double get_rate() const = 0;
  virtual LimitReason get_limit_reason() const = 0;
};

class FixedRateController final : public RateController {
 public:
  explicit FixedRateController(double rate) : rate_(rate) {}

  void record_sample(const Sample& /*sample*/) override {}
  void record_usage(double /*cost_bytes*/) override {}
  double get_rate() const override { return rate_; }
  LimitReason get_limit_reason() const override { return LimitReason::kConfiguration; }

 private:
  double rate_;
};

}  // namespace steadydisk
