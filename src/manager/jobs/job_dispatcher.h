#pragma once

#include <map>
#include <string>
#include <vector>

#include "manager/jobs/job_context.h"

namespace steadydisk {

// Assigns waiting jobs to the connected workers, and ends each attempt that no worker reports.
//
// An attempt outlives connections and leaders, so a failover repeats no transfer. Its timeout
// affects only latency: the repository's protocol fences an attempt that continues after it.
//
// An attempt that is blocked takes a slot only from its repository's jobs.
class JobDispatcher {
 public:
  explicit JobDispatcher(JobContext& context)
      : context_(context), timer_(context.leader.runtime.loop) {}

  void load_records(const CatalogContents& contents);
  void handle_heartbeat(ConnectionId id, const proto::WorkerHeartbeat& heartbeat);
  void handle_close(ConnectionId id);
  // Call after adding a job.
  void schedule_dispatch();

  std::vector<std::string> list_worker_names() const;
  // The names of the connected workers that do not support `version`.
  std::vector<std::string> list_outdated_workers(uint32_t version) const;

 private:
  struct Worker {
    std::string name;
    size_t slot_count = 0;
    Instant heartbeat_time;
    uint32_t supported_version = 0;
    bool supports_prune_stages = false;
    // By repository that it could not access: until when the other workers are preferred.
    std::map<std::string, Instant> avoidance_end_times;
    std::map<std::string, size_t> blocked_thread_counts;  // By repository.
    // Recounted for each dispatch, without the blocked attempts.
    size_t job_count = 0;
    size_t query_count = 0;
  };

  // Why `worker` cannot run `job`, or empty.
  std::string find_missing_support(const Worker& worker, const proto::Job& job) const;

  static size_t count_blocked_threads(const Worker& worker, const std::string& repository);
  // An empty `repository` has no blocked attempt.
  size_t count_free_slots(const Worker& worker, bool is_query, const std::string& repository) const;
  bool is_silent(const Worker& worker) const;
  bool is_avoided(const Worker& worker, const proto::Job& job) const;
  // Makes the error transient if it may concern only `worker`.
  proto::JobResult record_access(Worker& worker, const proto::Job& job, proto::JobResult result);

  void run_step();
  void expire_attempts();
  void dispatch_jobs(bool selects_queries);
  // Returns false if the job has ended instead.
  bool assign_job(JobEntry& entry, ConnectionId id, const Worker& worker);

  JobContext& context_;
  std::map<ConnectionId, Worker> workers_;
  // Jobs wait for it: the reports may show that the catalog is old.
  bool have_nodes_reported_ = false;
  Timer timer_;
};

}  // namespace steadydisk
