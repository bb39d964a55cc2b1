#pragma once

#include <chrono>
#include <functional>
#include <vector>

#include "io/runtime.h"

namespace steadydisk::csi {

// A call that was unread during a pause of the process gets a new deadline when it is read, and
// its cancellation follows it in the socket. So requests wait until gRPC has read that backlog.
class PauseGate {
 public:
  explicit PauseGate(EventLoop& loop) : timer_(loop) { handle_tick(); }

  // Runs `action` at once, unless a pause has just ended.
  void run_or_defer(std::function<void()> action);

 private:
  using Clock = std::chrono::steady_clock;

  void run_due_actions();
  void handle_tick();

  Timer timer_;
  Clock::time_point last_run_time_ = Clock::now();
  Clock::time_point open_time_;
  std::vector<std::function<void()>> actions_;
};

}  // namespace steadydisk::csi
