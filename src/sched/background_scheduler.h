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
  kMaintenance,   // Checkpoints, snapshot deletion and replica deletion.
  kSnapshotCopy,  // Clones, reverts and queries of snapshots.
  kBackupRead,    // Backups and exports. They recur, so under load they get less than is free.
  kScrub,
};

enum class DeviceOperation : uint8_t { kRead, kWrite };

// What bounds the background rate now.
enum class LimitReason : uint8_t {
  kNoForegroundLoad,   // Only the bytes in flight are limited.
  kDemand,             // The background work needs less than the limit.
  kProbing,            // Foreground latency is near its baseline, so the limit is rising.
  kForegroundLatency,  // Background work delayed the foreground, so the limit was cut.
  kFloor,              // The limit is at its minimum.
  kSaturatedThread,    // Steps start late, because the thread is busy with requests.
  kConfiguration,      // The options fix the rate or disable pacing.
};

// Paces all background work of one node against its foreground latency.
class BackgroundScheduler {
 public:
  // The step counts as in flight until its permit is destroyed. It may outlive the scheduler.
  class Permit {
   public:
    virtual ~Permit() = default;
    // Replaces the estimated cost once the step knows its actual cost.
    virtual void set_cost(size_t cost_bytes) = 0;
    // Only `data_bytes` then count against the class's floor, so that fragmented data moves as
    // fast as contiguous data. A step with little or no data counts a fixed share of its cost.
    virtual void set_data_bytes(size_t data_bytes) = 0;
  };
  using Step = Callback<std::unique_ptr<Permit>>;

  // What one device operation costs beyond its bytes. CPU-only steps charge one byte per
  // nanosecond of expected run time.
  static constexpr size_t kOperationCostBytes = 8192;

  virtual ~BackgroundScheduler() = default;

  // Runs `step` later, never inside this call, and in FIFO order within its class. Each caller
  // bounds the number of steps that it has queued.
  virtual void submit_step(WorkClass work_class, size_t cost_bytes, Step step) = 0;

  // Runs work that needs no pacing, such as sending what a step has read, after the foreground
  // events that are ready. It runs within a few milliseconds, possibly inside this call.
  virtual void continue_step(Callback<> continuation) = 0;

  // How many bytes a step should transfer now: a multiple of 4 KiB, at most 128 KiB.
  virtual size_t get_step_bytes() const = 0;
  // How many device reads a step may make now to gather those bytes.
  virtual size_t get_step_read_count() const = 0;

  // The store reports the latency of every foreground device operation.
  virtual void record_foreground_latency(DeviceOperation operation, Duration latency) = 0;
  // And the number of its background operations.
  virtual void record_background_operations(size_t count) = 0;
  // For the next second, background work may delay device operations more. It is for the last fills
  // of a rebuild, which leave most nodes idle.
  virtual void expedite_work() = 0;

  // For status. The limit is in cost bytes per second, and zero if the rate is not limited.
  virtual uint64_t get_rate_limit() const { return 0; }
  virtual LimitReason get_limit_reason() const { return LimitReason::kConfiguration; }
};

}  // namespace steadydisk
