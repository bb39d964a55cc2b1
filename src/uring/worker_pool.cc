#include "uring/worker_pool.h"

#include <pthread.h>

#include <utility>

namespace steadydisk {

WorkerPool::WorkerPool(const char* thread_name, size_t thread_count) {
  while (threads_.size() < thread_count) {
    std::jthread& thread =
        threads_.emplace_back([this](const std::stop_token& stop_token) { run_jobs(stop_token); });
    pthread_setname_np(thread.native_handle(), thread_name);
    // A waking thread of this class does not preempt the event loop that woke it.
    const sched_param parameters{};
    pthread_setschedparam(thread.native_handle(), SCHED_BATCH, &parameters);
  }
}

WorkerPool::~WorkerPool() {
  for (std::jthread& thread : threads_) {
    thread.request_stop();
  }
}

void WorkerPool::submit_job(Callback<> job, bool is_urgent) {
  std::unique_lock lock(mutex_);
  jobs_.insert(jobs_.begin() + (is_urgent ? 0 : urgent_job_count_), std::move(job));
  urgent_job_count_ += is_urgent ? 1 : 0;
  lock.unlock();
  condition_.notify_one();
}

void WorkerPool::run_jobs(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  while (condition_.wait(lock, stop_token, [this] { return !jobs_.empty(); }) &&
         !stop_token.stop_requested()) {
    Callback<> job = std::move(jobs_.front());
    jobs_.pop_front();
    urgent_job_count_ -= urgent_job_count_ > 0 ? 1 : 0;
    lock.unlock();
    std::exchange(job, nullptr)();
    lock.lock();
  }
}

}  // namespace steadydisk
