#pragma once

#include <absl/functional/function_ref.h>

#include "io/owner_thread.h"
#include "io/runtime.h"

namespace steadydisk {

// A thread with its own event loop, connections, generators and VersionState.
class LoopThread {
 public:
  virtual ~LoopThread() = default;

  // Other threads may use only `loop.post()` of the result.
  virtual Runtime get_runtime() = 0;
  // Runs `function` on the thread, and blocks until it has returned. It is for start-up and
  // shutdown only, and also works in a simulated process that has crashed.
  virtual void run_and_wait(absl::FunctionRef<void()> function) = 0;
};

// The thread that calls run_and_wait(), so that a service can also run beside its controller.
class CallingThread final : public LoopThread {
 public:
  explicit CallingThread(Runtime runtime) : runtime_(runtime) {}

  Runtime get_runtime() override { return runtime_; }
  void run_and_wait(absl::FunctionRef<void()> function) override {
    const RunningLoopScope scope(runtime_.loop);
    function();
  }

 private:
  Runtime runtime_;
};

}  // namespace steadydisk
