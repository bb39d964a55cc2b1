#pragma once

#include <thread>

#include "uring/uring_event_loop.h"

namespace steadydisk {

// Calls `set_fault_active` on the loop's thread, with true on SIGUSR1 and false on SIGUSR2. `loop`
// must not run after this object is destroyed.
class FaultSignalListener {
 public:
  // Call before the process starts any thread, so that every thread blocks both signals.
  static void block_signals();

  FaultSignalListener(UringEventLoop& loop, Callback<bool> set_fault_active);
  ~FaultSignalListener();

 private:
  Callback<bool> set_fault_active_;
  std::jthread thread_;
};

}  // namespace steadydisk
