#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "config/client_config.h"
#include "control/manager_link.h"
#include "worker/attempt.h"
#include "worker/attempt_thread.h"

namespace steadydisk::worker {

struct WorkerOptions {
  std::string name;
  ClientConfig cluster;
  std::filesystem::path credentials_directory = "/etc/steadydisk/repositories";
  uint64_t job_count = 8;
};

// Runs the attempts that the leading manager assigns, each on a thread with its own event loop. It
// stores nothing, so it may be killed at any time.
class Worker {
 public:
  Worker(Runtime runtime, WorkerOptions options);

  // If this is true, the destructor blocks until the attempts have ended.
  bool has_running_attempts() const;

 private:
  struct Entry {
    proto::JobAssignment assignment;
    AttemptProgress progress;
    std::optional<proto::JobResult> result;
    std::unique_ptr<AttemptThread> thread;  // Last, so that it is joined first.
  };

  void apply_update(const proto::WorkerUpdate& update);
  void start_attempt(const proto::JobAssignment& assignment);
  void finish_attempt(uint64_t attempt_id, proto::JobResult result);
  void send_heartbeat();

  EventLoop& loop_;
  const WorkerOptions options_;
  PackFailureHistory pack_failures_;  // It outlives the attempts' threads.
  std::map<uint64_t, Entry> attempts_;
  // The last one ran most recently, and so is the most likely to have connections.
  std::vector<std::unique_ptr<AttemptThread>> idle_threads_;
  Timer heartbeat_timer_;
  ManagerLink link_;
};

}  // namespace steadydisk::worker
