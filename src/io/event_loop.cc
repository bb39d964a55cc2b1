#include "io/event_loop.h"

namespace steadydisk {

// The order is descending, so that a test notices a task that relies on its predecessors.
// NOLINTNEXTLINE(performance-unnecessary-value-param): an override keeps `task`.
std::shared_ptr<void> EventLoop::start_tasks(size_t task_count, Task task, Callback<> on_done) {
  for (size_t index = task_count; index > 0; --index) {
    task(index - 1);
  }
  auto timer = std::make_shared<Timer>(*this);
  timer->start(0ns, std::move(on_done));
  return timer;
}

}  // namespace steadydisk
