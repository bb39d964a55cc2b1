#include "uring/poll_policy.h"

#include <algorithm>

namespace steadydisk {

void PollPolicy::record_yield(Instant start_time, Instant end_time) {
  if (end_time - start_time < kMaxYieldDuration) {
    uninterrupted_poll_duration_ += end_time - start_time;
    return;
  }
  suspension_ = uninterrupted_poll_duration_ >= kRecoveryPollDuration
                    ? kMinSuspension
                    : std::min(4 * suspension_, kMaxSuspension);
  uninterrupted_poll_duration_ = {};
  resume_time_ = end_time + suspension_;
}

void PollPolicy::record_wait(Duration duration) {
  // The cap lets a few short waits outweigh one idle period.
  mean_wait_ += (std::min(duration, 4 * max_poll_duration_) - mean_wait_) / 8;
}

}  // namespace steadydisk
