#pragma once

#include <absl/container/btree_set.h>

#include <deque>
#include <string>
#include <vector>

#include "manager/tasks/admin_task.h"

namespace steadydisk {

// Answers `node ok-to-stop`. It succeeds once each group of `nodes` has two other complete copies
// whose devices and links have worked since the task began.
class StopCheckTask final : public AdminTask {
 public:
  StopCheckTask(const AdminContext& context, std::string subject,
                const std::vector<NodeState*>& nodes);

  Outcome advance_task(bool is_expired) override;

 private:
  // Returns false while the group waits for evidence.
  bool check_group(const GroupEntry& group);

  absl::btree_set<NodeId> node_ids_;
  Instant start_time_ = Instant::max();
  Instant deadline_ = Instant::max();  // Set once every group has requested its probes.
  std::deque<GroupId> pending_group_ids_;
  size_t unvisited_count_ = 0;
  size_t failed_group_count_ = 0;
  absl::btree_set<std::string> failed_volume_names_;
  std::string link_failure_;
};

}  // namespace steadydisk
