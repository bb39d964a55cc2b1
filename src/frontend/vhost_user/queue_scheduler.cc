#include "frontend/vhost_user/queue_scheduler.h"

namespace steadydisk::vhost_user {
namespace {

constexpr size_t kMaxIterationCost = 512 << 10;  // About 50 us of copying.

}  // namespace

QueueScheduler::Task::~Task() {
  std::erase(scheduler_.runnable_tasks_, this);
  cancel_memory_wait();
  release_memory(charged_bytes_, request_count_);
}

void QueueScheduler::Task::schedule_step() {
  if (std::exchange(is_scheduled_, true)) {
    return;
  }
  scheduler_.runnable_tasks_.push_back(this);
  if (!std::exchange(scheduler_.is_run_pending_, true)) {
    scheduler_.loop_.defer(
        scheduler_.lifetime_.bind([&scheduler = scheduler_] { scheduler.run_tasks(); }));
  }
}

bool QueueScheduler::Task::try_charge_memory(size_t bytes) {
  const Limits& limits = scheduler_.limits_;
  const size_t device_bytes = account_.used_bytes + bytes;
  // Only a device that holds memory is refused, so its own release always wakes the waiter.
  const bool is_available = account_.used_bytes == 0 ||
                            device_bytes <= limits.reserved_device_bytes ||
                            (device_bytes <= limits.max_device_bytes &&
                             scheduler_.used_bytes_ + bytes <= limits.max_total_bytes);
  if (!is_available || account_.request_count >= limits.max_device_request_count ||
      (!account_.waiters.empty() && account_.waiters.front() != this)) {
    if (!std::exchange(is_waiting_, true)) {
      account_.waiters.push_back(this);
    }
    return false;
  }
  ++request_count_;
  ++account_.request_count;
  charged_bytes_ += bytes;
  account_.used_bytes += bytes;
  scheduler_.used_bytes_ += bytes;
  cancel_memory_wait();
  return true;
}

void QueueScheduler::Task::cancel_memory_wait() {
  if (std::exchange(is_waiting_, false)) {
    std::erase(account_.waiters, this);
    release_memory(0, /*request_count=*/0);
  }
}

void QueueScheduler::Task::release_memory(size_t bytes, size_t request_count) {
  request_count_ -= request_count;
  account_.request_count -= request_count;
  charged_bytes_ -= bytes;
  account_.used_bytes -= bytes;
  scheduler_.used_bytes_ -= bytes;
  if (!account_.waiters.empty()) {
    account_.waiters.front()->schedule_step();
  }
}

void QueueScheduler::run_tasks() {
  const Instant deadline = loop_.get_time() + kTimeSlice;
  for (size_t cost = 0; cost < kMaxIterationCost && !runnable_tasks_.empty();) {
    Task* task = runnable_tasks_.front();
    runnable_tasks_.pop_front();
    task->is_scheduled_ = false;
    cost += task->run_step();
    if (loop_.get_time() >= deadline) {
      break;
    }
  }
  is_run_pending_ = !runnable_tasks_.empty();
  if (is_run_pending_) {
    continuation_timer_.start(0s, [this] { run_tasks(); });
  }
}

}  // namespace steadydisk::vhost_user
