#include "worker/worker.h"

#include <absl/time/clock.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <system_error>
#include <utility>

#include "control/job_description.h"
#include "worker/repository_access.h"

namespace steadydisk::worker {
namespace {

constexpr std::chrono::seconds kMinBlockedDuration = 5s;

proto::JobResult run_attempt(const WorkerOptions& options, const proto::JobAssignment& assignment,
                             AttemptProgress& progress, AttemptThread& thread,
                             PackFailureHistory& pack_failures) {
  const auto access_cluster = [&](ClusterAction action) {
    return thread.access_cluster(assignment.attempt_id(), [&](backup::Environment environment) {
      environment.on_progress = [&](auto&&...) { progress.timer.record_progress(); };
      return action(environment);
    });
  };
  proto::JobResult result;
  result.set_is_repository_inaccessible(true);  // Unless the store opens.
  const Result<> status =
      open_store(assignment.repository(), options.credentials_directory)
          .and_then([&](const std::unique_ptr<repository::ObjectStore>& store) {
            TimedStore timed_store(*store, progress.timer);
            Attempt attempt{assignment,
                            timed_store,
                            progress,
                            access_cluster,
                            static_cast<uint64_t>(absl::ToUnixSeconds(absl::Now())),
                            &pack_failures};
            Result<> outcome = run_job(attempt);
            result = std::move(attempt.result);
            return outcome;
          });
  const proto::Job& job = assignment.job();
  if (!status) {
    set_job_error(result, status.error());
    spdlog::warn("the {} of {} failed: {}", get_job_kind(job), format_job_subject(job),
                 result.error());
  } else if (result.has_prune_selection()) {
    // A manager of release 0.3.0 would take a success for the end of the prune.
    set_job_error(result, {ErrorCode::kUnavailable, "the prune has only selected its backups"});
  } else if (result.totals().backup_count() > 0) {
    spdlog::info("the {} of {} succeeded (repository={}, backup_count={}, data_bytes={})",
                 get_job_kind(job), format_job_subject(job), job.repository(),
                 result.totals().backup_count(), result.totals().data_bytes());
  }
  return result;
}

}  // namespace

Worker::Worker(Runtime runtime, WorkerOptions options)
    : loop_(runtime.loop),
      options_(std::move(options)),
      heartbeat_timer_(runtime.loop),
      link_(runtime, options_.cluster.manager_addresses,
            {.on_connect = [this] { send_heartbeat(); },
             .on_message =
                 [this](const proto::FromManager& message) {
                   if (message.has_registration_failure()) {
                     spdlog::error("{}", message.registration_failure().message());
                   }
                   apply_update(message.worker_update());
                 }}) {}

bool Worker::has_running_attempts() const {
  return std::ranges::any_of(attempts_, [](const auto& item) { return !item.second.result; });
}

void Worker::apply_update(const proto::WorkerUpdate& update) {
  for (const uint64_t id : update.released_attempt_ids()) {
    const auto entry = attempts_.find(id);
    if (entry != attempts_.end() && entry->second.result) {
      attempts_.erase(entry);
    } else if (entry != attempts_.end()) {
      entry->second.progress.is_cancelled = true;
    }
  }
  for (const proto::JobAssignment& assignment : update.assignments()) {
    start_attempt(assignment);
  }
}

void Worker::start_attempt(const proto::JobAssignment& assignment) {
  const uint64_t id = assignment.attempt_id();
  Entry& entry = attempts_[id];
  entry.assignment = assignment;
  try {
    if (idle_threads_.empty()) {
      idle_threads_.push_back(std::make_unique<AttemptThread>(options_.cluster));
    }
  } catch (const std::system_error& error) {
    set_job_error(entry.result.emplace(), {ErrorCode::kUnavailable,
                                           fmt::format("cannot start a thread: {}", error.what())});
    return;
  }
  entry.thread = std::move(idle_threads_.back());
  idle_threads_.pop_back();
  entry.thread->start_task([this, id, &entry, &thread = *entry.thread] {
    loop_.post([this, id,
                result = run_attempt(options_, entry.assignment, entry.progress, thread,
                                     pack_failures_)] { finish_attempt(id, result); });
  });
}

void Worker::finish_attempt(uint64_t attempt_id, proto::JobResult result) {
  Entry& entry = attempts_.at(attempt_id);
  entry.result = std::move(result);
  idle_threads_.push_back(std::move(entry.thread));
  if (entry.progress.is_cancelled) {
    attempts_.erase(attempt_id);
  }
  heartbeat_timer_.start(0ns, [this] { send_heartbeat(); });
}

void Worker::send_heartbeat() {
  heartbeat_timer_.start(kWorkerHeartbeatInterval, [this] { send_heartbeat(); });
  if (!link_.is_connected()) {
    return;
  }
  proto::ToManager message;
  proto::WorkerHeartbeat& heartbeat = *message.mutable_worker_heartbeat();
  heartbeat.set_name(options_.name);
  heartbeat.set_supports_prune_stages(true);
  uint64_t cancelled_count = 0;
  for (const auto& [id, entry] : attempts_) {
    const std::chrono::seconds blocked_duration = entry.progress.timer.get_blocked_duration();
    const bool is_blocked = !entry.result && blocked_duration >= kMinBlockedDuration;
    if (is_blocked) {
      ++(*heartbeat.mutable_blocked_thread_counts())[entry.assignment.job().repository()];
    }
    if (entry.progress.is_cancelled) {
      cancelled_count += is_blocked ? 0 : 1;
      continue;
    }
    proto::WorkerHeartbeat::Attempt& attempt = *heartbeat.add_attempts();
    attempt.set_id(id);
    attempt.set_done_fraction(entry.progress.done_fraction);
    attempt.set_blocked_seconds(is_blocked ? blocked_duration.count() : 0);
    if (entry.result) {
      *attempt.mutable_result() = *entry.result;
    }
  }
  // A cancelled attempt keeps its slot until its thread ends, or counts as blocked.
  heartbeat.set_slot_count(options_.job_count - std::min(options_.job_count, cancelled_count));
  link_.send(message);
}

}  // namespace steadydisk::worker
