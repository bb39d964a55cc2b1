#pragma once

#include <deque>

#include "io/threaded_network.h"
#include "simio/simulated_process.h"

namespace steadydisk {

// Another thread of a simulated process, which pauses and crashes with it. Its posted and deferred
// callbacks run in order, after random delays that include rare stalls.
class SimulatedThread final : public EventLoop {
 public:
  explicit SimulatedThread(SimulatedProcess& process) : process_(process) {}

  // No callback runs for `duration`, while the process's other threads continue.
  void stall_thread(Duration duration) { resume_time_ = get_time() + duration; }
  size_t get_callback_count() const { return callback_count_; }

  Instant get_time() const override { return process_.get_time(); }
  std::chrono::system_clock::time_point get_wall_time() const override {
    return process_.get_wall_time();
  }
  TimerId start_timer(Instant deadline, Callback<> callback) override {
    return process_.start_timer(deadline, std::move(callback));
  }
  void cancel_timer(TimerId id) override { process_.cancel_timer(id); }
  void defer(Callback<> callback) override { post(std::move(callback)); }
  void post(Callback<> callback) override {
    callbacks_.push_back(std::move(callback));
    if (!timer_.is_pending()) {
      Random& random = process_.get_world().get_random("simulated_thread");
      const Duration delay = random.draw_duration(0ns, random.draw_chance(0.001) ? 20ms : 50us);
      timer_.start(std::max(delay, resume_time_ - get_time()), [this] { run_callbacks(); });
    }
  }

 private:
  void run_callbacks() {
    for (Callback<>& callback : std::exchange(callbacks_, {})) {
      ++callback_count_;
      callback();
    }
  }

  SimulatedProcess& process_;
  Timer timer_{process_};
  Instant resume_time_;
  size_t callback_count_ = 0;
  std::deque<Callback<>> callbacks_;
};

// The network threads of one run of a process. Destroy it after the components that use it.
struct SimulatedNetworkThreads {
  SimulatedNetworkThreads(SimulatedProcess& process, Network& transport, size_t thread_count,
                          OffloadThresholds thresholds)
      : network(process, start_threads(process, transport, thread_count), thresholds) {}

  std::deque<SimulatedThread> threads;
  ThreadedNetwork network;

 private:
  std::vector<NetworkThread> start_threads(SimulatedProcess& process, Network& transport,
                                           size_t thread_count) {
    std::vector<NetworkThread> started;
    while (started.size() < thread_count) {
      started.push_back({threads.emplace_back(process), transport});
    }
    return started;
  }
};

}  // namespace steadydisk
