#pragma once

#include <cstdint>
#include <deque>
#include <optional>

#include "base/time.h"

namespace steadydisk {

// Finds the oldest of a set of operations that finish in any order, in amortized constant time.
class InFlightQueue {
 public:
  // Returns the operation's id. Ids ascend.
  uint64_t start_operation(Instant now) {
    start_times_.emplace_back(now);
    return oldest_id_ + start_times_.size() - 1;
  }
  // Returns the operation's start time.
  Instant finish_operation(uint64_t id) {
    const Instant start_time = *std::exchange(start_times_[id - oldest_id_], std::nullopt);
    for (; !start_times_.empty() && !start_times_.front(); ++oldest_id_) {
      start_times_.pop_front();
    }
    return start_time;
  }

  Duration get_oldest_age(Instant now) const {
    return start_times_.empty() ? Duration::zero() : now - *start_times_.front();
  }

 private:
  uint64_t oldest_id_ = 0;
  std::deque<std::optional<Instant>> start_times_;  // Empty for a finished operation.
};

}  // namespace steadydisk
