#include "sched/paced_scheduler.h"

#include <algorithm>

namespace steadydisk {
namespace {

constexpr size_t kIdleStepBytes = 128 << 10;
constexpr size_t kLoadedStepBytes = 64 << 10;
// A step of scattered database pages is then as large as a contiguous one.
constexpr size_t kStepBytesPerRead = 8 << 10;
constexpr size_t kMinReadBytes = 4 << 10;
constexpr size_t kIdleInFlightBytes = 2 << 20;
// Under load, the bytes in flight are what the rate delivers during a typical step, doubled.
constexpr size_t kMinLoadedInFlightBytes = 128 << 10;
constexpr size_t kMaxLoadedInFlightBytes = 1 << 20;

// Unused credit expires after this time, which only needs to cover a late timer.
constexpr Duration kMaxBurstDuration = 200us;
// A floor keeps this much credit for steps that were waiting, since a saturated thread starts
// them milliseconds late.
constexpr Duration kMaxFloorCatchUpDuration = 10ms;
// How long work waits for an idle thread. The other half of the floor's credit covers late timers.
constexpr Duration kIdleTimeout = kMaxFloorCatchUpDuration / 2;
// A read of one block costs three times its data.
constexpr size_t kMaxCostPerDataByte = 3;
// A foreground operation counts as load for this long.
constexpr Duration kForegroundLoadDuration = 100ms;
// Bounds the time for which one dispatch holds the thread.
constexpr size_t kMaxCostPerDispatch = 256 << 10;

// Steps lose some of their rate while they wait for an idle thread, which therefore settles below
// 90%. Above 98%, the journal stops inlining.
constexpr double kMaxUtilization = 0.93;
constexpr int kExpeditedBudgetFactor = 4;
constexpr Duration kExpeditionDuration = 1s;
// If no faster operation ends it sooner.
constexpr Duration kQueueingHoldDuration = 2ms;
// While operations are scarce, each class still starts a step at this interval.
constexpr Duration kMaxOperationWait = 50ms;
// The credit for operations covers a late timer.
constexpr Duration kOperationBurstDuration = 5ms;

constexpr size_t kMaxBusyPeriodCount = 16;
constexpr auto kMaintenanceIndex = static_cast<size_t>(WorkClass::kMaintenance);
constexpr auto kBackupIndex = static_cast<size_t>(WorkClass::kBackupRead);

// The cost of the rebuild floor on contiguous data.
constexpr double kMinRate = 60e6;
constexpr double kInitialRate = 200e6;
constexpr double kMinBackupRate = 20e6;
constexpr double kIdleThreadBackupRate = 330e6;

}  // namespace

class PacedScheduler::StepPermit final : public Permit {
 public:
  StepPermit(PacedScheduler& scheduler, size_t class_index, Instant start_time)
      : scheduler_(scheduler.self_), class_index_(class_index), start_time_(start_time) {}

  ~StepPermit() override {
    if (PacedScheduler* scheduler = get_scheduler()) {
      const Instant now = scheduler->loop_.get_time();
      set_in_flight_bytes(*scheduler, 0);
      scheduler->mean_step_duration_ += (now - start_time_ - scheduler->mean_step_duration_) / 16;
      scheduler->schedule_dispatch();
    }
  }

  void set_cost(size_t cost_bytes) override {
    if (PacedScheduler* scheduler = get_scheduler()) {
      scheduler->charge_shared_limit(class_index_, cost_bytes_, cost_bytes);
      set_in_flight_bytes(*scheduler, cost_bytes);
      set_floor_bytes(cost_bytes);
    }
  }

  void set_data_bytes(size_t data_bytes) override {
    set_floor_bytes(std::max(data_bytes, cost_bytes_ / kMaxCostPerDataByte));
  }

 private:
  void set_floor_bytes(size_t floor_bytes) {
    if (PacedScheduler* scheduler = get_scheduler()) {
      scheduler->charge_floor(class_index_, std::exchange(floor_bytes_, floor_bytes), floor_bytes);
      scheduler->schedule_dispatch();
    }
  }

  PacedScheduler* get_scheduler() const {
    const auto scheduler = scheduler_.lock();
    return scheduler ? *scheduler : nullptr;
  }

