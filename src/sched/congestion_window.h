#pragma once

#include <cstddef>

#include "base/time.h"

namespace steadydisk {

// How many transfers of equal size may be in flight on one path without building a queue on it.
// In each round of two round trips the limit rises, or falls if even the fastest transfer has been
// queued. So it follows the path's bandwidth-delay product. See journal/pacing.md.
class CongestionWindow {
 public:
  struct Sample {
    Duration latency;
    Duration max_queueing_delay;  // Above the base latency.
    bool has_demand;              // A higher limit would be used.
  };

  // Returns true if queueing has ended a round.
  bool record_sample(const Sample& sample, Instant now);
  size_t get_limit() const { return limit_; }
  // The lowest latency seen, or zero before the first sample.
  Duration get_base_latency() const { return base_latency_; }

 private:
  size_t limit_ = 1;
  Duration base_latency_{};
  Instant base_expiry_time_;
  Duration round_latency_ = Duration::max();  // The lowest of this round.
  size_t round_sample_count_ = 0;
};

}  // namespace steadydisk
