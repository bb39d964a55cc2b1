#include "simio/simulated_process.h"

#include <algorithm>

#include "base/check.h"
#include "io/owner_thread.h"
#include "simio/simulated_network.h"

namespace steadydisk {
namespace {

// Lets virtual time advance under a timer that keeps restarting itself with no delay.
constexpr Duration kMinIterationInterval = 1us;
// Varies the order in which threads see each other's messages.
constexpr Duration kMinThreadWakeDelay = 20us;

}  // namespace

SimulatedProcess::SimulatedProcess(SimulatedWorld& world, std::string name)
    : world_(world),
      name_(std::move(name)),
      random_(world.get_random("simulated_process").draw_bits()),
      clock_offset_(world.get_random("simulated_process").draw_duration(1s, 1000h)) {
  get_stall_detector().start_detection(get_time());
}

SimulatedProcess::SimulatedProcess(SimulatedProcess& main_thread, uint64_t seed)
    : world_(main_thread.world_),
      name_(main_thread.name_),
      main_thread_(main_thread),
      random_(seed),
      versions_(main_thread.versions_.get_supported_version()),
      clock_offset_(0),
      max_wake_delay_(std::max(main_thread.max_wake_delay_, kMinThreadWakeDelay)),
      is_paused_(main_thread.is_paused_),
      is_crashed_(main_thread.is_crashed_) {
  main_thread.other_threads_.push_back(this);
  get_stall_detector().start_detection(get_time());
}

SimulatedProcess::~SimulatedProcess() {
  STEADYDISK_CHECK(other_threads_.empty(), "a thread has outlived process {}", name_);
  crash();
  std::erase(main_thread_.other_threads_, this);
}

std::unique_ptr<SimulatedProcess> SimulatedProcess::create_thread() {
  return std::unique_ptr<SimulatedProcess>(
      new SimulatedProcess(main_thread_, world_.get_random("simulated_thread").draw_bits()));
}

void SimulatedProcess::stall_thread(Duration duration) {
  stall_end_time_ = std::max(stall_end_time_, world_.get_elapsed_time() + duration);
  world_.schedule_event(duration, lifetime_.bind([this] { schedule_iteration(); }));
}

bool SimulatedProcess::is_executing() const {
  return is_executing_ || std::ranges::any_of(other_threads_, &SimulatedProcess::is_executing);
}

// A test may use a process from the callback of another process, but never of another thread.
void SimulatedProcess::check_calling_thread() const {
  const EventLoop* const running_loop = RunningLoopScope::get_running_loop();
  if (running_loop == &main_thread_ ||
      std::ranges::count(main_thread_.other_threads_, running_loop) > 0) {
    check_owner_thread(*this);
  }
}

bool SimulatedProcess::is_suspended() const {
  return is_paused_ || world_.get_elapsed_time() < stall_end_time_;
}

void SimulatedProcess::set_paused(bool is_paused) {
  is_paused_ = is_paused;
  schedule_iteration();
  for (SimulatedProcess* thread : other_threads_) {
    thread->set_paused(is_paused);
  }
}

void SimulatedProcess::crash(CrashKind kind) {
  STEADYDISK_CHECK(!is_executing_, "process {} crashed from its own callback", name_);
  is_crashed_ = true;
  is_paused_ = false;
  stall_end_time_ = 0ns;
  // A dropped callback may post to any thread, so all of them first stop accepting callbacks.
  for (SimulatedProcess* thread : other_threads_) {
    thread->is_crashed_ = true;
  }
  for (SimulatedProcess* thread : other_threads_) {
    thread->crash(kind);
  }
  lifetime_.reset();
  next_iteration_time_ = Duration::max();
  world_.get_network().close_sockets(*this, kind == CrashKind::kPowerLoss);
  timer_deadlines_.clear();
  std::exchange(timers_, {});
  completions_.clear();
  deferred_.clear();
  submissions_.clear();
}

void SimulatedProcess::restart() {
  versions_ = VersionState(main_thread_.versions_.get_supported_version());
  stall_end_time_ = 0ns;
  is_crashed_ = false;
  lifetime_.reset();
  next_iteration_time_ = Duration::max();
  oldest_callback_time_ = Instant::max();
  get_stall_detector() = {};
  get_stall_detector().start_detection(get_time());
  world_.get_network().power_on_host(name_);
  std::ranges::for_each(other_threads_, &SimulatedProcess::restart);
}

void SimulatedProcess::advance_clock(Duration jump) {
  STEADYDISK_CHECK(jump >= 0ns, "jump={}ns", jump.count());
  clock_offset_ += jump;
  schedule_iteration();
  for (SimulatedProcess* thread : other_threads_) {
    thread->schedule_iteration();
  }
}

void SimulatedProcess::post_completion(Callback<> callback) {
  enqueue_callback(completions_, std::move(callback));
}

void SimulatedProcess::post_completion(Duration delay, Callback<> callback) {
  world_.schedule_event(delay, lifetime_.bind([this, callback = std::move(callback)]() mutable {
    post_completion(std::move(callback));
  }));
}

void SimulatedProcess::post_submission(Callback<> callback) {
  enqueue_callback(submissions_, std::move(callback));
}

std::chrono::system_clock::time_point SimulatedProcess::get_wall_time() const {
  return std::chrono::system_clock::time_point(world_.get_elapsed_time() +
                                               main_thread_.wall_clock_offset_);
}

EventLoop::TimerId SimulatedProcess::start_timer(Instant deadline, Callback<> callback) {
  check_calling_thread();
  const TimerId id = next_timer_id_++;
  if (!is_crashed_) {
    deadline = std::max(deadline, get_time());
    timers_.emplace(std::pair(deadline, id), std::move(callback));
    timer_deadlines_.emplace(id, deadline);
    schedule_iteration();
  }
  return id;
}

void SimulatedProcess::cancel_timer(TimerId id) {
  check_calling_thread();
  if (const auto entry = timer_deadlines_.extract(id)) {
    // The callback is destroyed outside the map, because its captures may cancel other timers.
    const auto timer = timers_.extract({entry.mapped(), id});
  }
}

void SimulatedProcess::defer(Callback<> callback) {
  check_calling_thread();
  enqueue_callback(deferred_, std::move(callback));
}

std::unique_ptr<Connection> SimulatedProcess::connect(const std::string& address) {
  check_calling_thread();
  return world_.get_network().connect(*this, address);
}

Result<std::unique_ptr<Listener>> SimulatedProcess::listen(
    const std::string& address, Callback<std::unique_ptr<Connection>> on_accept) {
  return world_.get_network().listen(*this, address, std::move(on_accept));
}

void SimulatedProcess::enqueue_callback(std::vector<Callback<>>& queue, Callback<> callback) {
  if (!is_crashed_) {
    queue.push_back(std::move(callback));
    oldest_callback_time_ = std::min(oldest_callback_time_, get_time());
    schedule_iteration();
  }
}

bool SimulatedProcess::has_queued_callbacks() const {
  return !completions_.empty() || !deferred_.empty() || !submissions_.empty();
}

void SimulatedProcess::schedule_iteration(Duration min_timer_delay) {
  if (is_executing_ || is_suspended() || is_crashed_) {
    return;
  }
  Duration delay = 0ns;
  if (!has_queued_callbacks()) {
    if (timers_.empty()) {
      return;
    }
    delay = timers_.begin()->first.first - get_time();
    delay = delay > 0ns ? delay : min_timer_delay;
  }
  if (world_.get_elapsed_time() + delay + max_wake_delay_ >= next_iteration_time_) {
    return;
  }
  if (max_wake_delay_ > 0ns) {
    delay += world_.get_random("simulated_process").draw_duration(0ns, max_wake_delay_);
  }
  next_iteration_time_ = world_.get_elapsed_time() + delay;
  world_.schedule_event(delay, lifetime_.bind([this] {
    if (world_.get_elapsed_time() == next_iteration_time_) {
      next_iteration_time_ = Duration::max();
      run_iteration();
    }
  }));
}

void SimulatedProcess::run_iteration() {
  if (is_suspended()) {
    return;
  }
  const RunningLoopScope scope(*this);
  is_executing_ = true;
  const Instant due_time =
      std::min({get_time(), oldest_callback_time_,
                timers_.empty() ? Instant::max() : timers_.begin()->first.first});
  get_stall_detector().begin_iteration(due_time);
  run_callbacks(completions_);
  run_expired_timers();
  while (!deferred_.empty()) {
    run_callbacks(deferred_);
  }
  // As in UringEventLoop, the callbacks that this iteration has posted do not wait for another
  // wake-up. Without a wake delay, the next iteration runs them at the same instant.
  if (max_wake_delay_ > 0ns) {
    run_callbacks(completions_);
    while (!deferred_.empty()) {
      run_callbacks(deferred_);
    }
  }
  run_callbacks(submissions_);
  is_executing_ = false;
  get_stall_detector().record_iteration(due_time, get_time());
  oldest_callback_time_ = has_queued_callbacks() ? get_time() : Instant::max();
  schedule_iteration(kMinIterationInterval);
}

void SimulatedProcess::run_callbacks(std::vector<Callback<>>& queue) {
  running_batch_.swap(queue);
  for (Callback<>& callback : running_batch_) {
    std::exchange(callback, nullptr)();
  }
  running_batch_.clear();
}

void SimulatedProcess::run_expired_timers() {
  // A timer started from here waits for the next iteration.
  const std::pair limit(get_time(), next_timer_id_);
  while (!timers_.empty() && timers_.begin()->first < limit) {
    auto timer = timers_.extract(timers_.begin());
    timer_deadlines_.erase(timer.key().second);
    timer.mapped()();
  }
}

}  // namespace steadydisk
