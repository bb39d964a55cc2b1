#pragma once

#include <utility>

#include "base/check.h"
#include "io/event_loop.h"

namespace steadydisk {

// Marks `loop` as the one whose callbacks the calling thread runs. The simulator runs all loops on
// one thread, so the operating system's thread id cannot identify an owner.
class RunningLoopScope {
 public:
  explicit RunningLoopScope(const EventLoop& loop) : outer_loop_(std::exchange(loop_, &loop)) {}
  RunningLoopScope(const RunningLoopScope&) = delete;
  RunningLoopScope& operator=(const RunningLoopScope&) = delete;
  ~RunningLoopScope() { loop_ = outer_loop_; }

  // Null outside every loop, as during start-up and shutdown.
  static const EventLoop* get_running_loop() { return loop_; }

 private:
  static inline thread_local constinit const EventLoop* loop_ = nullptr;

  const EventLoop* outer_loop_;
};

// Aborts, in every build type, inside a callback of any loop but `owner`. It costs one load.
inline void check_owner_thread(const EventLoop& owner) {
  const EventLoop* const running_loop = RunningLoopScope::get_running_loop();
  STEADYDISK_CHECK(running_loop == &owner || running_loop == nullptr,
                   "an object was used by a thread that does not own it");
}

}  // namespace steadydisk
