#pragma once

#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>
#include <thread>

#include "backup/process_environment.h"
#include "worker/attempt.h"

namespace steadydisk::worker {

// Runs attempts one after another, and keeps its connections to the cluster between them. The
// destructor waits for the running task. See journal/backup-cost.md.
class AttemptThread {
 public:
  // Throws std::system_error if no thread can start. `config` must outlive it.
  explicit AttemptThread(const ClientConfig& config);

  // The previous task must have started.
  void start_task(std::function<void()> task);
  // Only a task may call it.
  Result<> access_cluster(uint64_t attempt_id, ClusterAction action);

 private:
  void run_tasks(const std::stop_token& stop_token);
  void close_expired_connections();

  const ClientConfig& config_;
  std::unique_ptr<backup::ProcessEnvironment> environment_;
  Instant creation_time_;  // Of `environment_`.
  Instant last_use_time_;
  std::mutex mutex_;
  std::condition_variable_any task_condition_;
  std::function<void()> next_task_;  // Guarded by `mutex_`.
  std::jthread thread_;              // Last, so that it is joined first.
};

}  // namespace steadydisk::worker
