#pragma once

#include <map>
#include <vector>

#include "manager/server/leader_context.h"

namespace steadydisk {

// Moves primaries off nodes that are leaving, and between stable nodes until each leads about the
// same fraction of its groups. See journal/placement.md.
class PrimaryBalancer {
 public:
  explicit PrimaryBalancer(const LeaderContext& context);

 private:
  // A gateway moves primaries off a node that only it finds slow, such as one behind a slow link.
  struct TargetHistory {
    uint32_t primary_count = 0;  // At the last tick.
    Instant reversal_end_time;   // Until then, a lost primary counts as a reversed transfer.
    Instant resume_time;         // Until then, the node is no target.
    Duration backoff{};
  };

  void run_tick();
  void detect_reversed_transfers();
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
  std::map<GroupId, std::unique_ptr<GroupCommand>> transfers_;
  std::vector<int> primary_count_changes_;  // In this tick, by node id - 1.
  std::vector<TargetHistory> histories_;    // By node id - 1.
  Timer timer_;
};

}  // namespace steadydisk
