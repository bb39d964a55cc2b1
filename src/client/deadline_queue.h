#pragma once

#include <cstddef>
#include <cstdint>
#include <limits>
#include <vector>

#include "io/event_loop.h"

namespace steadydisk {

class Deadline;

// Multiplexes deadlines that rarely expire onto one loop timer. Starting or cancelling one does not
// allocate, and touches the loop only if it is earlier than the pending timer.
class DeadlineQueue {
 public:
  explicit DeadlineQueue(EventLoop& loop) : loop_(loop), timer_(loop) {}

 private:
  friend class Deadline;

  void insert(Deadline& deadline);
  void erase(Deadline& deadline);
  void restore_heap_order(size_t index);
  void start_timer();
  void run_expired();

  EventLoop& loop_;
  std::vector<Deadline*> heap_;
  Timer timer_;
  Instant timer_time_;
  bool is_running_ = false;
};

// A restartable deadline, cancelled on destruction. It must not outlive its queue.
class Deadline {
 public:
  // `on_expiry` may restart or destroy the deadline, but must not destroy the queue.
  Deadline(DeadlineQueue& queue, Callback<> on_expiry)
      : queue_(queue), on_expiry_(std::move(on_expiry)) {}
  Deadline(const Deadline&) = delete;
  Deadline& operator=(const Deadline&) = delete;
  ~Deadline() { cancel(); }

  void start(Duration delay);
  void cancel();
  bool is_pending() const { return heap_index_ != kNotPending; }

 private:
  friend class DeadlineQueue;
  static constexpr size_t kNotPending = std::numeric_limits<size_t>::max();

  DeadlineQueue& queue_;
  Callback<> on_expiry_;
  Instant time_;
  size_t heap_index_ = kNotPending;
};

}  // namespace steadydisk
