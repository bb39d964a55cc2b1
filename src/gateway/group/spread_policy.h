#pragma once

#include <functional>

#include "io/event_loop.h"

namespace steadydisk {

// Decides how many other request loops the control loop uses. They poll while they have work, and
// add two thread hops, so only a loop that limits the rate gets help.
class SpreadPolicy {
 public:
  struct Options {
    double start_utilization = 0.97;  // Of the control loop.
    // A client that waits for its replies alternates with the loop, and so never saturates it. This
    // rate costs the loop a quarter of a core in TLS and TCP. Half of it keeps the load spread.
    double start_bytes_per_second = 400e6;
    double growth_utilization = 0.8;  // The mean of the loops in use.
    Duration start_window = 10ms;
    Duration stop_window = 50ms;
    Duration max_hold_time = 10s;
  };

  // For tests, in which work takes no time: any load spreads, and returns again and again.
  static constexpr Options make_alternating_options() {
    return {.start_utilization = 0,
            .start_bytes_per_second = 1e18,
            .growth_utilization = 0,
            .start_window = 3ms,
            .stop_window = 5ms,
            .max_hold_time = 80ms};
  }

  SpreadPolicy(EventLoop& loop, Options options) : loop_(loop), options_(options) {}

  // Call before the first operation. `sum_busy_time` adds up that of all `loop_count` loops.
  void set_loops(size_t loop_count, std::function<Duration()> sum_busy_time);
  // Call once for each operation, with the size of its data.
  void record_operation(size_t size_bytes);

  // Zero while the control loop works alone.
  size_t get_used_loop_count() const { return used_loop_count_; }
  // True while the control loop is busy even with help.
  bool should_offload_replies() const { return used_loop_count_ > 0 && is_control_loop_busy_; }

 private:
  // Totals at one time.
  struct Sample {
    Instant time;
    Duration control_busy_time{};
    Duration other_busy_time{};
    uint64_t operation_count = 0;
    uint64_t size_bytes = 0;
  };
  struct Load {
    double control_utilization;
    double other_utilization;  // The mean of the loops in use.
    double bytes_per_second;
  };

  // Also advances `start` to the present.
  Load measure_load(Sample& start);
  void add_loops(const Load& load);
  void remove_loops(const Load& load);

  EventLoop& loop_;
  Options options_;
  size_t loop_count_ = 0;
  std::function<Duration()> sum_busy_time_;
  Sample totals_;
  // A short window decides on more loops, and a long one on fewer.
  Sample short_window_start_;
  Sample long_window_start_;
  size_t used_loop_count_ = 0;
  bool is_control_loop_busy_ = false;
  Instant change_time_;  // When `used_loop_count_` last became or ceased to be zero.
  Duration hold_time_{};
  double peak_bytes_per_second_ = 0;  // Since `change_time_`.
};

}  // namespace steadydisk
