#pragma once

#include <absl/container/btree_set.h>

#include <cstdint>
#include <tuple>
#include <vector>

#include "io/event_loop.h"

namespace steadydisk {

// Pending timers, ordered by deadline and then by start order. It has no hash table to rehash.
class TimerQueue {
 public:
  EventLoop::TimerId start_timer(Instant deadline, Callback<> callback);
  void cancel_timer(EventLoop::TimerId id);
  void cancel_all_timers();
  // Instant::max() if there is no timer.
  Instant get_next_deadline() const;
  // Runs the timers that are due at `now`. Timers that they start wait for the next call.
  void run_expired_timers(Instant now);

 private:
  using Key = std::tuple<Instant, uint64_t, uint32_t>;  // Deadline, sequence and slot index.

  struct Slot {
    Instant deadline;
    uint64_t sequence = 0;
    uint32_t generation = 1;  // The upper half of the timer's id.
    Callback<> callback;
  };

  Callback<> release_slot(uint32_t index);

  absl::btree_set<Key> order_;
  std::vector<Slot> slots_;
  std::vector<uint32_t> free_indexes_;
  uint64_t next_sequence_ = 0;
};

}  // namespace steadydisk
