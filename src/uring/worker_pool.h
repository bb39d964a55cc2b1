#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>
#include <vector>

#include "base/callback.h"

namespace steadydisk {

// Runs the work that is too slow for an event loop. All threads start in the constructor, so a
// process that later reaches its thread limit keeps working.
// Destroying it drops the queued jobs and waits for the running ones.
class WorkerPool {
 public:
  WorkerPool(const char* thread_name, size_t thread_count);
  ~WorkerPool();

  // Urgent jobs run before all others. Within each class, the newest job runs first.
  void submit_job(Callback<> job, bool is_urgent);

 private:
  void run_jobs(const std::stop_token& stop_token);

  std::mutex mutex_;
  std::condition_variable_any condition_;
  std::deque<Callback<>> jobs_;
  int urgent_job_count_ = 0;           // At the front of `jobs_`.
  std::vector<std::jthread> threads_;  // Last, so that they are joined first.
};

}  // namespace steadydisk
