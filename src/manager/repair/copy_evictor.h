#pragma once

#include <map>
#include <vector>

#include "manager/repair/group_reconciler.h"

namespace steadydisk {

// Returns the late, down or faulty node whose copy `voter` replaces, or null. Once that node is out
// of service, `voter` is evictable.
const NodeState* find_substituted_node(const ClusterState& state, const proto::GroupRecord& group,
                                       const proto::MemberRecord& voter);

// Returns the space of a rebuild to the guests. When a node is about to refuse writes, it gives up
// third copies that it holds in place of a node which is still out of service. Their groups then
// wait for space with two copies, as if the rebuild had never reached them. It also cancels the
// unfinished moves of a drain or a rebalance to that node.
//
// Once a group has begun an eviction, it needs both other voters, and nothing can undo that without
// them. So they must first apply an empty generation, which a host that has just died cannot, and
// show that they reach each other and that the gateways reach them.
class CopyEvictor {
 public:
  CopyEvictor(const LeaderContext& context, NodeRegistry& nodes, LinkChecker& links,
              MembershipPlanner& planner, GroupReconciler& reconciler,
              const FailureDetector& detector);

 private:
  struct Eviction {
    Member member;
    uint64_t size_bytes = 0;
    Instant start_time;
    GroupId group_id = 0;
    // That both other voters must apply before `member` is retired. Zero from then on.
    uint64_t awaited_generation = 0;
  };

  void run_tick();
  void advance_evictions();
  // Returns false if the copy can no longer be evicted.
  bool advance_eviction(Eviction& eviction);
  // Returns false if `node` needs space and none is being freed.
  bool free_space(const NodeState& node);
  // Returns true if another copy becomes evictable unless a late node answers within its timeout.
  bool evict_copies(const NodeState& node, uint64_t required_bytes);
  bool is_substitute(const proto::GroupRecord& group, const proto::MemberRecord& voter) const;
  uint64_t count_evicted_bytes(const NodeState& node) const;

  const LeaderContext& context_;
  NodeRegistry& nodes_;
  LinkChecker& links_;
  MembershipPlanner& planner_;
  GroupReconciler& reconciler_;
  const FailureDetector& detector_;
  std::vector<Eviction> evictions_;        // Whose members have not been deleted.
  std::map<NodeId, Instant> retry_times_;  // Of the nodes that had no copy to evict.
  size_t examined_group_count_ = 0;        // In the current tick.
  size_t first_node_index_ = 0;            // Of the next tick.
  Instant next_renewal_time_;
  Timer timer_;
  Timer confirmation_timer_;
};

}  // namespace steadydisk
