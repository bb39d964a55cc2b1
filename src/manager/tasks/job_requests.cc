#include "manager/tasks/job_requests.h"

#include <algorithm>
#include <memory>
#include <optional>
#include <set>

#include "control/job_description.h"
#include "manager/jobs/job_dispatcher.h"
#include "manager/jobs/job_listing.h"
#include "manager/jobs/job_rules.h"
#include "manager/jobs/prune_stages.h"
#include "manager/registry/cluster_version.h"
#include "manager/tasks/job_planning.h"
#include "manager/tasks/request_order.h"
#include "manager/tasks/snapshot_scheduler.h"

namespace steadydisk {
namespace {

constexpr size_t kMaxJobCount = 200'000;
constexpr size_t kJobsPerTask = 8;
// A worker has reached a new leader by then.
constexpr Duration kWorkerWaitTimeout = 3s;
// It exceeds the retries of an S3 request, so that the reply has their error.
constexpr Duration kQueryTimeout = 5min;

void list_repositories(const AdminContext& context, proto::AdminReply& reply) {
  for (const auto& [name, entry] : context.jobs->repositories.get_entries()) {
    *reply.add_repositories() = entry.record;
  }
}

// Has a worker run a query. After an InitializeJob, it adds the repository.
class QueryTask final : public AdminTask {
 public:
  QueryTask(const AdminContext& context, proto::Job job)
      : AdminTask(context, job.repository()), job_(std::move(job)) {}

  Outcome advance_task(bool /*is_expired*/) override {
    JobQueue& queue = context_.jobs->queue;
    if (job_id_ == 0) {
      JobEntry& entry = queue.add_job(job_, /*batch_id=*/0, /*deadline_unix_seconds=*/0);
      entry.on_result =
          lifetime_.bind([this](const proto::JobResult& result) { result_ = result; });
      job_id_ = entry.record.id();
      start_time_ = context_.get_time();
      context_.dispatcher->schedule_dispatch();
    }
    const Duration wait_time = context_.get_time() - start_time_;
    if (!result_ && wait_time > kWorkerWaitTimeout &&
        context_.dispatcher->list_worker_names().empty()) {
      queue.fail_job(
          *queue.find_job(job_id_),
          {ErrorCode::kUnavailable, "no worker is connected; start one with `steadydisk worker`"});
    } else if (!result_ && wait_time > kQueryTimeout) {
      queue.fail_job(
          *queue.find_job(job_id_),
          {ErrorCode::kUnavailable, fmt::format("repository '{}' has not answered within {} s",
                                                get_subject(), kQueryTimeout / 1s)});
    }
    if (!result_) {
      return std::nullopt;
    }
    page_ = result_->page();
    RepositoryTable& table = context_.jobs->repositories;
    adopt_lineages(*context_.jobs, job_.repository(), page_);
    if (Result<> status = get_job_status(*result_); !status || !job_.has_initialize()) {
      return status;
    }
    return table.add_repository(job_.initialize().repository()).map([&] {
      if (result_->has_created_marker()) {
        table.forget_erased_lineages(job_.repository(), *result_);
      }
    });
  }

  void fill_reply(proto::AdminReply& reply) const override {
    if (job_.has_initialize()) {
      list_repositories(context_, reply);
    } else {
      *reply.mutable_backup_page() = page_;
    }
  }

 private:
  proto::Job job_;
  uint64_t job_id_ = 0;
  Instant start_time_;
  std::optional<proto::JobResult> result_;
  proto::BackupPage page_;
  Lifetime lifetime_;
};

AdminTasks plan_query(const AdminContext& context, proto::Job job) {
  AdminTasks tasks;
  tasks.push_back(std::make_unique<QueryTask>(context, std::move(job)));
  return tasks;
}

// What the tasks of one request share. They run in order.
struct Submission {
  std::vector<proto::Job> jobs;
  uint64_t request_id = 0;
  uint64_t batch_id = 0;
  size_t submitted_count = 0;
  std::set<VolumeId> pruned_volume_ids;  // Of the submitted prunes.
};

// Adds the next few jobs. After a failover, a request for restores continues its batch. Any other
// starts a new one, whose jobs find the work of the first batch done.
class SubmitTask final : public AdminTask {
 public:
  SubmitTask(const AdminContext& context, const std::string& repository,
             std::shared_ptr<Submission> submission)
      : AdminTask(context, repository), submission_(std::move(submission)) {}

