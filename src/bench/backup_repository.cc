#include "bench/backup_repository.h"

#include <absl/time/clock.h>

#include <algorithm>
#include <utility>

#include "admin/blocking_admin.h"
#include "posix/files.h"

namespace steadydisk::bench {

proto::AdminReply send_checked_request(ClusterRun& run, const ClientConfig& config,
                                       const proto::AdminRequest& request) {
  if (run.is_aborted()) {
    return {};
  }
  const Result<proto::AdminReply> reply = send_admin_request(config, request);
  return run.check_result(reply) ? *reply : proto::AdminReply();
}

proto::AdminRequest make_repository_addition(const ClusterRun& run) {
  proto::AdminRequest request;
  proto::Repository& repository = *request.mutable_change_repositories()->mutable_add();
  repository.set_name(BackupRepository::kName);
  repository.set_url("file://" +
                     std::filesystem::absolute(run.get_directory() / repository.name()).string());
  return request;
}

double get_age_seconds(int64_t unix_seconds) {
  return unix_seconds == 0
             ? kNotMeasured
             : absl::ToDoubleSeconds(absl::Now() - absl::FromUnixSeconds(unix_seconds));
}

BackupRepository::BackupRepository(ClusterRun& run) : run_(run) {
  if (!run.is_aborted() &&
      run.check_result(create_private_directory(run.get_directory() / kName))) {
    send_request(make_repository_addition(run));
  }
}

proto::AdminReply BackupRepository::send_request(const proto::AdminRequest& request) {
  return send_checked_request(run_, run_.get_client_config(), request);
}

BatchSummary BackupRepository::run_jobs(proto::StartJobs start) {
  const Instant start_time = get_time();
  start.set_repository(kName);
  proto::AdminRequest request;
  *request.mutable_start_jobs() = std::move(start);
  proto::JobBatch batch = send_request(request).job_listing().batch();
  request.mutable_list_jobs()->set_batch_id(batch.id());
  run_.begin_step(fmt::format("{} jobs of kind {}", batch.job_count(), batch.kind()));
  while (!run_.is_aborted() && batch.succeeded_count() < batch.job_count()) {
    if (!batch.errors().empty()) {
      run_.abort_run(batch.errors(0));
    }
    run_.sleep_until(get_time() + std::clamp<Duration>((get_time() - start_time) / 50, 5ms, 500ms));
    batch = send_request(request).job_listing().batch();
  }
  if (run_.is_aborted()) {
    return {};
  }
  return {to_seconds(get_time() - start_time),
          static_cast<double>(batch.totals().data_bytes()) / 1e6, batch.totals().backup_count()};
}

BatchSummary BackupRepository::create_backups(const std::string& snapshot,
                                              const std::vector<std::string>& volumes) {
  proto::StartJobs start;
  for (const std::string& volume : volumes) {
    proto::BackupSelection& selection = *start.mutable_backups()->add_snapshots();
    selection.set_volume(volume);
    selection.set_snapshot(snapshot);
  }
  return run_jobs(std::move(start));
}

BatchSummary BackupRepository::restore_snapshots(const std::string& snapshot,
                                                 const std::vector<std::string>& volumes) {
  proto::StartJobs start;
  for (const std::string& volume : volumes) {
    proto::StartJobs::Restore& restore = *start.mutable_restores()->add_restores();
    restore.set_target(kRestoredPrefix + volume);
    restore.mutable_job()->mutable_source()->set_volume(volume);
    restore.mutable_job()->mutable_source()->set_snapshot(snapshot);
  }
  return run_jobs(std::move(start));
}

proto::BackupStatus BackupRepository::fetch_status() {
  proto::AdminRequest request;
  request.mutable_get_status()->set_with_backups(true);
  return send_request(request).status().backups();
}

}  // namespace steadydisk::bench
