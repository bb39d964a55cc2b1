#include "api/backup_conversion.h"

#include <string>

namespace steadydisk::api {
namespace {

proto::BackupSelection make_selection(const std::string& volume, const std::string& snapshot) {
  proto::BackupSelection selection;
  selection.set_volume(volume);
  selection.set_snapshot(snapshot);
  return selection;
}

}  // namespace

proto::StartJobs convert_jobs(const v1::CreateBackupsRequest& input) {
  proto::StartJobs start;
  start.mutable_backups()->set_is_full(input.is_full());
  for (const std::string& volume : input.volumes()) {
    *start.mutable_backups()->add_snapshots() = make_selection(volume, input.snapshot());
  }
  return start;
}

proto::StartJobs convert_jobs(const v1::RestoreBackupRequest& input) {
  proto::StartJobs start;
  proto::StartJobs::Restore& restore = *start.mutable_restores()->add_restores();
  restore.set_target(input.target());
  proto::RestoreJob& job = *restore.mutable_job();
  job.set_consistency_group(input.consistency_group());
  *job.mutable_source() = make_selection(input.volume(), input.snapshot());
  job.mutable_source()->set_id(input.backup_id());
  return start;
}

proto::StartJobs convert_jobs(const v1::VerifyBackupsRequest& input) {
  proto::StartJobs start;
  *start.mutable_verifications()->add_selections() =
      make_selection(input.volume(), input.snapshot());
  return start;
}

proto::StartJobs convert_jobs(const v1::PruneBackupsRequest& input) {
  proto::StartJobs start;
  if (input.keep_count() != 0) {
    start.mutable_prunes()->set_keep_count(input.keep_count());
  }
  for (const std::string& volume : input.volumes()) {
    *start.mutable_prunes()->add_selections() = make_selection(volume, input.snapshot());
  }
  return start;
}

v1::Batch convert_batch(const proto::JobBatch& batch) {
  v1::Batch response;
  response.set_id(batch.id());
  response.set_is_finished(batch.succeeded_count() + batch.failed_count() == batch.job_count());
  response.set_job_count(batch.job_count());
  response.set_failed_count(batch.failed_count());
  *response.mutable_errors() = batch.errors();
  *response.mutable_warnings() = batch.warnings();
  response.set_backup_count(batch.totals().backup_count());
  response.set_data_bytes(batch.totals().data_bytes());
  return response;
}

v1::ListBackupsResponse convert_backup_page(const proto::BackupPage& page) {
  v1::ListBackupsResponse response;
  for (const proto::BackupInfo& info : page.backups()) {
    v1::Backup& backup = *response.add_backups();
    backup.set_id(info.id());
    backup.set_volume(info.volume());
    backup.set_snapshot(info.snapshot());
    backup.set_created_unix_seconds(info.created_unix_seconds());
    backup.set_size_bytes(info.size_bytes());
    backup.set_consistency_group(info.consistency_group());
    backup.set_is_encrypted(info.is_encrypted());
    backup.set_locked_until_unix_seconds(info.locked_until_unix_seconds());
  }
  response.set_next_page_token(page.next_shard() == 0 ? "" : std::to_string(page.next_shard()));
  return response;
}

}  // namespace steadydisk::api
