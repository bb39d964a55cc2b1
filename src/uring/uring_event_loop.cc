#include "uring/uring_event_loop.h"

#include <sched.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <atomic>
#include <csignal>

#include "io/owner_thread.h"
#include "posix/descriptor.h"
#include "uring/poll_quota.h"
#include "uring/ring.h"

namespace steadydisk {
namespace {

constexpr Duration kMaxSleep = 1h;
// A timer this late means that the thread was descheduled, and that replies may be waiting. The
// kernel hands over a limited number for each system call, so timers wait for several iterations.
constexpr Duration kLateTimerThreshold = 1ms;
constexpr int kMaxTimerPostponements = 8;

std::atomic<int> signal_wake_descriptor = -1;
std::atomic<bool> has_termination_signal = false;

void handle_termination_signal(int /*signal_number*/) {
  const int saved_errno = errno;
  has_termination_signal = true;
  eventfd_write(signal_wake_descriptor, 1);
  errno = saved_errno;
}

}  // namespace

Result<std::unique_ptr<UringEventLoop>> UringEventLoop::create(EventLoopOptions options) {
  auto ring = Ring::create(options.receive_buffer_count);
  if (!ring) {
    return tl::unexpected(std::move(ring.error()));
  }
  const int wake_descriptor = eventfd(0, EFD_CLOEXEC);
  if (wake_descriptor < 0) {
    return make_system_error(errno, "create", "an eventfd");
  }
  return std::unique_ptr<UringEventLoop>(
      new UringEventLoop(options, std::move(*ring), wake_descriptor));
}

UringEventLoop::UringEventLoop(EventLoopOptions options, std::unique_ptr<Ring> ring,
                               int wake_descriptor)
    : options_(options),
      poll_policy_(options.max_poll_duration),
      ring_(std::move(ring)),
      wake_descriptor_(wake_descriptor) {
  read_wake_descriptor();
}

UringEventLoop::~UringEventLoop() {
  if (handles_signals_) {
    signal_wake_descriptor = -1;
  }
  // The callback that stopped the loop can run before its post() returns.
  while (running_post_count_ > 0) {
    sched_yield();
  }
  // A callback may own an object whose destructor uses the loop.
  while (last_posted_ != nullptr || !completions_.empty() || !deferred_.empty() ||
         !submissions_.empty() || timers_.get_next_deadline() != Instant::max()) {
    collect_posted_callbacks();
    for (auto* queue : {&completions_, &deferred_, &submissions_}) {
      std::exchange(*queue, {});
    }
    timers_.cancel_all_timers();
  }
  ring_.reset();
  close(wake_descriptor_);
}

void UringEventLoop::stop_on_termination_signals() {
  handles_signals_ = true;
  signal_wake_descriptor = wake_descriptor_;
  std::signal(SIGTERM, handle_termination_signal);
  std::signal(SIGINT, handle_termination_signal);
}

// A request reads the clock many times. Unlike a bare RDTSC, clock_gettime() first waits for all
// pending cache misses. See journal/gateway-threads.md.
Instant UringEventLoop::get_time() const {
#ifdef __x86_64__
  constexpr uint64_t kMaxAgeCycles = 4096;
  thread_local uint64_t cached_cycle_count = 0;
  thread_local Instant cached_time;
  if (const uint64_t count = __builtin_ia32_rdtsc(); count - cached_cycle_count >= kMaxAgeCycles) {
    cached_cycle_count = count;
    cached_time = std::chrono::steady_clock::now();
  }
  return cached_time;
#else
  return std::chrono::steady_clock::now();
#endif
}

void UringEventLoop::post(Callback<> callback) {
  ++running_post_count_;
  auto* const posted = new PostedCallback{std::move(callback)};
  PostedCallback* previous = nullptr;
  while (!last_posted_.compare_exchange_weak(previous, posted)) {
    posted->previous = previous;
  }
  if (previous == nullptr && may_sleep_) {
    eventfd_write(wake_descriptor_, 1);
  }
  --running_post_count_;
}

void UringEventLoop::collect_posted_callbacks() {
  const ptrdiff_t first_index = std::ssize(completions_);
  for (std::unique_ptr<PostedCallback> posted(last_posted_.exchange(nullptr)); posted;
       posted.reset(posted->previous)) {
    completions_.push_back(std::move(posted->callback));
  }
  std::reverse(completions_.begin() + first_index, completions_.end());
}

void UringEventLoop::read_wake_descriptor() {
  io_uring_sqe* entry = ring_->add_operation([this](const io_uring_cqe&) {
    read_wake_descriptor();
    if (handles_signals_ && has_termination_signal.exchange(false)) {
      stop();
    }
  });
  io_uring_prep_read(entry, wake_descriptor_, &wake_count_, sizeof(wake_count_), 0);
}

EventLoop::TimerId UringEventLoop::start_timer(Instant deadline, Callback<> callback) {
  check_owner_thread(*this);
  return timers_.start_timer(deadline, std::move(callback));
}

void UringEventLoop::run() {
  const RunningLoopScope scope(*this);
  get_stall_detector().start_detection(get_time());
  do {
    const Instant wake_time = wait_for_events();
    const Instant start_time = get_time();
    const Instant due_time = std::min(wake_time, timers_.get_next_deadline());
    get_stall_detector().begin_iteration(due_time);
    ring_->deliver_completions();
    if (has_posted_callbacks()) {
      collect_posted_callbacks();
    }
    run_callbacks(completions_);
    run_expired_timers(start_time);
    while (!deferred_.empty()) {
      run_callbacks(deferred_);
    }
    // A starved thread can wait long for its next iteration, so a message that it has posted to
    // itself, such as a shard's heartbeat, leaves in this one.
    if (has_posted_callbacks()) {
      collect_posted_callbacks();
    }
    // Only once, so that a chain of operations cannot starve the sockets.
    run_callbacks(completions_);
    while (!deferred_.empty() || !submissions_.empty()) {
      run_callbacks(deferred_.empty() ? submissions_ : deferred_);
    }
    get_stall_detector().record_iteration(due_time, get_time());
  } while (!is_stop_requested_);
  is_stop_requested_ = false;
  ring_->submit_and_wait(0s);  // The last iteration's sends.
}

Instant UringEventLoop::wait_for_events() {
  const Instant now = get_time();
  const Instant deadline = std::clamp(timers_.get_next_deadline(), now, now + kMaxSleep);
  if (deadline == now || is_stop_requested_ || !completions_.empty() || !deferred_.empty() ||
      !submissions_.empty()) {
    ring_->submit_and_wait(0s);
    return now;
  }
  if (has_posted_callbacks()) {
    submit_if_needed();
    return now;
  }
  if (!idle_callbacks_.empty()) {
    submit_if_needed();
    if (!ring_->has_pending_events() && get_time() < deadline) {
      completions_.push_back(std::move(idle_callbacks_.front()));
      idle_callbacks_.pop_front();
    }
    return now;
  }
  if (poll_policy_.should_poll(now, now) && does_quota_allow_polling()) {
    poll_for_events(now, deadline);
  }
  const Instant poll_end_time = get_time();
  const bool has_events = ring_->has_pending_events() || has_posted_callbacks();
  if (!has_events) {
    // Either post() sees the flag, or this thread sees the callback.
    may_sleep_ = true;
    ring_->submit_and_wait(has_posted_callbacks() ? 0s : deadline - poll_end_time);
    may_sleep_ = false;
  } else if (!ring_->has_completions()) {
    // Pending task work can end without a completion. A sleep after it would count as busy time.
    submit_if_needed();
  }
  const Instant end_time = get_time();
  poll_policy_.record_wait(end_time - now);
  return has_events ? poll_end_time : end_time;
}

void UringEventLoop::submit_if_needed() {
  if (ring_->has_queued_entries() || ring_->has_pending_events()) {
    ring_->submit_and_wait(0s);
  }
}

void UringEventLoop::poll_for_events(Instant start_time, Instant deadline) {
  if (ring_->has_queued_entries()) {
    ring_->submit_and_wait(0s);
  }
  Instant now = get_time();
  while (!ring_->has_pending_events() && !has_posted_callbacks() && now < deadline &&
         poll_policy_.should_poll(start_time, now)) {
    sched_yield();  // The thread that would produce the event may need this core.
    const Instant yield_time = std::exchange(now, get_time());
    poll_policy_.record_yield(yield_time, now);
  }
}

void UringEventLoop::run_expired_timers(Instant now) {
  if (timers_.get_next_deadline() < now - kLateTimerThreshold && ring_->has_pending_events() &&
      timer_postponement_count_++ < kMaxTimerPostponements) {
    return;
  }
  timer_postponement_count_ = 0;
  timers_.run_expired_timers(now);
}

void UringEventLoop::run_callbacks(std::vector<Callback<>>& queue) {
  running_batch_.swap(queue);
  for (Callback<>& callback : running_batch_) {
    std::exchange(callback, nullptr)();
  }
  running_batch_.clear();
}

}  // namespace steadydisk
