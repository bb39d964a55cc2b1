#pragma once

#include <map>
#include <vector>

#include "manager/registry/health_monitor.h"

namespace steadydisk {

// Moves primaries off nodes that are leaving or slow, and between stable nodes until each leads
// about the same fraction of its groups. See journal/placement.md.
class PrimaryBalancer {
 public:
  PrimaryBalancer(const LeaderContext& context, const HealthMonitor& monitor);

 private:
  void run_tick();
  bool is_stable(const NodeState& node) const;
  // The fraction of its groups that `node` leads after this tick's transfers and `change` more.
  double get_primary_fraction(const NodeState& node, int change = 0) const;
  void start_transfers(const NodeState& source, size_t max_count);
  // Returns null if no voter should take over from `source`.
  const proto::MemberRecord* choose_successor(const GroupEntry& entry,
                                              const NodeState& source) const;
  void start_transfer(GroupId group_id, const NodeState& source, Member successor);
  void record_preference(GroupId group_id, MemberId member_id);

  const LeaderContext& context_;
  const HealthMonitor& monitor_;
  std::map<GroupId, std::unique_ptr<GroupCommand>> transfers_;
  std::vector<int> primary_count_changes_;  // In this tick, by node id - 1.
  Timer timer_;
};

}  // namespace steadydisk
