#include "worker/attempt_thread.h"

#include <utility>

namespace steadydisk::worker {
namespace {

// No event loop runs between two attempts, so nothing reads what the peers send meanwhile.
constexpr Duration kMaxIdleDuration = 1s;
// A node keeps each ticket until its connection closes.
constexpr Duration kMaxConnectionAge = 10min;

}  // namespace

AttemptThread::AttemptThread(const ClientConfig& config)
    : config_(config), thread_([this](const std::stop_token& token) { run_tasks(token); }) {}

void AttemptThread::start_task(std::function<void()> task) {
  const std::scoped_lock lock(mutex_);
  next_task_ = std::move(task);
  task_condition_.notify_one();
}

void AttemptThread::run_tasks(const std::stop_token& stop_token) {
  const auto has_task = [this] { return next_task_ != nullptr; };
  while (!stop_token.stop_requested()) {
    std::unique_lock lock(mutex_);
    if (environment_) {
      task_condition_.wait_for(lock, stop_token, kMaxIdleDuration, has_task);
    } else {
      task_condition_.wait(lock, stop_token, has_task);
    }
    const std::function<void()> task = std::exchange(next_task_, nullptr);
    lock.unlock();
    close_expired_connections();
    if (task) {
      task();
    }
  }
  environment_.reset();  // Only this thread may destroy its event loop.
}

void AttemptThread::close_expired_connections() {
  const Instant now = std::chrono::steady_clock::now();
  if (now - last_use_time_ >= kMaxIdleDuration || now - creation_time_ >= kMaxConnectionAge) {
    environment_.reset();
  }
}

Result<> AttemptThread::access_cluster(uint64_t attempt_id, ClusterAction action) {
  if (!environment_) {
    // Polling would take a core for each of the worker's jobs.
    auto created =
        backup::ProcessEnvironment::create(config_, [](auto&&...) {}, {.max_poll_duration = 0ns});
    if (!created) {
      return tl::unexpected(created.error());
    }
    environment_ = std::move(*created);
    creation_time_ = std::chrono::steady_clock::now();
  }
  backup::Environment environment = environment_->get_environment();
  environment.job_attempt_id = attempt_id;
  Result<> result = action(environment);
  last_use_time_ = std::chrono::steady_clock::now();
  // The connections may have caused the failure, or still have its writes queued.
  if (!result) {
    environment_.reset();
  }
  return result;
}

}  // namespace steadydisk::worker
