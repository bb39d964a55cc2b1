#include <atomic>
#include <thread>

#include "uring/uring_event_loop.h"

namespace steadydisk {
namespace {

// A host runs one node for each device, and they may all start together.
constexpr size_t kMaxThreadCount = 8;

class ParallelTasks {
 public:
  ParallelTasks(UringEventLoop& loop, size_t task_count, EventLoop::Task task, Callback<> on_done)
      : task_count_(task_count),
        task_(std::move(task)),
        on_done_(lifetime_.bind(std::move(on_done))),
        running_count_(std::clamp<size_t>(task_count, 1, kMaxThreadCount)) {
    for (size_t count = running_count_; count > 0; --count) {
      threads_.emplace_back([this, &loop] {
        for (size_t index = next_index_++; index < task_count_; index = next_index_++) {
          task_(index);
        }
        if (--running_count_ == 0) {
          loop.post(std::move(on_done_));
        }
      });
    }
  }
  ParallelTasks(const ParallelTasks&) = delete;
  ParallelTasks& operator=(const ParallelTasks&) = delete;
  ~ParallelTasks() { next_index_ = task_count_; }

 private:
  const size_t task_count_;
  const EventLoop::Task task_;
  Lifetime lifetime_;
  Callback<> on_done_;
  std::atomic<size_t> next_index_ = 0;
  std::atomic<size_t> running_count_;
  std::vector<std::jthread> threads_;  // Last, so that they are joined first.
};

}  // namespace

std::shared_ptr<void> UringEventLoop::start_tasks(size_t task_count, Task task,
                                                  Callback<> on_done) {
  return std::make_shared<ParallelTasks>(*this, task_count, std::move(task), std::move(on_done));
}

}  // namespace steadydisk
