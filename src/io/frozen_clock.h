#pragma once

#include "io/event_loop.h"

namespace steadydisk {

// While it exists, EventLoop::get_time() need not advance on this thread, as in the simulator. It
// is for a short step that reads the clock many times. See journal/gateway-threads.md.
class FrozenClock {
 public:
  explicit FrozenClock(const EventLoop& loop) {
    loop.get_time();  // Refreshes the cached time.
    ++get_instance_count();
  }
  FrozenClock(const FrozenClock&) = delete;
  FrozenClock& operator=(const FrozenClock&) = delete;
  ~FrozenClock() { --get_instance_count(); }

  static bool is_active() { return get_instance_count() > 0; }

 private:
  static int& get_instance_count() {
    thread_local int count = 0;
    return count;
  }
};

}  // namespace steadydisk
