#pragma once

#include <array>
#include <deque>
#include <memory>
#include <optional>

#include "io/event_loop.h"
#include "sched/background_scheduler.h"
#include "sched/feedback_controller.h"
#include "sched/operation_limiter.h"
#include "sched/thread_rate_controller.h"

namespace steadydisk {

inline constexpr size_t kWorkClassCount = 6;

enum class PacingMode : uint8_t {
  kFeedback,
  // `fixed_rate` whatever the load. It makes the rebuild time predictable, but is off by default
  // because no one rate suits both an idle and a busy node. See journal/pacing.md.
  kFixedRate,
  // Every step starts at once. It gives the shortest rebuild, but is off by default because it
  // multiplies the foreground tail latency. Use it only to measure that. See journal/pacing.md.
  kUnpaced,
};

// Rates are in cost bytes per second, and positive.
struct PacedSchedulerOptions {
  PacingMode mode = PacingMode::kFeedback;
  uint64_t fixed_rate = 100'000'000;
  // What each WorkClass gets under any load, even if their sum exceeds the rate limit. A rebuild's
  // is in data bytes, read plus written. It is 25% above twice the documented rate per survivor,
  // because the reads fall unevenly on the nodes.
  std::array<uint64_t, kWorkClassCount> floor_rates = {125'000'000, 50'000'000, 10'000'000,
                                                       10'000'000,  10'000'000, 500'000};
};

// A token bucket for the rate, and a limit on the bytes in flight. Without foreground load only the
// latter applies. It has no timer while no step is queued.
//
// A step has one cost: its bytes plus kOperationCostBytes for each device operation. It occupies
// the device and the thread, and the scarcer of the two sets the time until the next step:
//
//   interval = cost / min(device rate, thread rate)
//
// A second bucket limits the device operations, also those of the floors. See OperationLimiter.
//
// Under foreground load, steps and their continuations run one at a time, when the thread is idle.
// Only continuations and the floors' steps that have waited too long for that precede requests.
// While foreground operations queue, only the floors admit steps.
class PacedScheduler final : public BackgroundScheduler {
 public:
  explicit PacedScheduler(EventLoop& loop, PacedSchedulerOptions options = {});
  ~PacedScheduler() override;

  void submit_step(WorkClass work_class, size_t cost_bytes, Step step) override;
  void continue_step(Callback<> continuation) override;
  size_t get_step_bytes() const override;
  size_t get_step_read_count() const override;
  void record_foreground_latency(DeviceOperation operation, Duration latency) override;
  void record_background_operations(size_t count) override;
  void expedite_work() override;
  uint64_t get_rate_limit() const override;
  LimitReason get_limit_reason() const override;

 private:
  class StepPermit;

  // A token bucket, kept as the time at which it is out of debt.
  struct TokenBucket {
    Instant ready_time;

    // Drops the credit that was earned before `time`.
    void expire_credit(Instant time) { ready_time = std::max(ready_time, time); }
    // Charges or refunds the change in one step's cost.
    void charge_cost(size_t old_cost, size_t new_cost, double rate, Instant now);
  };

  struct QueuedStep {
    size_t cost_bytes;
    Instant submit_time;
    Step step;
  };

  struct Continuation {
    Instant submit_time;
    Callback<> callback;
  };

  struct ClassState {
    std::deque<QueuedStep> queue;
    TokenBucket floor_bucket;
    size_t in_flight_bytes = 0;
    Instant last_start_time;
  };

  bool has_foreground_load(Instant now) const { return now < foreground_load_end_time_; }
  size_t get_step_cost_limit() const;
  double get_thread_rate() const;
  double get_rate() const;
  double get_backup_rate() const;
  void set_in_flight_bytes(size_t in_flight_bytes);
  bool was_step_in_flight(Instant time) const;
  bool is_rate_limited(Instant now) const;
  bool is_thread_saturated() const;
  Instant get_operation_start_time(size_t class_index) const;
  Instant get_floor_start_time(size_t class_index) const;
  Instant get_shared_start_time(size_t class_index, Instant now) const;
  size_t get_in_flight_limit(double rate) const;
  bool yields_to_requests(Instant now) const;
  Instant get_overdue_time(Instant ready_time) const;
  Instant get_floor_overdue_time(size_t class_index) const;
  Instant get_next_start_time(Instant now) const;
  Instant get_next_overdue_time() const;
  std::optional<size_t> select_class(Instant now, bool must_be_overdue) const;
  void schedule_dispatch();
  void request_idle_dispatch(Instant now);
  void dispatch_steps();
  // Returns the cost of the step or continuation that it has run, or zero if there was none.
  size_t run_next_work(Instant now, bool must_be_overdue);
  void start_step(size_t class_index, Instant now);
  void charge_floor(size_t class_index, size_t old_bytes, size_t new_bytes);
  void charge_shared_limit(size_t class_index, size_t old_cost, size_t new_cost);

  EventLoop& loop_;
  PacedSchedulerOptions options_;
  FeedbackController device_controller_;
  ThreadRateController thread_controller_;
  OperationLimiter operation_limiter_;
  std::array<ClassState, kWorkClassCount> classes_;
  std::deque<Continuation> continuations_;
  TokenBucket shared_bucket_;
  TokenBucket backup_bucket_;  // kBackupRead needs credit in both.
  TokenBucket operation_bucket_;
  Instant queueing_end_time_;  // Until then, only the floors admit steps.
  Instant expedited_end_time_;
  size_t in_flight_bytes_ = 0;
  // The latest intervals with a step in flight, oldest first. An open one ends at Instant::max().
  std::deque<std::pair<Instant, Instant>> busy_periods_;
  Duration mean_step_duration_{};
  Instant foreground_load_end_time_;
  Timer dispatch_timer_;
  Instant dispatch_time_;
  Instant idle_request_time_ = Instant::max();  // Since when work has waited for an idle thread.
  // Permits and running steps hold it weakly, to learn whether the scheduler still exists.
  std::shared_ptr<PacedScheduler*> self_ = std::make_shared<PacedScheduler*>(this);
};

}  // namespace steadydisk
