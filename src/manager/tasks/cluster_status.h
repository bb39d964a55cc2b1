#pragma once

#include <functional>
#include <map>
#include <memory>
#include <utility>
#include <vector>

#include "manager/registry/failure_detector.h"
#include "manager/tasks/admin_task.h"

namespace steadydisk {

// Answers GetStatus. It assesses the unsettled groups in steps, because after a failover or a power
// loss all groups are unsettled. Requests that arrive during one assessment share the next.
class StatusService {
 public:
  StatusService(const AdminContext& context, const FailureDetector& detector,
                std::function<proto::BackupStatus()> get_backup_status);
  ~StatusService();

  // Call once the catalog is loaded. Only a merge, which precedes that, marks a standby as lost.
  void find_lost_standbys();
  void handle_request(ConnectionId id, const proto::AdminRequest& request);

 private:
  class StatusBuilder;
  using Requests = std::map<std::pair<ConnectionId, uint64_t>, proto::GetStatus>;

  void run_step(int step_count);

  const AdminContext& context_;
  const FailureDetector& detector_;
  std::function<proto::BackupStatus()> get_backup_status_;
  std::vector<VolumeId> lost_standby_ids_;
  std::unique_ptr<StatusBuilder> builder_;
  Requests served_requests_;  // By `builder_`.
  Requests waiting_requests_;
  Timer timer_;
};

}  // namespace steadydisk
