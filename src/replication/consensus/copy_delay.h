#pragma once

#include "base/time.h"
#include "group/types.h"

namespace steadydisk {

// Measures how long after their commit one voter stores entries, by timing one entry at a time.
// Unlike AppendStream::is_lagging(), it finds a voter that progresses, but stays far behind.
class CopyDelay {
 public:
  static constexpr Duration kMaxDelay = 1s;

  // Call periodically while is_measuring(), or while `durable_index` is below `commit_index`.
  // `allowance` adds to kMaxDelay.
  void record_indexes(LogIndex durable_index, LogIndex commit_index, Instant now,
                      Duration allowance = 0ns) {
    const bool is_late = is_measuring() && now - start_time_ > kMaxDelay + allowance;
    if (durable_index < timed_index_) {
      is_delayed_ |= is_late;
      return;
    }
    timed_index_ = durable_index < commit_index ? commit_index : 0;
    start_time_ = now;
    is_delayed_ = is_late && is_measuring();
  }
  bool is_measuring() const { return timed_index_ != 0; }
  // True from when an entry exceeds kMaxDelay until one does not, or the voter has all of them.
  bool is_delayed() const { return is_delayed_; }

 private:
  LogIndex timed_index_ = 0;
  Instant start_time_;
  bool is_delayed_ = false;
};

}  // namespace steadydisk
