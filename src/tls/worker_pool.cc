#include "tls/worker_pool.h"

#include <pthread.h>

#include <utility>

namespace steadydisk::tls {
namespace {

constexpr size_t kMaxThreadCount = 3;

}  // namespace

WorkerPool::~WorkerPool() {
  const std::scoped_lock lock(mutex_);
  is_stopping_ = true;
  condition_.notify_all();
}

void WorkerPool::submit_job(Callback<> job, bool is_urgent) {
  std::unique_lock lock(mutex_);
  jobs_.insert(jobs_.begin() + (is_urgent ? 0 : urgent_job_count_), std::move(job));
  urgent_job_count_ += is_urgent ? 1 : 0;
  const bool is_thread_needed = jobs_.size() > idle_count_ && threads_.size() < kMaxThreadCount;
  idle_count_ += is_thread_needed ? 1 : 0;
  lock.unlock();
  if (is_thread_needed) {
    threads_.emplace_back([this] { run_jobs(); });
  }
  condition_.notify_one();
}

void WorkerPool::run_jobs() {
  pthread_setname_np(pthread_self(), "tls");
  // A waking thread of this class does not preempt the event loop that woke it.
  const sched_param parameters{};
  pthread_setschedparam(pthread_self(), SCHED_BATCH, &parameters);
  std::unique_lock lock(mutex_);
  while (true) {
    condition_.wait(lock, [this] { return is_stopping_ || !jobs_.empty(); });
    if (is_stopping_) {
      return;
    }
    Callback<> job = std::move(jobs_.front());
    jobs_.pop_front();
    urgent_job_count_ -= urgent_job_count_ > 0 ? 1 : 0;
    --idle_count_;
    lock.unlock();
    std::exchange(job, nullptr)();
    lock.lock();
    ++idle_count_;
  }
}

}  // namespace steadydisk::tls
