#pragma once

#include "manager/leader_context.h"

namespace steadydisk {

// Moves one primary at a time to a node that leads less than half of its share of its groups.
class PrimaryBalancer {
 public:
  explicit PrimaryBalancer(const LeaderContext& context);

 private:
  void run_tick();
  const NodeState* choose_target() const;
  void start_transfer(const NodeState& target);
  void record_preference(GroupId group_id, MemberId member_id);

  const LeaderContext& context_;
  std::unique_ptr<GroupCommand> transfer_;
  Timer timer_;
};

}  // namespace steadydisk
