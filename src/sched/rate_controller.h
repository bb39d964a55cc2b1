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
    // Whether a background step may have been ahead of the operation in the device's queue.
    bool overlaps_background;
  };

  virtual ~RateController() = default;

  virtual void record_sample(const Sample& sample) = 0;
  // A step had to wait for the rate limit, so a higher limit would be used.
  virtual void record_throttling() = 0;

  virtual double get_rate() const = 0;
  virtual LimitReason get_limit_reason() const = 0;
};

class FixedRateController final : public RateController {
 public:
  explicit FixedRateController(double rate) : rate_(rate) {}

  void record_sample(const Sample& /*sample*/) override {}
  void record_throttling() override {}
  double get_rate() const override { return rate_; }
  LimitReason get_limit_reason() const override { return LimitReason::kConfiguration; }

 private:
  double rate_;
};

}  // namespace steadydisk
