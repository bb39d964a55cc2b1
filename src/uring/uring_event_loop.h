#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <vector>

#include "base/result.h"
#include "io/event_loop.h"
#include "uring/poll_policy.h"
#include "uring/timer_queue.h"

namespace steadydisk {

class Ring;
class SendOffloader;

struct EventLoopOptions {
  // The longest time for which the loop polls for completions before it sleeps. Zero never polls.
  // It polls only while recent waits were shorter than this. See journal/event-loop.md.
  Duration max_poll_duration = 500us;
  // A power of two. All sockets share the buffers, and one iteration fills each at most once. The
  // default fits in a core's L2 cache.
  uint16_t receive_buffer_count = 32;
  // A TCP socket probes its peer after this much silence.
  std::chrono::seconds keep_alive_idle_time = 10s;
};

// The production EventLoop. Create, use and destroy it on one thread; only post() may be called
// from others. It must outlive the networks, devices and state files that use it.
class UringEventLoop final : public EventLoop {
 public:
  // Fails if the kernel is older than 6.1 or does not permit io_uring.
  static Result<std::unique_ptr<UringEventLoop>> create(EventLoopOptions options = {});
  // Drops pending callbacks, and waits for the I/O in flight.
  ~UringEventLoop() override;

  // Delivers events until stop() is called. It can be called again afterwards.
  void run();
  // Makes the current or next run() return at the end of an iteration.
  void stop() { is_stop_requested_ = true; }
  // Makes SIGTERM and SIGINT call stop(). At most one loop in a process may use it.
  void stop_on_termination_signals();
  // For the sockets that were accepted on a Unix address. It must exist whenever the loop runs.
  void set_send_offloader(SendOffloader& offloader) { send_offloader_ = &offloader; }

  // It lags steady_clock by up to 2 us.
  Instant get_time() const override;
  std::chrono::system_clock::time_point get_wall_time() const override {
    return std::chrono::system_clock::now();
  }
  TimerId start_timer(Instant deadline, Callback<> callback) override;
  void cancel_timer(TimerId id) override { timers_.cancel_timer(id); }
  void defer(Callback<> callback) override { deferred_.push_back(std::move(callback)); }
  void post(Callback<> callback) override;
  void run_when_idle(Callback<> callback) override {
    idle_callbacks_.push_back(std::move(callback));
  }
  std::shared_ptr<void> start_tasks(size_t task_count, Task task, Callback<> on_done) override;

  // For the I/O classes of this directory.
  const EventLoopOptions& get_options() const { return options_; }
  Ring& get_ring() { return *ring_; }
  SendOffloader* get_send_offloader() { return send_offloader_; }
  // Runs `callback` after the deferred callbacks, so that it submits everything they queued.
  void defer_submission(Callback<> callback) { submissions_.push_back(std::move(callback)); }
  // Delivers the result of an operation that needed no waiting, in this iteration or the next.
  void post_completion(Callback<> callback) { completions_.push_back(std::move(callback)); }

 private:
  struct PostedCallback {
    Callback<> callback;
    PostedCallback* previous = nullptr;
  };

  UringEventLoop(EventLoopOptions options, std::unique_ptr<Ring> ring, int wake_descriptor);

  // Returns when the thread stopped being idle. The kernel's receives are not idle time.
  Instant wait_for_events();
  void submit_if_needed();
  void poll_for_events(Instant start_time, Instant deadline);
  void run_expired_timers(Instant now);
  void run_callbacks(std::vector<Callback<>>& queue);
  void read_wake_descriptor();
  bool has_posted_callbacks() const { return last_posted_ != nullptr; }
  void collect_posted_callbacks();

  EventLoopOptions options_;
  PollPolicy poll_policy_;
  std::unique_ptr<Ring> ring_;
  SendOffloader* send_offloader_ = nullptr;
  TimerQueue timers_;
  std::vector<Callback<>> completions_;
  std::vector<Callback<>> deferred_;
  std::vector<Callback<>> submissions_;
  std::deque<Callback<>> idle_callbacks_;
  std::vector<Callback<>> running_batch_;
  bool is_stop_requested_ = false;
  bool handles_signals_ = false;
  int timer_postponement_count_ = 0;

  int wake_descriptor_;  // An eventfd.
  uint64_t wake_count_ = 0;
  // Other threads use these three.
  alignas(64) std::atomic<PostedCallback*> last_posted_ = nullptr;
  std::atomic<bool> may_sleep_ = false;  // Otherwise the loop finds a post without the eventfd.
  std::atomic<int> running_post_count_ = 0;
};

}  // namespace steadydisk
