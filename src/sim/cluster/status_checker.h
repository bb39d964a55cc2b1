#pragma once

#include "sim/cluster/copy_tracker.h"

namespace steadydisk::sim {

// While it exists, checks each second that the status reports no more redundancy than exists.
class StatusChecker {
 public:
  // The arguments must outlive the checker. `alter_status` lets a test falsify each status.
  StatusChecker(Cluster& cluster, ViolationLog& violations,
                Callback<proto::ClusterStatus&> alter_status = nullptr);

 private:
  void schedule_request();
  void handle_status(proto::ClusterStatus& status);
  Violation check_status(const proto::ClusterStatus& status) const;

  Cluster& cluster_;
  ViolationLog& violations_;
  Callback<proto::ClusterStatus&> alter_status_;
  CopyTracker tracker_{cluster_};
  bool was_last_status_wrong_ = false;
  Lifetime lifetime_;
};

}  // namespace steadydisk::sim
