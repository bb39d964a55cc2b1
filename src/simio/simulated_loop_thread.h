#pragma once

#include "io/loop_thread.h"
#include "simio/simulated_process.h"

namespace steadydisk {

// Another thread of `process`, with its own timers, sockets and device completions. It pauses,
// crashes and restarts with the process, which must outlive it.
class SimulatedLoopThread : public LoopThread {
 public:
  explicit SimulatedLoopThread(SimulatedProcess& process) : loop_(process.create_thread()) {}

  // For SimulatedDisk::open_device() and stall_thread().
  SimulatedProcess& get_loop() { return *loop_; }

  Runtime get_runtime() override { return loop_->get_runtime(); }
  void run_and_wait(absl::FunctionRef<void()> function) override {
    const RunningLoopScope scope(*loop_);
    function();
  }

 private:
  std::unique_ptr<SimulatedProcess> loop_;
};

}  // namespace steadydisk