  Outcome advance_task(bool /*is_expired*/) override {
    auto& [jobs, request_id, batch_id, submitted_count, pruned_volume_ids] = *submission_;
    JobQueue& queue = context_.jobs->queue;
    if (!context_.jobs->repositories.find_repository(get_subject()) ||
        (batch_id != 0 && queue.find_batch(batch_id) == nullptr)) {
      return fail_as_deleted();
    }
    if (batch_id == 0 && submitted_count == 0 && jobs.front().schedule().empty()) {
      batch_id = queue.add_batch(get_job_kind(jobs.front()), get_subject(), request_id);
    }
    const size_t end = std::min(jobs.size(), submitted_count + kJobsPerTask);
    for (size_t index = submitted_count; index < end; ++index) {
      if (const proto::Job& job = jobs[index]; job.has_prune() && job.volumes().empty()) {
        submit_unplanned_prunes(job);
      } else if (job.has_prune()) {
        pruned_volume_ids.insert(job.volumes(0).lineage_volume_id());
      }
      submit_job(*context_.jobs, std::move(jobs[index]), batch_id);
    }
    submitted_count = end;
    context_.dispatcher->schedule_dispatch();
    is_sealing_ = batch_id != 0 && submitted_count == jobs.size();
    if (is_sealing_) {
      queue.seal_batch(batch_id, request_id);
    }
    return Result<>();
  }

  void fill_reply(proto::AdminReply& reply) const override {
    if (is_sealing_) {
      *reply.mutable_job_listing()->mutable_batch() =
          *context_.jobs->queue.find_batch(submission_->batch_id);
    }
  }

 private:
  // For the lineages that were recorded between the request's plan and its last job, `discovery`.
  void submit_unplanned_prunes(const proto::Job& discovery) {
    JobContext& jobs = *context_.jobs;
    for (const auto& [id, lineage] : jobs.repositories.get_entries().at(get_subject()).lineages) {
      if (!submission_->pruned_volume_ids.contains(id)) {
        submit_job(jobs, make_lineage_prune(discovery, lineage), submission_->batch_id);
      }
    }
  }

  std::shared_ptr<Submission> submission_;
  bool is_sealing_ = false;
};

void cancel_selected_jobs(JobContext& context,
                          absl::FunctionRef<bool(const proto::JobRecord&)> is_selected) {
  std::vector<uint64_t> ids;
  for (const auto& [id, entry] : context.queue.get_jobs()) {
    if (is_selected(entry.record)) {
      ids.push_back(id);
    }
  }
  for (const uint64_t id : ids) {
    cancel_job(context, *context.queue.find_job(id), "it was cancelled");
  }
}

Result<> remove_repository(const AdminContext& context, const proto::AdminRequest& request,
                           const proto::Repository& repository) {
  const std::string& name = request.change_repositories().remove_name();
  if (repository.id() >= request.issue_clock().next_id()) {
    return refuse_outdated_request("repository", name, "changed");
  }
  for (const proto::Schedule* schedule : context.scheduler->list_schedules()) {
    if (schedule->repository() == name) {
      return make_error(ErrorCode::kFailedPrecondition, "schedule '{}' uses repository '{}'",
                        schedule->name(), name);
    }
  }
  for (const auto& [id, standby] : context.jobs->standbys.get_entries()) {
    if (standby.record.repository() == name) {
      return make_error(ErrorCode::kFailedPrecondition, "standby '{}' uses repository '{}'",
                        standby.record.name(), name);
    }
  }
  for (const auto& [id, entry] : context.jobs->queue.get_jobs()) {
    if (entry.record.job().repository() == name && entry.record.batch_id() != 0) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "repository '{}' has unfinished jobs; wait for them, or run `steadydisk "
                        "backup cancel {}`",
                        name, entry.record.batch_id());
    }
  }
  cancel_selected_jobs(*context.jobs, [&](const proto::JobRecord& record) {
    return record.job().repository() == name;
  });
  context.state.add_deletion(request.request_id());
  context.jobs->repositories.remove_repository(name);
  return {};
}

}  // namespace

Result<AdminTasks> plan_repository_change(const AdminContext& context,
                                          const proto::AdminRequest& request,
                                          proto::AdminReply& reply) {
  const proto::ChangeRepositories& change = request.change_repositories();
  RepositoryTable& table = context.jobs->repositories;
  if (change.has_add()) {
    proto::Job job;
    job.set_repository(change.add().name());
    *job.mutable_initialize()->mutable_repository() = change.add();
    job.mutable_initialize()->set_expects_marker(table.find_repository(job.repository()) &&
                                                 change.add().url().starts_with("file:") &&
                                                 !change.accepts_empty_directory());
    return require_cluster_version(context, kJobVersion, "a repository")
        .and_then([&] { return table.check_addition(change.add()); })
        .map([&] { return plan_query(context, job); });
  }
  Result<> result;
  if (change.has_resume_pruning_name()) {
    result = table.find_repository(change.resume_pruning_name()).map([&](const auto* entry) {
      table.resume_pruning(entry->record.name());
    });
  } else if (const auto entry = table.find_repository(change.remove_name())) {
    result = remove_repository(context, request, (*entry)->record);
  } else if (change.has_remove_name() &&
             context.state.find_deletion(request.request_id()) == nullptr) {
    result = tl::unexpected(entry.error());
  }
  return result.map([&] {
    list_repositories(context, reply);
    return AdminTasks();
  });
}

