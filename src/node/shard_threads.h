#pragma once

#include <memory>
#include <span>
#include <vector>

#include "io/device.h"
#include "io/per_thread.h"
#include "sched/paced_scheduler.h"

namespace steadydisk {

// A thread for shards, with its own handle of the node's device.
struct ShardThread {
  LoopThread& thread;
  Device& device;
  BackgroundScheduler& scheduler;
};

// Owns the device handles and schedulers of a node's threads, and must outlive the node. Its
// schedulers divide the floors and the fixed rate, which so count once for the device.
class ShardThreadSet {
 public:
  // Called on `other_threads[index]`.
  using DeviceOpener = absl::FunctionRef<std::unique_ptr<Device>(size_t index)>;

  // The first thread is that of `runtime` and `device`. The referents must outlive the set.
  ShardThreadSet(Runtime runtime, Device& device, std::span<LoopThread* const> other_threads,
                 DeviceOpener open_device, PacedSchedulerOptions options);
  ~ShardThreadSet();

  const std::vector<ShardThread>& get_threads() const { return threads_; }

 private:
  struct Resources;

  CallingThread main_thread_;
  PerThread<Resources> resources_;
  std::vector<ShardThread> threads_;
};

}  // namespace steadydisk
