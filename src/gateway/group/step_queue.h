#pragma once

#include <deque>

#include "io/event_loop.h"

namespace steadydisk {

// The most groups of a volume that one step creates, changes or destroys.
inline constexpr size_t kGroupsPerStep = 64;

// Runs work that grows with a volume's size, one step in each iteration of the event loop.
class StepQueue {
 public:
  explicit StepQueue(EventLoop& loop) : timer_(loop) {}

  void add_step(Callback<> step, const void* owner = nullptr) {
    steps_.push_back({std::move(step), owner});
    schedule_step();
  }
  // An owner has at most one step, so the queue's length is bounded by the live owners.
  void cancel_steps(const void* owner) {
    std::erase_if(steps_, [owner](const Step& step) { return step.owner == owner; });
  }
  // Calls `visit` before it destroys an element. The first step runs inside this call.
  void destroy_elements(auto elements, auto visit) {
    for (size_t count = 0; count < kGroupsPerStep && !elements.empty(); ++count) {
      visit(elements.back());
      elements.pop_back();
    }
    if (!elements.empty()) {
      add_step([this, visit, elements = std::move(elements)]() mutable {
        destroy_elements(std::move(elements), visit);
      });
    }
  }

 private:
  struct Step {
    Callback<> run;
    const void* owner;
  };

  static constexpr Duration kStepInterval = 200us;

  void schedule_step() {
    if (!steps_.empty() && !timer_.is_pending()) {
      timer_.start(kStepInterval, [this] {
        if (steps_.empty()) {
          return;
        }
        Step step = std::move(steps_.front());
        steps_.pop_front();
        step.run();
        schedule_step();
      });
    }
  }

  std::deque<Step> steps_;
  Timer timer_;
};

}  // namespace steadydisk
