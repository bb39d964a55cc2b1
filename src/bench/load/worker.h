#pragma once

#include <atomic>
#include <functional>
#include <future>
#include <map>
#include <memory>
#include <thread>
#include <vector>

#include "bench/load/disk.h"
#include "bench/load/traffic.h"

namespace steadydisk::bench {

// Shared by the threads that run one traffic pattern.
struct TrafficState {
  // Once set, no new request arrives. Pending ones still complete.
  std::atomic<bool> is_stopped = false;
  // Zero once the traffic has ended or been stopped, and all its requests have completed.
  std::atomic<uint32_t> active_source_count = 0;
};

// A thread with an epoll loop, which owns some disks.
class Worker {
 public:
  Worker();
  ~Worker();

  // Runs `task` on the worker's thread and waits for it. Only one thread may call this.
  void run_task(const std::function<void()>& task);

  // Call the remaining methods only inside a task.
  DiskContext& get_context() { return context_; }
  std::map<uint32_t, Disk>& get_disks() { return disks_; }  // By disk index.
  void start_traffic(const TrafficPattern& pattern, DiskRange range, uint64_t seed,
                     std::shared_ptr<TrafficState> state);
  // Drops all traffic and ends the loop. No task may follow.
  void stop_loop() { is_running_ = false; }

 private:
  struct ActiveTraffic {
    std::unique_ptr<TrafficSource> source;
    std::shared_ptr<TrafficState> state;
  };

  void run_loop();
  // Returns when the next request is due.
  Instant send_due_requests();

  DiskContext context_;
  int task_descriptor_;  // An eventfd.
  std::atomic<std::packaged_task<void()>*> task_ = nullptr;
  std::map<uint32_t, Disk> disks_;
  std::vector<ActiveTraffic> traffic_;
  bool is_running_ = true;
  std::jthread thread_;
};

}  // namespace steadydisk::bench
