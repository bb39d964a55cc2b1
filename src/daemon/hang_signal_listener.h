#pragma once

#include <thread>

#include "io/profiled_device.h"
#include "uring/uring_event_loop.h"

namespace steadydisk {

// Hangs a profiled device on SIGUSR1 and resumes it on SIGUSR2. `loop` must not run after this
// object or `device` is destroyed.
class HangSignalListener {
 public:
  // Call before the process starts any thread, so that every thread blocks both signals.
  static void block_signals();

  HangSignalListener(UringEventLoop& loop, ProfiledDevice& device);
  ~HangSignalListener();

 private:
  std::jthread thread_;
};

}  // namespace steadydisk
