#pragma once

#include "base/time.h"

namespace steadydisk {

// Decides when an event loop polls instead of sleeping. Polling saves a wake-up for each event, but
// is worth a core only if events are frequent and no other thread wants that core. It reads no
// clock. See journal/event-loop.md.
class PollPolicy {
 public:
  // A yield this long has given a time slice to a CPU-bound thread, which a sleeping loop would
  // have preempted.
  static constexpr Duration kMaxYieldDuration = 500us;
  static constexpr Duration kMinSuspension = 16ms;
  static constexpr Duration kMaxSuspension = 4s;
  // After this much polling without a long yield, the next suspension is short again.
  static constexpr Duration kRecoveryPollDuration = 50ms;

  explicit PollPolicy(Duration max_poll_duration) : max_poll_duration_(max_poll_duration) {}

  // Whether a wait that began at `start_time` should be polling at `now`.
  bool should_poll(Instant start_time, Instant now) const {
    return mean_wait_ < max_poll_duration_ && now - start_time < max_poll_duration_ &&
           now >= resume_time_;
  }
  void record_yield(Instant start_time, Instant end_time);
  // The time from the end of an iteration to the next event, whether polled or slept.
  void record_wait(Duration duration);

 private:
  Duration max_poll_duration_;
  Duration mean_wait_{};  // A moving average.
  Instant resume_time_;
  Duration suspension_ = kMinSuspension;
  Duration uninterrupted_poll_duration_ = kRecoveryPollDuration;
};

}  // namespace steadydisk