  void set_in_flight_bytes(PacedScheduler& scheduler, size_t cost_bytes) {
    scheduler.set_in_flight_bytes(scheduler.in_flight_bytes_ + cost_bytes - cost_bytes_);
    scheduler.classes_[class_index_].in_flight_bytes += cost_bytes - cost_bytes_;
    cost_bytes_ = cost_bytes;
  }

  std::weak_ptr<PacedScheduler*> scheduler_;
  size_t class_index_;
  Instant start_time_;
  size_t cost_bytes_ = 0;
  size_t floor_bytes_ = 0;
};

void PacedScheduler::TokenBucket::charge_cost(size_t old_cost, size_t new_cost, double rate,
                                              Instant now) {
  const auto get_duration = [&](size_t cost) {
    return Duration(static_cast<int64_t>(static_cast<double>(cost) * 1e9 / std::max(rate, 1.0)));
  };
  // The debt is capped, because steps that the other bucket admits would otherwise block this one
  // long after they have ended.
  const Instant max_ready_time = std::max(ready_time, now + 2 * get_duration(new_cost));
  ready_time =
      std::min(ready_time + get_duration(new_cost) - get_duration(old_cost), max_ready_time);
}

PacedScheduler::PacedScheduler(EventLoop& loop, PacedSchedulerOptions options)
    : loop_(loop),
      options_(options),
      device_controller_(kMinRate, kInitialRate, (kLoadedStepBytes + kOperationCostBytes) * 1ns),
      dispatch_timer_(loop) {}

// Queued steps may own permits, which must not call back during destruction.
PacedScheduler::~PacedScheduler() { self_.reset(); }

void PacedScheduler::submit_step(WorkClass work_class, size_t cost_bytes, Step step) {
  classes_.at(static_cast<size_t>(work_class))
      .queue.push_back({cost_bytes, loop_.get_time(), std::move(step)});
  schedule_dispatch();
}

void PacedScheduler::continue_step(Callback<> continuation) {
  const Instant now = loop_.get_time();
  if (!yields_to_requests(now) || get_overdue_time(now) <= now) {
    continuation();
    return;
  }
  continuations_.push_back({now, std::move(continuation)});
  schedule_dispatch();
}

// A step may occupy the thread for as long as requests already wait for it. Each stage of a step
// has that wait too, so on a saturated thread only large steps reach the floors.
size_t PacedScheduler::get_step_cost_limit() const {
  return std::max<size_t>(yields_to_requests(loop_.get_time()) ? kLoadedStepBytes : kIdleStepBytes,
                          loop_.get_stall_detector().get_load().mean_delay / 1ns);
}

size_t PacedScheduler::get_step_bytes() const {
  return std::min(kIdleStepBytes, get_step_cost_limit() / kMinReadBytes * kMinReadBytes);
}

size_t PacedScheduler::get_step_read_count() const {
  return std::min(kIdleStepBytes / kMinReadBytes, get_step_cost_limit() / kStepBytesPerRead);
}

// Steps start only on an idle thread, so a request waits for at most one of them. They may take the
// thread to kMaxUtilization, and always half of its idle time: a cost byte takes about 1 ns.
double PacedScheduler::get_thread_rate() const {
  return std::max(1e9 * (1 - loop_.get_stall_detector().get_load().utilization),
                  thread_controller_.get_rate());
}

double PacedScheduler::get_rate() const {
  return options_.mode == PacingMode::kFeedback
             ? std::clamp(get_thread_rate(), kMinRate, device_controller_.get_rate())
             : static_cast<double>(options_.fixed_rate);
}

// A queue's wait is proportional to 1 / idle share, so a share b adds a delay proportional to
// b / (idle share)^2. This rate keeps that constant. See journal/backup-cost.md.
double PacedScheduler::get_backup_rate() const {
  const double idle_share = 1 - loop_.get_stall_detector().get_load().utilization;
  return options_.mode == PacingMode::kFeedback
             ? std::max(kMinBackupRate, kIdleThreadBackupRate * idle_share * idle_share)
             : get_rate();
}

void PacedScheduler::record_foreground_latency(DeviceOperation operation, Duration latency) {
  const Instant now = loop_.get_time();
  foreground_load_end_time_ = now + kForegroundLoadDuration;
  const StallDetector& stalls = loop_.get_stall_detector();
  thread_controller_.update_rate(now, stalls.get_busy_time(), kMaxUtilization);
  operation_limiter_.record_foreground_operation(
      now - latency, now,
      device_controller_.is_pause(operation, latency) && !is_thread_saturated() &&
          stalls.get_stall_overlap(now - latency, now) == 0ns);
  device_controller_.set_budget_factor(now < expedited_end_time_ ? kExpeditedBudgetFactor : 1);
  device_controller_.record_sample({
      .end_time = now,
      .operation = operation,
      .latency = latency,
      .overlaps_background = was_step_in_flight(now - latency),
  });
  const bool was_queueing = now < queueing_end_time_;
  queueing_end_time_ = device_controller_.is_queueing() && options_.mode == PacingMode::kFeedback
                           ? now + kQueueingHoldDuration
                           : Instant();
  if (was_queueing && now >= queueing_end_time_) {
    schedule_dispatch();
  }
  // A saturated loop postpones its timers for several iterations.
  if (dispatch_timer_.is_pending() && dispatch_time_ + kMaxBurstDuration < now) {
    dispatch_timer_.cancel();
    loop_.defer([this, self = std::weak_ptr(self_)] {
      if (!self.expired()) {
        dispatch_steps();
      }
    });
  }
}

void PacedScheduler::record_background_operations(size_t count) {
  const Instant now = loop_.get_time();
  if (options_.mode == PacingMode::kFeedback && has_foreground_load(now)) {
    operation_limiter_.record_background_operations(count);
    operation_bucket_.expire_credit(now - kOperationBurstDuration);
    operation_bucket_.ready_time =
        std::min(now + kMaxOperationWait,
                 operation_bucket_.ready_time +
                     Duration(static_cast<int64_t>(1e9 * static_cast<double>(count) /
                                                   operation_limiter_.get_rate())));
  }
}

void PacedScheduler::expedite_work() {
  expedited_end_time_ = loop_.get_time() + kExpeditionDuration;
}

bool PacedScheduler::is_thread_saturated() const {
  return loop_.get_stall_detector().get_load().utilization > kMaxUtilization;
}

// When the limit on device operations admits the class's next step, also within its floor.
// Maintenance has few operations. A saturated thread hides a device's pauses, so the limit could
// not be found, and only a known one applies.
Instant PacedScheduler::get_operation_start_time(size_t class_index) const {
  if (class_index == kMaintenanceIndex ||
      (is_thread_saturated() && !operation_limiter_.is_holding(loop_.get_time()))) {
    return {};
  }
  return std::min(operation_bucket_.ready_time,
                  classes_[class_index].last_start_time + kMaxOperationWait);
}

void PacedScheduler::set_in_flight_bytes(size_t in_flight_bytes) {
  if (in_flight_bytes_ == 0 && in_flight_bytes > 0) {
    if (busy_periods_.size() == kMaxBusyPeriodCount) {
      busy_periods_.pop_front();
    }
    busy_periods_.emplace_back(loop_.get_time(), Instant::max());
  } else if (in_flight_bytes_ > 0 && in_flight_bytes == 0) {
    busy_periods_.back().second = loop_.get_time();
  }
  in_flight_bytes_ = in_flight_bytes;
}

// Only an operation's start counts. A long operation is more likely to meet a step at some later
// time, so a test of its whole duration would bias the baseline towards short ones.
bool PacedScheduler::was_step_in_flight(Instant time) const {
  const auto period = std::find_if(busy_periods_.rbegin(), busy_periods_.rend(),
                                   [&](const auto& candidate) { return candidate.first <= time; });
  if (period != busy_periods_.rend()) {
    return time < period->second;
  }
  return busy_periods_.size() == kMaxBusyPeriodCount;
}

uint64_t PacedScheduler::get_rate_limit() const {
  return is_rate_limited(loop_.get_time()) ? static_cast<uint64_t>(get_rate()) : 0;
}

LimitReason PacedScheduler::get_limit_reason() const {
  if (options_.mode != PacingMode::kFeedback) {
    return LimitReason::kConfiguration;
  }
  if (!has_foreground_load(loop_.get_time())) {
    return LimitReason::kNoForegroundLoad;
  }
  if (operation_limiter_.is_holding(loop_.get_time())) {
    return LimitReason::kForegroundLatency;
  }
  return get_thread_rate() < device_controller_.get_rate() ? LimitReason::kSaturatedThread
                                                           : device_controller_.get_limit_reason();
}

bool PacedScheduler::is_rate_limited(Instant now) const {
  return options_.mode == PacingMode::kFixedRate ||
         (options_.mode != PacingMode::kUnpaced && has_foreground_load(now));
}

// When the class's floor admits its next step. Instant::max() means that a step must end first.
// The floor ignores the steps of other classes, so that those cannot starve it.
Instant PacedScheduler::get_floor_start_time(size_t class_index) const {
  const ClassState& state = classes_[class_index];
  return state.in_flight_bytes <
                 get_in_flight_limit(kMaxCostPerDataByte * options_.floor_rates[class_index])
             ? std::max(state.floor_bucket.ready_time, get_operation_start_time(class_index))
             : Instant::max();
}

// When the capacity that the classes share admits the next step.
Instant PacedScheduler::get_shared_start_time(size_t class_index, Instant now) const {
  if (options_.mode == PacingMode::kUnpaced) {
    return now;
  }
  if (!is_rate_limited(now)) {
    return in_flight_bytes_ < kIdleInFlightBytes ? now : Instant::max();
  }
  if (in_flight_bytes_ >= get_in_flight_limit(get_rate())) {
    return Instant::max();
  }
  return std::max({shared_bucket_.ready_time, queueing_end_time_,
                   get_operation_start_time(class_index),
                   class_index == kBackupIndex ? backup_bucket_.ready_time : Instant()});
}

size_t PacedScheduler::get_in_flight_limit(double rate) const {
  const double bytes = 2 * rate * std::chrono::duration<double>(mean_step_duration_).count();
  return std::clamp(static_cast<size_t>(bytes), kMinLoadedInFlightBytes, kMaxLoadedInFlightBytes);
}

bool PacedScheduler::yields_to_requests(Instant now) const {
  return options_.mode != PacingMode::kUnpaced && has_foreground_load(now);
}

// Once the thread has not been idle for kIdleTimeout, new work does not wait for it again.
Instant PacedScheduler::get_overdue_time(Instant ready_time) const {
  return ready_time == Instant::max()
             ? ready_time
             : std::max(ready_time, std::min(ready_time, idle_request_time_) + kIdleTimeout);
}

Instant PacedScheduler::get_floor_overdue_time(size_t class_index) const {
  const std::deque<QueuedStep>& queue = classes_[class_index].queue;
  return queue.empty() ? Instant::max()
                       : get_overdue_time(std::max(get_floor_start_time(class_index),
                                                   queue.front().submit_time));
}

Instant PacedScheduler::get_next_start_time(Instant now) const {
  Instant start_time = continuations_.empty() ? Instant::max() : now;
  for (size_t index = 0; index < kWorkClassCount; ++index) {
    if (!classes_[index].queue.empty()) {
      start_time =
          std::min({start_time, get_floor_start_time(index), get_shared_start_time(index, now)});
    }
  }
  return start_time;
}

Instant PacedScheduler::get_next_overdue_time() const {
  Instant overdue_time = continuations_.empty()
                             ? Instant::max()
                             : get_overdue_time(continuations_.front().submit_time);
  for (size_t index = 0; index < kWorkClassCount; ++index) {
    overdue_time = std::min(overdue_time, get_floor_overdue_time(index));
  }
  return overdue_time;
}

void PacedScheduler::schedule_dispatch() {
  const Instant now = loop_.get_time();
  Instant start_time = get_next_start_time(now);
  if (start_time <= now && yields_to_requests(now)) {
    request_idle_dispatch(now);
    start_time = get_next_overdue_time();
  }
  start_time = std::max(start_time, now);
  if (start_time == Instant::max()) {
    dispatch_timer_.cancel();
  } else if (!dispatch_timer_.is_pending() || start_time < dispatch_time_) {
    dispatch_time_ = start_time;
    dispatch_timer_.start(start_time - now, [this] { dispatch_steps(); });
  }
}

void PacedScheduler::request_idle_dispatch(Instant now) {
  if (idle_request_time_ != Instant::max()) {
    return;
  }
  idle_request_time_ = now;
  loop_.run_when_idle([this, self = std::weak_ptr(self_)] {
    if (self.expired()) {
      return;
    }
    run_next_work(loop_.get_time(), /*must_be_overdue=*/false);
    if (!self.expired()) {
      idle_request_time_ = Instant::max();
      schedule_dispatch();
    }
  });
}

void PacedScheduler::dispatch_steps() {
  const std::weak_ptr<PacedScheduler*> self = self_;
  const Instant now = loop_.get_time();
  for (size_t total_cost = 0; total_cost < kMaxCostPerDispatch;) {
    const size_t cost = run_next_work(now, /*must_be_overdue=*/yields_to_requests(now));
    if (self.expired()) {
      return;
    }
    if (cost == 0) {
      break;
    }
    total_cost += cost;
  }
  schedule_dispatch();
}

size_t PacedScheduler::run_next_work(Instant now, bool must_be_overdue) {
  if (!continuations_.empty() &&
      (!must_be_overdue || get_overdue_time(continuations_.front().submit_time) <= now)) {
    Callback<> callback = std::move(continuations_.front().callback);
    continuations_.pop_front();
    callback();
    return kOperationCostBytes;
  }
  const std::optional<size_t> class_index = select_class(now, must_be_overdue);
  if (!class_index) {
    return 0;
  }
  const size_t cost = classes_[*class_index].queue.front().cost_bytes;
  start_step(*class_index, now);
  return std::max(cost, kOperationCostBytes);
}

std::optional<size_t> PacedScheduler::select_class(Instant now, bool must_be_overdue) const {
  std::optional<size_t> shared_choice;
  for (size_t index = 0; index < kWorkClassCount; ++index) {
    if (classes_[index].queue.empty()) {
      continue;
    }
    if ((must_be_overdue ? get_floor_overdue_time(index) : get_floor_start_time(index)) <= now) {
      return index;
    }
    if (!shared_choice && !must_be_overdue && get_shared_start_time(index, now) <= now) {
      shared_choice = index;
    }
  }
  return shared_choice;
}

void PacedScheduler::start_step(size_t class_index, Instant now) {
  ClassState& state = classes_[class_index];
  QueuedStep queued = std::move(state.queue.front());
  state.queue.pop_front();
  state.last_start_time = now;
  state.floor_bucket.expire_credit(
      std::max(queued.submit_time - kMaxBurstDuration, now - kMaxFloorCatchUpDuration));
  // The wait for an idle thread costs no rate.
  const Instant credit_start_time =
      std::clamp(idle_request_time_, now - kIdleTimeout, now) - kMaxBurstDuration;
  shared_bucket_.expire_credit(credit_start_time);
  backup_bucket_.expire_credit(credit_start_time);
  auto permit = std::make_unique<StepPermit>(*this, class_index, now);
  permit->set_cost(queued.cost_bytes);
  queued.step(std::move(permit));
}

// Every step counts against both its class's floor and the shared limit, whichever admitted it.
void PacedScheduler::charge_floor(size_t class_index, size_t old_bytes, size_t new_bytes) {
  classes_[class_index].floor_bucket.charge_cost(
      old_bytes, new_bytes, static_cast<double>(options_.floor_rates[class_index]),
      loop_.get_time());
}

void PacedScheduler::charge_shared_limit(size_t class_index, size_t old_cost, size_t new_cost) {
  const Instant now = loop_.get_time();
  if (is_rate_limited(now)) {
    const double added_bytes = static_cast<double>(new_cost) - static_cast<double>(old_cost);
    device_controller_.record_usage(added_bytes);
    device_controller_.record_step_cost(new_cost);
    thread_controller_.record_usage(added_bytes);
    shared_bucket_.charge_cost(old_cost, new_cost, get_rate(), now);
    if (class_index == kBackupIndex) {
      backup_bucket_.charge_cost(old_cost, new_cost, get_backup_rate(), now);
    }
  }
}

}  // namespace steadydisk
