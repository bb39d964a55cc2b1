#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <cstdint>
#include <functional>
#include <string>

#include "base/result.h"
#include "control/jobs.pb.h"
#include "repository/objects/object_store.h"
#include "worker/pack_failure_history.h"
#include "worker/timed_store.h"

namespace steadydisk::backup {
struct Environment;
}

namespace steadydisk::worker {

// Shared by an attempt's thread and the worker's event loop.
struct AttemptProgress {
  std::atomic<double> done_fraction = 0;
  std::atomic<bool> is_cancelled = false;
  ProgressTimer timer;
};

using ClusterAction = absl::FunctionRef<Result<>(const backup::Environment&)>;

// One attempt of a job. It has a thread of its own, so everything may block.
struct Attempt {
  const proto::JobAssignment& assignment;
  repository::ObjectStore& store;
  AttemptProgress& progress;
  // Runs its argument with connections to the cluster.
  std::function<Result<>(ClusterAction)> access_cluster;
  uint64_t start_unix_seconds = 0;
  PackFailureHistory* pack_failures = nullptr;  // The worker's.
  proto::JobResult result;                      // It is reported after a failure too.

  const proto::Job& get_job() const { return assignment.job(); }
  const proto::LineageState& get_lineage_state(const std::string& lineage) const {
    const auto state = assignment.lineages().find(lineage);
    return state == assignment.lineages().end() ? proto::LineageState::default_instance()
                                                : state->second;
  }
  // Storage with checksums reports a corrupt object as an outage, but keeps doing so.
  bool suspects_unreadable_object() const { return assignment.failure_count() >= 3; }
  void add_warning(const std::string& message);
  void add_backup(uint64_t data_bytes) {
    proto::JobTotals& totals = *result.mutable_totals();
    totals.set_backup_count(totals.backup_count() + 1);
    totals.set_data_bytes(totals.data_bytes() + data_bytes);
  }
  // Part `index` of `count` has reached `offset` of `size`. Fails if the attempt is cancelled.
  Result<> report_progress(size_t index, size_t count, uint64_t offset, uint64_t size) const {
    progress.timer.record_progress();
    progress.done_fraction =
        (static_cast<double>(index) + static_cast<double>(offset) / static_cast<double>(size)) /
        static_cast<double>(count);
    return check_not_cancelled();
  }
  Result<> check_not_cancelled() const {
    if (progress.is_cancelled) {
      return make_error(ErrorCode::kFenced, "the manager has ended the attempt");
    }
    return {};
  }
};

// One function for each kind of job.
Result<> run_backup(Attempt& attempt);
Result<> run_restore(Attempt& attempt);
Result<> run_verification(Attempt& attempt);
Result<> run_prune(Attempt& attempt);
Result<> run_listing(Attempt& attempt);
Result<> run_standby_update(Attempt& attempt);

// Selects among them.
Result<> run_job(Attempt& attempt);

}  // namespace steadydisk::worker
