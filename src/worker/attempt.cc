#include "worker/attempt.h"

#include <spdlog/spdlog.h>

#include "control/job_description.h"
#include "repository/lineage.h"
#include "worker/repository_access.h"

namespace steadydisk::worker {
namespace {

// Longer than the clock skew that an S3 server tolerates.
constexpr uint64_t kMarkerLockSeconds = 1800;

Result<> run_kind(Attempt& attempt) {
  switch (attempt.get_job().kind_case()) {
    case proto::Job::kBackup:
      return reserve_prune_space(attempt.assignment.repository(), attempt.store).and_then([&] {
        return run_backup(attempt);
      });
    case proto::Job::kRestore:
      return run_restore(attempt);
    case proto::Job::kVerify:
      return run_verification(attempt);
    case proto::Job::kPrune:
      return run_prune(attempt).map_error([&](Error error) {
        if (error.code == ErrorCode::kNoSpace && release_prune_space(attempt.store)) {
          error.code = ErrorCode::kUnavailable;
        }
        return error;
      });
    case proto::Job::kStandby:
      return run_standby_update(attempt);
    case proto::Job::kList:
      return run_listing(attempt);
    case proto::Job::kInitialize:
      return initialize_repository(attempt.store,
                                   attempt.assignment.repository().lock_seconds() == 0
                                       ? 0
                                       : attempt.start_unix_seconds + kMarkerLockSeconds)
          .map([&](bool was_missing) { attempt.result.set_has_created_marker(was_missing); });
    case proto::Job::KIND_NOT_SET:
      break;
  }
  return make_error(ErrorCode::kUnsupportedVersion, "this worker does not know the kind of job");
}

// A catalog that a restore has lost may have issued higher numbers than the present one.
void report_highest_job_numbers(Attempt& attempt) {
  for (const proto::JobVolume& volume : attempt.get_job().volumes()) {
    if (const auto lineage = repository::Lineage::load_lineage(attempt.store, volume.lineage());
        lineage && !lineage->get_objects().empty()) {
      (*attempt.result.mutable_highest_job_numbers())[volume.lineage()] =
          lineage->get_objects().rbegin()->second.name.job.number;
    }
  }
}

}  // namespace

void Attempt::add_warning(const std::string& message) {
  spdlog::warn("the {} of {}: {}", get_job_kind(get_job()), format_job_subject(get_job()), message);
  if (result.warnings_size() < kMaxWarningCount) {
    result.add_warnings(format_job_error({ErrorCode::kIoError, message}));
  }
}

Result<> run_job(Attempt& attempt) {
  Result<> result = attempt.get_job().has_initialize() ? Result<>() : check_marker(attempt.store);
  attempt.result.set_is_repository_inaccessible(!result);
  result = result.and_then([&] { return run_kind(attempt); });
  // A file server can replace its export with an empty directory, which has no backup to check.
  if (result && (attempt.get_job().has_backup() || attempt.get_job().has_verify())) {
    result = check_marker(attempt.store);
  }
  if (!result && result.error().code == ErrorCode::kFenced) {
    report_highest_job_numbers(attempt);
  }
  return result;
}

}  // namespace steadydisk::worker
