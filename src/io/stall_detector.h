#pragma once

#include <array>
#include <cstdint>

#include "base/histogram.h"

namespace steadydisk {

// The load of an event loop over an interval. A thread that is descheduled with work due is busy.
struct LoopLoad {
  double utilization = 0;  // The share of the time in iterations. Polling is idle time.
  // The mean wait of an event that arrives at a random time for the end of the running iteration:
  // sum(iteration duration^2) / (2 * interval).
  Duration mean_delay{};
};

// Measures how long an event loop is unresponsive, whether a callback is slow or the thread is
// descheduled. It reads no clock and has no timer.
class StallDetector {
 public:
  static constexpr Duration kStallThreshold = 2ms;
  static constexpr Duration kLoadWindow = 50ms;

  // Earlier work, such as formatting a store, does not count as a stall.
  void start_detection(Instant now) { last_end_time_ = window_.start_time = now; }
  // For a daemon. A command has no client whom a stall could delay.
  void enable_warnings() { next_warning_time_ = {}; }
  // `due_time` is the start of the iteration, or the earliest timer deadline if that is earlier.
  void begin_iteration(Instant due_time);
  void record_iteration(Instant due_time, Instant end_time);

  uint64_t get_stall_count() const { return stall_count_; }
  const LatencyHistogram& get_iteration_latency() const { return iteration_latency_; }
  // The whole durations of the stalls that may have delayed input delivered at `start_time`, and of
  // later ones.
  Duration get_stall_duration_since(Instant start_time) const;
  // When input that is delivered at `now` may have arrived: the start of a stall that is in
  // progress or has just ended, and otherwise `now`.
  Instant get_earliest_arrival_time(Instant now) const;
  // When output that was queued at `time` left: the end of the stall that includes
  // `time`, and otherwise `time`.
  Instant get_departure_time(Instant time) const;
  // The part of the recent stalls that lies in the interval.
  Duration get_stall_overlap(Instant start_time, Instant end_time) const;
  // Of the latest complete window, which lasts kLoadWindow, or until the next iteration after that.
  const LoopLoad& get_load() const { return load_; }
  // The total duration of the iterations, the last of which ended at get_last_end_time().
  Duration get_busy_time() const { return busy_time_; }
  Instant get_last_end_time() const { return last_end_time_; }

 private:
  struct Stall {
    Instant start_time;
    Instant end_time;
  };
  struct Window {
    Instant start_time;
    double busy_nanoseconds = 0;
    double squared_nanoseconds = 0;
  };

  void record_load(Duration duration, Instant end_time);

  Window window_;
  LoopLoad load_;
  Duration busy_time_{};
  LatencyHistogram iteration_latency_;
  uint64_t stall_count_ = 0;
  std::array<Stall, 32> stalls_;  // The most recent first. Consecutive iterations are joined.
  // Of the last two iterations of stalls_[0]. Each iteration reads input, so none is older.
  std::array<Instant, 2> stalled_due_times_;
  Instant last_end_time_;
  Instant due_time_ = Instant::max();  // Of the running iteration.
  Instant next_warning_time_ = Instant::max();
};

}  // namespace steadydisk
