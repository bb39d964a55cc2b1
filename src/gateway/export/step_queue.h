#pragma once

#include <deque>

#include "io/event_loop.h"

namespace steadydisk {

// The most groups of a volume that one step creates, changes or destroys.
inline constexpr size_t kGroupsPerStep = 64;

// Runs work that grows with a volume's size, one step in each iteration of the event loop.
class StepQueue {
 public:
  // Returns true while it has more to do.
  using Task = absl::AnyInvocable<bool()>;

  explicit StepQueue(EventLoop& loop) : timer_(loop) {}

  // The first step runs inside this call, so a small volume never waits.
  void start_task(Task task) {
    if (task()) {
      tasks_.push_back(std::move(task));
    }
    if (!tasks_.empty() && !timer_.is_pending()) {
      timer_.start(kStepInterval, [this] {
        Task next = std::move(tasks_.front());
        tasks_.pop_front();
        start_task(std::move(next));
      });
    }
  }

 private:
  static constexpr Duration kStepInterval = 200us;

  std::deque<Task> tasks_;
  Timer timer_;
};

}  // namespace steadydisk
