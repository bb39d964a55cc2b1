#include "client/deadline_queue.h"

#include <algorithm>

namespace steadydisk {

void DeadlineQueue::insert(Deadline& deadline) {
  heap_.push_back(&deadline);
  restore_heap_order(heap_.size() - 1);
  start_timer();
}

void DeadlineQueue::erase(Deadline& deadline) {
  const size_t index = std::exchange(deadline.heap_index_, Deadline::kNotPending);
  heap_[index] = heap_.back();
  heap_.pop_back();
  if (index < heap_.size()) {
    restore_heap_order(index);
  }
}

void DeadlineQueue::restore_heap_order(size_t index) {
  Deadline* const deadline = heap_[index];
  const auto fill_from = [&](size_t source_index) {
    heap_[index] = heap_[source_index];
    heap_[index]->heap_index_ = index;
    index = source_index;
  };
  while (index > 0 && deadline->time_ < heap_[(index - 1) / 2]->time_) {
    fill_from((index - 1) / 2);
  }
  for (size_t child = 2 * index + 1; child < heap_.size(); child = 2 * index + 1) {
    if (child + 1 < heap_.size() && heap_[child + 1]->time_ < heap_[child]->time_) {
      ++child;
    }
    if (heap_[child]->time_ >= deadline->time_) {
      break;
    }
    fill_from(child);
  }
  heap_[index] = deadline;
  deadline->heap_index_ = index;
}

void DeadlineQueue::start_timer() {
  if (is_running_ || heap_.empty() || (timer_.is_pending() && timer_time_ <= heap_[0]->time_)) {
    return;
  }
  timer_time_ = heap_[0]->time_;
  timer_.start(std::max(timer_time_ - loop_.get_time(), Duration::zero()),
               [this] { run_expired(); });
}

void DeadlineQueue::run_expired() {
  constexpr int kMaxBatchSize = 256;
  const Instant now = loop_.get_time();
  is_running_ = true;
  for (int count = 0; count < kMaxBatchSize && !heap_.empty() && heap_[0]->time_ <= now; ++count) {
    Deadline& deadline = *heap_[0];
    erase(deadline);
    deadline.on_expiry_();
  }
  is_running_ = false;
  start_timer();
}

void Deadline::start(Duration delay) {
  cancel();
  // A positive delay keeps a deadline that restarts itself out of the current batch.
  time_ = queue_.loop_.get_time() + std::max(delay, Duration(1));
  queue_.insert(*this);
}

void Deadline::cancel() {
  if (is_pending()) {
    queue_.erase(*this);
  }
}

}  // namespace steadydisk
