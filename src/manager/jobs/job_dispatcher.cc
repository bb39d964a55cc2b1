#include "manager/jobs/job_dispatcher.h"

#include <algorithm>
#include <tuple>

#include "control/job_description.h"
#include "manager/jobs/job_rules.h"

namespace steadydisk {
namespace {

constexpr Duration kAttemptTimeout = 15 * kWorkerHeartbeatInterval;
// A running worker has reconnected by then, and a killed one's jobs should not wait longer.
constexpr Duration kReconnectTimeout = 3 * kWorkerHeartbeatInterval;
constexpr Duration kStepInterval = 100ms;
constexpr Duration kUnsupportedJobDelay = 1s;
constexpr Duration kAvoidanceDuration = 1min;
// A blocked attempt counts as failing after the first, and ends after a multiple of the second.
// That grows with each failure, so that a long step without progress reports can still finish.
constexpr Duration kBlockedAttemptAlarmDuration = 30s;
constexpr Duration kBlockedAttemptTimeout = 10min;
// Long enough that the jobs of a hung repository do not fill each step.
constexpr Duration kBlockedJobDelay = 10s;
// Bounds a step's work while the jobs wait for particular workers.
constexpr size_t kMaxSkippedJobCount = 256;

}  // namespace

void JobDispatcher::load_records(const CatalogContents& contents) {
  context_.repositories.load_records(contents);
  context_.standbys.load_records(contents.standbys);
  context_.queue.load_records(contents, context_.leader.get_time() + kAttemptTimeout);
  schedule_dispatch();
}

void JobDispatcher::handle_heartbeat(ConnectionId id, const proto::WorkerHeartbeat& heartbeat) {
  const Instant now = context_.leader.get_time();
  Worker& worker = workers_[id];
  worker.name = heartbeat.name();
  worker.slot_count = heartbeat.slot_count();
  worker.heartbeat_time = now;
  worker.supported_version = context_.leader.server.find_software(id)->supported_version();
  worker.supports_prune_stages = heartbeat.supports_prune_stages();
  worker.blocked_thread_counts = {heartbeat.blocked_thread_counts().begin(),
                                  heartbeat.blocked_thread_counts().end()};
  proto::FromManager reply;
  for (const proto::WorkerHeartbeat::Attempt& attempt : heartbeat.attempts()) {
    JobEntry* entry = context_.queue.find_attempt(attempt.id());
    const bool is_current = entry != nullptr && entry->record.worker() == heartbeat.name();
    if (is_current) {
      entry->blocked_duration = std::chrono::seconds(attempt.blocked_seconds());
      entry->wait_reason =
          entry->blocked_duration < kBlockedAttemptAlarmDuration
              ? ""
              : fmt::format("repository '{}' or the nodes have not answered worker '{}' for {} s",
                            entry->record.job().repository(), worker.name,
                            attempt.blocked_seconds());
      proto::JobResult result = attempt.result();
      if (entry->blocked_duration >= kBlockedAttemptTimeout * (entry->record.failure_count() + 1)) {
        set_job_error(result, {ErrorCode::kUnavailable, entry->wait_reason});
        result.set_is_repository_inaccessible(true);
      } else if (!attempt.has_result()) {
        entry->connection_id = id;
        entry->expiry_time = now + kAttemptTimeout;
        entry->done_fraction = attempt.done_fraction();
        continue;
      }
      finish_attempt(context_, *entry, record_access(worker, entry->record.job(), result));
    }
    reply.mutable_worker_update()->add_released_attempt_ids(attempt.id());
  }
  if (reply.has_worker_update()) {
    context_.leader.send_when_durable(id, std::move(reply));
  }
  schedule_dispatch();
}

void JobDispatcher::handle_close(ConnectionId id) {
  if (workers_.erase(id) == 0) {
    return;
  }
  for (const auto& [attempt_id, entry] : context_.queue.get_attempts()) {
    if (entry->connection_id == id) {
      entry->expiry_time =
          std::min(entry->expiry_time, context_.leader.get_time() + kReconnectTimeout);
    }
  }
}

void JobDispatcher::schedule_dispatch() {
  if (!context_.queue.get_jobs().empty()) {
    timer_.start(0ns, [this] { run_step(); });
  }
}

std::vector<std::string> JobDispatcher::list_worker_names() const {
  std::vector<std::string> names;
  for (const auto& [id, worker] : workers_) {
    if (context_.leader.get_time() - worker.heartbeat_time < kAttemptTimeout) {
      names.push_back(worker.name);
    }
  }
  std::ranges::sort(names);
  return names;
}

std::vector<std::string> JobDispatcher::list_outdated_workers(uint32_t version) const {
  std::vector<std::string> names;
  for (const auto& [id, worker] : workers_) {
    if (worker.supported_version < version) {
      names.push_back(worker.name);
    }
  }
  std::ranges::sort(names);
  return names;
}

void JobDispatcher::run_step() {
  expire_attempts();
  for (auto& [id, worker] : workers_) {
    worker.job_count = worker.query_count = 0;
  }
  for (const auto& [attempt_id, entry] : context_.queue.get_attempts()) {
    if (const auto worker = workers_.find(entry->connection_id);
        worker != workers_.end() && entry->blocked_duration == 0s) {
      ++(is_query(entry->record.job()) ? worker->second.query_count : worker->second.job_count);
    }
  }
  dispatch_jobs(/*selects_queries=*/true);
  have_nodes_reported_ = have_nodes_reported_ || !context_.leader.state.has_unreported_node();
  if (have_nodes_reported_) {
    dispatch_jobs(/*selects_queries=*/false);
  }
  if (!context_.queue.get_jobs().empty()) {
    timer_.start(kStepInterval, [this] { run_step(); });
  }
}

void JobDispatcher::expire_attempts() {
  std::vector<JobEntry*> expired_entries;
  for (const auto& [attempt_id, entry] : context_.queue.get_attempts()) {
    if (entry->expiry_time <= context_.leader.get_time()) {
      expired_entries.push_back(entry);
    }
  }
  for (JobEntry* entry : expired_entries) {
    proto::JobResult result;
    set_job_error(
        result, {ErrorCode::kUnavailable,
                 fmt::format("worker '{}' has stopped reporting the job", entry->record.worker())});
    finish_attempt(context_, *entry, result);
  }
}

std::string JobDispatcher::find_missing_support(const Worker& worker, const proto::Job& job) const {
  if (const FormatVersion version = context_.leader.state.get_cluster_version();
      worker.supported_version < version) {
    return fmt::format("no worker supports cluster_version={}; upgrade one", version);
  }
  return job.has_prune() && !worker.supports_prune_stages
             ? "a prune needs a worker that is newer than release 0.3.0; upgrade one"
             : "";
}

bool JobDispatcher::is_avoided(const Worker& worker, const proto::Job& job) const {
  const auto end_time = worker.avoidance_end_times.find(job.repository());
  return end_time != worker.avoidance_end_times.end() &&
         end_time->second > context_.leader.get_time();
}

proto::JobResult JobDispatcher::record_access(Worker& worker, const proto::Job& job,
                                              proto::JobResult result) {
  if (!result.is_repository_inaccessible() || job.has_initialize()) {
    worker.avoidance_end_times.erase(job.repository());
    return result;
  }
  worker.avoidance_end_times[job.repository()] = context_.leader.get_time() + kAvoidanceDuration;
  if (is_durable(job) && std::ranges::any_of(workers_, [&](const auto& other) {
        return !is_avoided(other.second, job) && !is_silent(other.second);
      })) {
    result.set_error_code(static_cast<uint32_t>(ErrorCode::kUnavailable));
  }
  return result;
}

bool JobDispatcher::is_silent(const Worker& worker) const {
  return context_.leader.get_time() - worker.heartbeat_time > kReconnectTimeout;
}

size_t JobDispatcher::count_blocked_threads(const Worker& worker, const std::string& repository) {
  const auto blocked = worker.blocked_thread_counts.find(repository);
  return blocked == worker.blocked_thread_counts.end() ? 0 : blocked->second;
}

size_t JobDispatcher::count_free_slots(const Worker& worker, bool is_query,
                                       const std::string& repository) const {
  const size_t blocked_count = count_blocked_threads(worker, repository);
  const size_t limit = is_query ? std::min(kQuerySlotCount, worker.slot_count) : worker.slot_count;
  // Slow uploads in all other slots must not keep a query waiting.
  const size_t used_count =
      is_query ? worker.query_count + blocked_count - std::min(blocked_count, worker.slot_count)
               : worker.job_count + blocked_count;
  return is_silent(worker) ? 0 : limit - std::min(limit, used_count);
}

void JobDispatcher::dispatch_jobs(bool selects_queries) {
  const auto has_free_slot = [&](const auto& item) {
    return count_free_slots(item.second, selects_queries, /*repository=*/"") > 0;
  };
  std::vector<JobEntry*> skipped_entries;
  while (skipped_entries.size() < kMaxSkippedJobCount &&
         context_.leader.state.get_writer().get_backlog() < CatalogWriter::kMaxRoutineBacklog) {
    JobEntry* entry = std::ranges::any_of(workers_, has_free_slot)
                          ? context_.queue.take_ready_job(selects_queries)
                          : nullptr;
    if (entry == nullptr) {
      break;
    }
    const proto::Job& job = entry->record.job();
    const auto rank_worker = [&](const auto& item) {
      return std::tuple(find_missing_support(item.second, job).empty(), !is_silent(item.second),
                        item.second.slot_count > 0 && !is_avoided(item.second, job),
                        count_free_slots(item.second, selects_queries, job.repository()));
    };
    auto& selected = *std::ranges::max_element(workers_, {}, rank_worker);
    entry->wait_reason = find_missing_support(selected.second, entry->record.job());
    if (!entry->wait_reason.empty()) {
      context_.queue.defer_job(*entry, kUnsupportedJobDelay);
    } else if (count_free_slots(selected.second, selects_queries, job.repository()) == 0) {
      skipped_entries.push_back(entry);
    } else if (assign_job(*entry, selected.first, selected.second)) {
      ++(selects_queries ? selected.second.query_count : selected.second.job_count);
    }
  }
  for (JobEntry* entry : skipped_entries) {
    // A delay reorders the jobs and can leave slots idle, so it is only for a hung repository.
    const bool is_hung = std::ranges::all_of(workers_, [&](const auto& item) {
      const Worker& worker = item.second;
      return is_silent(worker) ||
             count_blocked_threads(worker, entry->record.job().repository()) >= worker.slot_count;
    });
    context_.queue.defer_job(
        *entry, is_hung && skipped_entries.size() == kMaxSkippedJobCount ? kBlockedJobDelay : 0s);
  }
}

bool JobDispatcher::assign_job(JobEntry& entry, ConnectionId id, const Worker& worker) {
  const proto::Job& job = entry.record.job();
  proto::FromManager message;
  proto::JobAssignment& assignment = *message.mutable_worker_update()->add_assignments();
  assignment.set_attempt_id(context_.queue.allocate_id(job));
  assignment.set_cluster_id(context_.leader.state.get_cluster_id());
  if (job.has_initialize()) {
    *assignment.mutable_repository() = job.initialize().repository();
    prepare_initialization(context_, job, assignment);
  } else if (const Result<> prepared = prepare_attempt(context_, entry.record, assignment)) {
    *assignment.mutable_repository() =
        context_.repositories.get_entries().at(job.repository()).record;
  } else {
    fail_unprepared_job(context_, entry, prepared.error());
    return false;
  }
  *assignment.mutable_job() = job;
  assignment.set_failure_count(entry.record.failure_count());
  entry.connection_id = id;
  entry.expiry_time = context_.leader.get_time() + kAttemptTimeout;
  context_.queue.start_attempt(entry, assignment.attempt_id(), worker.name);
  context_.leader.send_when_durable(id, std::move(message));
  return true;
}

}  // namespace steadydisk
