#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>

#include "base/callback.h"
#include "base/time.h"

namespace steadydisk {

// In order of priority. Every class has a floor rate, so none starves.
enum class WorkClass : uint8_t {
  kCriticalRebuild,  // The group has at most one complete copy, or a checkpoint is overdue.
  kRebuild,
  kMaintenance,  // Checkpoints, snapshot deletion and replica deletion.
  kScrub,
};

enum class DeviceOperation : uint8_t { kRead, kWrite };

// Paces all background work of one node against its foreground latency.
class BackgroundScheduler {
 public:
  // The step counts as in flight until its permit is destroyed. It may outlive the scheduler.
  class Permit {
   public:
    virtual ~Permit() = default;
    // Replaces the estimated cost once the step knows its actual cost.
    virtual void set_cost(size_t cost_bytes) = 0;
  };
  using Step = Callback<std::unique_ptr<Permit>>;

  // What one device operation costs beyond its bytes. CPU-only steps charge one byte per
  // nanosecond of expected run time.
  static constexpr size_t kOperationCostBytes = 8192;

  virtual ~BackgroundScheduler() = default;

  // Runs `step` later, never inside this call, and in FIFO order within its class. Each caller
  // bounds the number of steps that it has queued.
  virtual void submit_step(WorkClass work_class, size_t cost_bytes, Step step) = 0;

  // How many bytes a step should transfer now: a multiple of 4 KiB, at most 128 KiB.
  virtual size_t get_step_bytes() const = 0;

  // The store reports the latency of every foreground device operation.
  virtual void record_foreground_latency(DeviceOperation operation, Duration latency) = 0;
};

}  // namespace steadydisk
