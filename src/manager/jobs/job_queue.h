#pragma once

#include <array>
#include <map>
#include <set>
#include <string>
#include <tuple>
#include <utility>
#include <vector>

#include "manager/server/leader_context.h"

namespace steadydisk {

struct JobEntry {
  proto::JobRecord record;
  Callback<const proto::JobResult&> on_result;  // Unless the job is durable.
  // These describe the running attempt.
  ConnectionId connection_id = 0;
  Instant expiry_time;
  double done_fraction = 0;
  Duration blocked_duration = 0s;  // As in WorkerHeartbeat.
  // These are shown in place of an error.
  std::string wait_reason;  // Why no connected worker can run it, or its attempt is blocked.
  std::string warning;
};

// The unfinished jobs and the recent batches. Jobs that share a lineage or a written volume run one
// at a time, by ascending deadline. Standby jobs and the others share the slots evenly.
class JobQueue {
 public:
  explicit JobQueue(const LeaderContext& context) : context_(context) {}

  void load_records(const CatalogContents& contents, Instant attempt_expiry_time);

  // Also erases the oldest finished batches.
  uint64_t add_batch(const std::string& kind, const std::string& repository, uint64_t request_id);
  // Call after the batch's last job has been added.
  void seal_batch(uint64_t batch_id, uint64_t request_id);
  const proto::JobBatch* find_batch(uint64_t batch_id) const;
  const proto::JobBatch* find_sealed_batch(uint64_t request_id) const;
  const proto::JobBatch* find_unsealed_batch(uint64_t request_id) const;

  // For a job or an attempt. Only a durable job's costs a change of the catalog.
  uint64_t allocate_id(const proto::Job& job);
  // `batch_id` is zero, or that of an existing batch.
  JobEntry& add_job(proto::Job job, uint64_t batch_id, int64_t deadline_unix_seconds);
  // Removes the job that may run next from the waiting ones. The caller starts or finishes it.
  JobEntry* take_ready_job(bool selects_query);
  void start_attempt(JobEntry& entry, uint64_t attempt_id, const std::string& worker);
  void retry_job(JobEntry& entry, const std::string& error, Duration delay);
  // Ends a successful attempt. The next one follows at once.
  void continue_job(JobEntry& entry);
  // Returns a job from take_ready_job() to the waiting ones.
  void defer_job(JobEntry& entry, Duration delay);
  // Does nothing if the job's deadline is earlier.
  void advance_deadline(JobEntry& entry, int64_t deadline_unix_seconds);
  // Destroys `entry`.
  void finish_job(JobEntry& entry, const proto::JobResult& result);
  void fail_job(JobEntry& entry, const Error& error);

  const std::map<uint64_t, JobEntry>& get_jobs() const { return jobs_; }
  JobEntry* find_job(uint64_t job_id);
  // By attempt id.
  const std::map<uint64_t, JobEntry*>& get_attempts() const { return attempts_; }
  JobEntry* find_attempt(uint64_t attempt_id) const;
  // The jobs that write a lineage of the volume.
  std::vector<JobEntry*> list_volume_jobs(VolumeId volume_id) const;
  std::vector<const JobEntry*> list_restores(const std::string& source_volume) const;
  // The prunes without volumes, each of which discovers the unrecorded lineages for its batch.
  std::vector<const JobEntry*> list_discoveries(const std::string& repository) const;

 private:
  enum JobClass : uint8_t { kDurable, kStandby, kQuery, kJobClassCount };
  using ReadyKey = std::tuple<int64_t, uint64_t, uint64_t>;  // The deadline, an epoch and the id.

  static JobClass get_job_class(const proto::Job& job);
  static ReadyKey make_ready_key(const proto::JobRecord& record);
  JobEntry* take_job_of_class(JobClass job_class);
  JobEntry& insert_job(proto::JobRecord record);
  void save_job(const JobEntry& entry);
  void mark_ready(uint64_t job_id);
  void acquire_locks(JobEntry& entry);
  void end_attempt(JobEntry& entry);

  const LeaderContext& context_;
  uint64_t last_volatile_id_ = 0;
  std::map<uint64_t, proto::JobBatch> batches_;
  std::map<uint64_t, uint64_t> batch_ids_by_request_;
  std::map<uint64_t, JobEntry> jobs_;
  std::map<std::pair<VolumeId, uint64_t>, JobEntry*> jobs_by_volume_;
  std::set<std::pair<std::string, uint64_t>> restore_ids_;  // With the source's volume.
  std::set<uint64_t> discovery_ids_;
  std::map<uint64_t, JobEntry*> attempts_;
  std::array<size_t, kJobClassCount> attempt_counts_{};
  JobClass last_started_class_ = kDurable;  // It is never kQuery.
  // A waiting job's id is in one of these three. The last two may also have ids of finished jobs.
  std::array<std::set<ReadyKey>, kJobClassCount> ready_ids_;
  std::multimap<Instant, uint64_t> delayed_ids_;
  std::map<std::string, std::vector<uint64_t>> blocked_ids_;  // It has a key for each held lock.
};

}  // namespace steadydisk
