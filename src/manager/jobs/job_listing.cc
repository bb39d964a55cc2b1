#include "manager/jobs/job_listing.h"

#include <algorithm>
#include <array>
#include <vector>

#include "control/job_description.h"

namespace steadydisk {
namespace {

constexpr int kMaxListedJobCount = 1000;

// A schedule's job inherits the last_error of the job that it replaces.
bool has_failed(const proto::JobRecord& record) {
  return record.failure_count() > 0 || !record.last_error().empty();
}

// Empty if there is none.
const std::string& get_problem(const JobEntry& entry) {
  if (!entry.wait_reason.empty()) {
    return entry.wait_reason;
  }
  return entry.record.failure_count() > 0 || entry.warning.empty() ? entry.record.last_error()
                                                                   : entry.warning;
}

proto::JobInfo make_job_info(const JobEntry& entry) {
  const proto::JobRecord& record = entry.record;
  proto::JobInfo info;
  info.set_batch_id(record.batch_id());
  info.set_kind(get_job_kind(record.job()));
  info.set_repository(record.job().repository());
  info.set_subject(format_job_subject(record.job()));
  info.set_schedule(record.job().schedule());
  info.set_worker(record.worker());
  info.set_done_fraction(entry.done_fraction);
  info.set_failure_count(record.failure_count());
  info.set_last_error(get_problem(entry));
  return info;
}

bool is_overdue(const proto::LineageRecord& lineage, const BackupAgeLimits& max_age_seconds,
                int64_t now) {
  const auto limits = max_age_seconds.find(lineage.repository());
  if (limits == max_age_seconds.end() || !limits->second.contains(lineage.volume_id())) {
    return false;
  }
  const int64_t start_time = lineage.has_newest_backup()
                                 ? lineage.newest_backup().snapshot_unix_seconds()
                                 : lineage.created_unix_seconds();
  return now - start_time > limits->second.at(lineage.volume_id());
}

}  // namespace

Result<proto::JobListing> list_jobs(const JobContext& context, uint64_t batch_id) {
  proto::JobListing listing;
  if (const proto::JobBatch* batch = context.queue.find_batch(batch_id)) {
    *listing.mutable_batch() = *batch;
  } else if (batch_id != 0) {
    return make_error(ErrorCode::kNotFound, "batch {} does not exist, or has expired", batch_id);
  }
  std::array<std::vector<const JobEntry*>, 3> entries_by_rank;
  for (const auto& [id, entry] : context.queue.get_jobs()) {
    const proto::JobRecord& record = entry.record;
    if (batch_id == 0 || batch_id == record.batch_id()) {
      const size_t waiting_rank = has_failed(record) ? 1 : 2;
      entries_by_rank[record.attempt_id() != 0 ? 0 : waiting_rank].push_back(&entry);
    }
  }
  for (const std::vector<const JobEntry*>& entries : entries_by_rank) {
    for (size_t index = 0; index < entries.size() && listing.jobs_size() < kMaxListedJobCount;
         ++index) {
      *listing.add_jobs() = make_job_info(*entries[index]);
    }
  }
  return listing;
}

proto::BackupStatus make_backup_status(const JobContext& context,
                                       const BackupAgeLimits& max_age_seconds) {
  proto::BackupStatus status;
  const int64_t now = context.leader.get_unix_seconds();
  for (const auto& [name, repository] : context.repositories.get_entries()) {
    *status.add_repositories() = repository.record;
    for (const auto& [volume_id, lineage] : repository.lineages) {
      if (const VolumeState* volume = context.leader.state.find_volume(volume_id)) {
        proto::VolumeBackup& backup = *status.add_volumes();
        backup.set_volume(volume->record.name());
        backup.set_repository(name);
        backup.set_snapshot(lineage.newest_backup().snapshot());
        backup.set_snapshot_unix_seconds(lineage.newest_backup().snapshot_unix_seconds());
        backup.set_is_overdue(is_overdue(lineage, max_age_seconds, now));
      }
    }
  }
  for (const auto& [id, entry] : context.standbys.get_entries()) {
    *status.add_standbys() = context.standbys.make_listing(entry);
  }
  status.set_unfinished_job_count(context.queue.get_jobs().size());
  for (const auto& [id, entry] : context.queue.get_jobs()) {
    const bool is_failing = has_failed(entry.record) || !entry.wait_reason.empty();
    const bool is_first_failure = is_failing && status.failing_job_count() == 0;
    if (is_first_failure || (status.last_error().empty() && !entry.warning.empty())) {
      status.set_last_error(
          fmt::format("{}: {}", format_job_subject(entry.record.job()), get_problem(entry)));
    }
    status.set_failing_job_count(status.failing_job_count() + (is_failing ? 1 : 0));
  }
  return status;
}

}  // namespace steadydisk
