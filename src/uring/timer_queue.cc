#include "uring/timer_queue.h"

#include <algorithm>

namespace steadydisk {

EventLoop::TimerId TimerQueue::start_timer(Instant deadline, Callback<> callback) {
  if (free_indexes_.empty()) {
    free_indexes_.push_back(slots_.size());
    slots_.emplace_back();
  }
  const uint32_t index = free_indexes_.back();
  free_indexes_.pop_back();
  Slot& slot = slots_[index];
  slot.deadline = deadline;
  slot.sequence = next_sequence_++;
  slot.callback = std::move(callback);
  order_.emplace(deadline, slot.sequence, index);
  return uint64_t{slot.generation} << 32 | index;
}

void TimerQueue::cancel_timer(EventLoop::TimerId id) {
  const auto index = static_cast<uint32_t>(id);
  if (index < slots_.size() && slots_[index].generation == id >> 32) {
    release_slot(index);
  }
}

void TimerQueue::cancel_all_timers() {
  while (!order_.empty()) {
    release_slot(std::get<uint32_t>(*order_.begin()));
  }
}

Instant TimerQueue::get_next_deadline() const {
  return order_.empty() ? Instant::max() : std::get<Instant>(*order_.begin());
}

void TimerQueue::run_expired_timers(Instant now) {
  const uint64_t sequence_limit = next_sequence_;
  while (!order_.empty()) {
    const auto [deadline, sequence, index] = *order_.begin();
    if (deadline > now || sequence >= sequence_limit) {
      return;
    }
    release_slot(index)();
  }
}

Callback<> TimerQueue::release_slot(uint32_t index) {
  Slot& slot = slots_[index];
  order_.erase({slot.deadline, slot.sequence, index});
  slot.generation = std::max(1U, slot.generation + 1);
  free_indexes_.push_back(index);
  return std::exchange(slot.callback, nullptr);
}

}  // namespace steadydisk