Result<AdminTasks> plan_job_start(const AdminContext& context, const proto::AdminRequest& request,
                                  proto::AdminReply& reply) {
  proto::StartJobs start = request.start_jobs();
  JobQueue& queue = context.jobs->queue;
  uint64_t batch_id = 0;
  // The jobs of an interrupted request may have created their targets, which a new batch refuses.
  if (const proto::JobBatch* batch = queue.find_unsealed_batch(request.request_id());
      batch != nullptr && start.has_restores()) {
    batch_id = batch->id();
    auto& restores = *start.mutable_restores()->mutable_restores();
    restores.DeleteSubrange(0, std::min(restores.size(), static_cast<int>(batch->job_count())));
    if (restores.empty()) {
      queue.seal_batch(batch_id, request.request_id());
    }
  }
  if (const proto::JobBatch* batch = queue.find_sealed_batch(request.request_id())) {
    *reply.mutable_job_listing()->mutable_batch() = *batch;
    return AdminTasks();
  }
  for (const proto::StartJobs::Restore& restore : start.restores().restores()) {
    if (Result<> writable = context.jobs->standbys.check_not_standby(restore.target()); !writable) {
      return tl::unexpected(writable.error());
    }
  }
  return plan_jobs(*context.jobs, start)
      .and_then([&](std::vector<proto::Job> jobs) -> Result<AdminTasks> {
        if (queue.get_jobs().size() + jobs.size() > kMaxJobCount) {
          return make_error(ErrorCode::kUnavailable,
                            "{} jobs are unfinished, and {} more would exceed the limit of {}",
                            queue.get_jobs().size(), jobs.size(), kMaxJobCount);
        }
        const auto submission = std::make_shared<Submission>(
            Submission{std::move(jobs), request.request_id(), batch_id});
        AdminTasks tasks;
        while (tasks.size() * kJobsPerTask < submission->jobs.size()) {
          tasks.push_back(std::make_unique<SubmitTask>(context, start.repository(), submission));
        }
        return tasks;
      });
}

Result<AdminTasks> plan_backup_listing(const AdminContext& context,
                                       const proto::ListBackups& request) {
  return context.jobs->repositories.find_repository(request.repository()).map([&](const auto*) {
    proto::Job job;
    job.set_repository(request.repository());
    *job.mutable_list() = request;
    return plan_query(context, std::move(job));
  });
}

Result<> fill_job_listing(const AdminContext& context, uint64_t batch_id,
                          proto::AdminReply& reply) {
  return list_jobs(*context.jobs, batch_id).map([&](proto::JobListing listing) {
    listing.set_worker_count(context.dispatcher->list_worker_names().size());
    *reply.mutable_job_listing() = std::move(listing);
  });
}

Result<> cancel_jobs(const AdminContext& context, uint64_t batch_id, proto::AdminReply& reply) {
  if (batch_id == 0) {
    return make_error(ErrorCode::kInvalidArgument, "batch_id=0 names no batch");
  }
  cancel_selected_jobs(
      *context.jobs, [&](const proto::JobRecord& record) { return record.batch_id() == batch_id; });
  return fill_job_listing(context, batch_id, reply);
}

proto::BackupStatus get_backup_status(const AdminContext& context) {
  BackupAgeLimits max_age_seconds;
  for (const proto::Schedule* schedule : context.scheduler->list_schedules()) {
    if (schedule->repository().empty()) {
      continue;
    }
    const auto limit = static_cast<int64_t>(2 * schedule->interval_seconds());
    auto& limits = max_age_seconds[schedule->repository()];
    for (const VolumeState* volume : list_scheduled_volumes(context, *schedule)) {
      int64_t& lowest_limit = limits.try_emplace(volume->record.id(), limit).first->second;
      lowest_limit = std::min(lowest_limit, limit);
    }
  }
  proto::BackupStatus status = make_backup_status(*context.jobs, max_age_seconds);
  for (const std::string& name : context.dispatcher->list_worker_names()) {
    status.add_workers(name);
  }
  return status;
}

}  // namespace steadydisk
