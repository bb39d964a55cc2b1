#pragma once

#include <cstdint>

#include "base/histogram.h"

namespace steadydisk {

// Measures how long an event loop is unresponsive, whether a callback is slow or the thread is
// descheduled. It reads no clock and has no timer.
class StallDetector {
 public:
  static constexpr Duration kStallThreshold = 2ms;

  // Earlier work, such as formatting a store, does not count as a stall.
  void start_detection(Instant now) { last_end_time_ = now; }
  // For a daemon. A command has no client whom a stall could delay.
  void enable_warnings() { next_warning_time_ = {}; }
  // `due_time` is the start of the iteration, or the earliest timer deadline if that is earlier.
  void record_iteration(Instant due_time, Instant end_time);

  uint64_t get_stall_count() const { return stall_count_; }
  const LatencyHistogram& get_iteration_latency() const { return iteration_latency_; }
  // The whole duration of the most recent stall, or zero if it ended before `start_time`.
  Duration get_stall_duration_since(Instant start_time) const;

 private:
  LatencyHistogram iteration_latency_;
  uint64_t stall_count_ = 0;
  Instant stall_start_time_;
  Instant stall_end_time_;
  Instant last_end_time_;
  Instant next_warning_time_ = Instant::max();
};

}  // namespace steadydisk
