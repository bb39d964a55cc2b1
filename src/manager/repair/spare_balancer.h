#pragma once

#include <string>

#include "manager/repair/group_reconciler.h"

namespace steadydisk {

// Moves spares off nodes that are down, slow or leaving, gives one to each group that lacks it, and
// corrects shared racks and uneven counts, in this order. A spare has no data to copy, so a change
// costs two log entries and two catalog writes. Its own pace keeps it from delaying the voters.
class SpareBalancer {
 public:
  SpareBalancer(const LeaderContext& context, const MembershipPlanner& planner,
                GroupReconciler& reconciler, const FailureDetector& detector);

 private:
  void run_tick();
  bool must_vacate(const NodeState& node) const;
  void vacate_node(const NodeState& node);
  void sweep_groups();
  void improve_placement(GroupEntry& group);
  bool is_stable(const NodeState& node) const;
  bool has_budget() const { return remaining_change_count_ > 0 && remaining_check_count_ > 0; }

  const LeaderContext& context_;
  ClusterState& state_;
  const MembershipPlanner& planner_;
  GroupReconciler& reconciler_;
  const FailureDetector& detector_;
  int remaining_change_count_ = 0;  // In the current tick.
  int remaining_check_count_ = 0;
  uint32_t min_spare_count_ = 0;  // Of the nodes that can be a target.
  std::string sweep_volume_name_;
  size_t sweep_group_index_ = 0;
  Timer timer_;
};

}  // namespace steadydisk
