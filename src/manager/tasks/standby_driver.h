#pragma once

#include "manager/jobs/standby_table.h"
#include "manager/tasks/admin_task.h"

namespace steadydisk {

// Advances each standby, one step at a time: it polls the repository with a job, or completes a
// demotion or a promotion. A step depends only on the catalog, so any leader can continue.
class StandbyDriver {
 public:
  StandbyDriver(const AdminContext& context, RequestExecutor executor)
      : context_(context), executor_(std::move(executor)), timer_(context.runtime.loop) {}

  void schedule_step();

 private:
  void start_due_steps();
  void start_update(StandbyEntry& entry);
  void finish_update(StandbyEntry& entry, const proto::JobResult& result, uint64_t request_number);
  Result<> record_cut(StandbyEntry& entry, const proto::Standby& advanced) const;
  // Returns true once each of `volumes` has the protected snapshot. Otherwise it starts a step.
  bool save_contents(StandbyEntry& entry, const std::vector<std::string>& volumes,
                     const std::string& snapshot);
  void advance_resumption(StandbyEntry& entry);
  void advance_demotion(StandbyEntry& entry);
  void advance_promotion(StandbyEntry& entry);
  void run_request(StandbyEntry& entry, const proto::AdminRequest& request);
  void finish_step(StandbyEntry& entry, const Result<>& result);
  void delete_expired_snapshots();

  const AdminContext& context_;
  RequestExecutor executor_;
  size_t running_request_count_ = 0;
  Instant next_deletion_time_;
  Timer timer_;
};

}  // namespace steadydisk
