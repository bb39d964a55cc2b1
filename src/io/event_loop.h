#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <memory>
#include <utility>

#include "base/callback.h"
#include "base/time.h"
#include "io/stall_detector.h"

namespace steadydisk {

// The clock and scheduler of one thread. All I/O interfaces call back on this thread, and never
// from inside the call that started the operation.
class EventLoop {
 public:
  using TimerId = uint64_t;  // Never zero.
  using Task = std::function<void(size_t task_index)>;

  virtual ~EventLoop() = default;

  virtual Instant get_time() const = 0;
  // For display only. It can jump in both directions.
  virtual std::chrono::system_clock::time_point get_wall_time() const = 0;

  // Runs `callback` at or after `deadline`. I/O that has already completed is delivered first, so
  // a process that was descheduled sees its replies before its timeouts. Prefer class Timer.
  virtual TimerId start_timer(Instant deadline, Callback<> callback) = 0;
  // Does nothing if the timer has fired.
  virtual void cancel_timer(TimerId id) = 0;

  // Runs `callback` after the events now being delivered, before the loop submits their I/O. This
  // batches work without delaying a lone request. A callback that always defers another starves
  // I/O: continue long work from a timer.
  virtual void defer(Callback<> callback) = 0;

  // Runs `callback` on the loop's thread, in call order. It takes no lock, and is the only method
  // that another thread may call. The loop must outlive the call.
  virtual void post(Callback<> callback) = 0;

  // Runs `callback` when no other event is ready and all I/O has been submitted, which is never on
  // a saturated thread. Callbacks run in call order, one in each iteration. By default it is a
  // timer without delay.
  virtual void run_when_idle(Callback<> callback) { start_timer(get_time(), std::move(callback)); }

  // Calls `task` with each index below `task_count`, then `on_done` on this thread. The calls may
  // run concurrently on other threads, so they must be independent, and use no Buffer and no I/O.
  // It is for the long computations of a start-up. Destroying the handle waits for the running
  // calls and cancels the rest. By default they all run inside this call.
  [[nodiscard]] virtual std::shared_ptr<void> start_tasks(size_t task_count, Task task,
                                                          Callback<> on_done);

  // The implementation reports each iteration to it.
  StallDetector& get_stall_detector() { return stall_detector_; }

 private:
  StallDetector stall_detector_;
};

// A restartable one-shot timer, cancelled on destruction.
class Timer {
 public:
  explicit Timer(EventLoop& loop) : loop_(loop) {}
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;
  ~Timer() { cancel(); }

  // Replaces any pending callback. The callback may restart or destroy the timer.
  template <typename Function>
  void start(Duration delay, Function function) {
    cancel();
    id_ = loop_.start_timer(loop_.get_time() + delay,
                            [this, function = std::move(function)]() mutable {
                              id_ = 0;
                              function();
                            });
  }
  void cancel() {
    if (id_ != 0) {
      loop_.cancel_timer(std::exchange(id_, 0));
    }
  }
  bool is_pending() const { return id_ != 0; }

 private:
  EventLoop& loop_;
  EventLoop::TimerId id_ = 0;
};

}  // namespace steadydisk
