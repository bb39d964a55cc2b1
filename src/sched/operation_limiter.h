#pragma once

#include <cstddef>

#include "base/time.h"

namespace steadydisk {

// Finds how many background operations a second the device accepts. A cloud volume or a cgroup
// enforces its limit by pausing for milliseconds, and shows no delay below that limit. A pause
// looks like a stall of the device, but recurs whenever the rate returns. So each pause cuts the
// rate, and only one that recurs keeps it low for long. See journal/operation-limit.md.
class OperationLimiter {
 public:
  static constexpr double kMinRate = 500;

  void record_background_operations(size_t count) { background_count_ += count; }
  // `is_paused` means that the device delayed the operation by milliseconds.
  void record_foreground_operation(Instant start_time, Instant end_time, bool is_paused);
  double get_rate() const { return rate_; }
  // True while a pause keeps the rate from rising.
  bool is_holding(Instant now) const { return now < hold_end_time_; }

 private:
  static constexpr double kInitialRate = 2000;

  void finish_window(Instant now);
  void cut_rate(Instant now);

  double rate_ = kInitialRate;
  Instant window_start_time_;
  size_t foreground_count_ = 0;  // In the current window.
  size_t background_count_ = 0;
  double foreground_rate_ = 0;  // In the previous window.
  double background_rate_ = 0;
  Instant pause_end_time_;
  Duration hold_duration_{};  // Zero before the first pause.
  Instant hold_end_time_;
};

}  // namespace steadydisk
