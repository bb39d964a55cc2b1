#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>
#include <vector>

#include "base/callback.h"

namespace steadydisk::tls {

// Runs the work that is too slow for an event loop, on a few threads that it starts on demand.
// Destroying it drops the queued jobs and waits for the running ones.
class WorkerPool {
 public:
  ~WorkerPool();

  // Urgent jobs run before all others. Within each class, the newest job runs first.
  void submit_job(Callback<> job, bool is_urgent);

 private:
  void run_jobs();

  std::mutex mutex_;
  std::condition_variable condition_;
  std::deque<Callback<>> jobs_;
  int urgent_job_count_ = 0;  // At the front of `jobs_`.
  size_t idle_count_ = 0;
  bool is_stopping_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace steadydisk::tls
