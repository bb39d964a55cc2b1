#pragma once

#include <optional>

#include "manager/placement/placement.h"
#include "manager/state/group_health.h"

namespace steadydisk {

// True if each of the other two voters holds all data intact.
bool is_voter_redundant(const GroupHealth& health, int voter_index);

// Decides which members a group should have. It allocates their ids, and changes no group.
class MembershipPlanner {
 public:
  MembershipPlanner(ClusterState& state, Random& random)
      : state_(state), placement_(state.get_nodes(), random) {}

  // Succeeds only if the next `group_count` calls of plan_new_group() will.
  Result<> check_capacity(uint32_t group_count) { return placement_.check_capacity(group_count); }
  Result<proto::GroupRecord> plan_new_group(const std::vector<NodeId>& excluded_node_ids = {});

  // Returns the next generation, in which one voter has changed, if that helps the group.
  // `expired_member_id` is a voter to replace although its node is up, or zero.
  std::optional<proto::GroupRecord> plan_repair(const GroupEntry& entry, const GroupHealth& health,
                                                MemberId expired_member_id,
                                                bool is_replacement_deferred);
  // Returns the next generation, in which a new member on `target_id` takes over a healthy voter.
  proto::GroupRecord plan_move(const proto::GroupRecord& group, int voter_index, NodeId target_id);
  // Returns the next generation, in which a new member on `target_id` takes over a substitute that
  // has not been filled, and makes up for the same absent member.
  proto::GroupRecord plan_substitute_move(const proto::GroupRecord& group, int voter_index,
                                          NodeId target_id);
  // Returns the next generation, in which a vacant voter on the failed node replaces the voter that
  // was rebuilt for that node.
  proto::GroupRecord plan_eviction(const proto::GroupRecord& group, int voter_index);
  // Returns the next generation, in which the original of the group's move is a voter again.
  static proto::GroupRecord plan_move_cancellation(const proto::GroupRecord& group,
                                                   int voter_index);
  // Returns the next generation, which has a new spare on `node_id`, or none if that is zero.
  proto::GroupRecord plan_spare_change(proto::GroupRecord group, NodeId node_id);
  // Returns the next generation, which has the same members.
  static proto::GroupRecord plan_next_generation(proto::GroupRecord group);
  // Completes a change of voters: it replaces a spare that now shares a failure domain with one.
  void separate_spare(proto::GroupRecord& group);
  // Returns zero if the group can have no spare now.
  NodeId find_spare_node(const proto::GroupRecord& group,
                         const std::vector<NodeId>& excluded_node_ids = {}) const;
  // Records in `successor` the failure of the voter's node, or the one that `voter` makes up for.
  proto::MemberRecord mark_successor(const proto::MemberRecord& voter,
                                     proto::MemberRecord successor) const;
  // The constraints on a successor of the voter.
  PlacementRequest make_placement_request(const proto::GroupRecord& group,
                                          const GroupHealth& health, int voter_index) const;
  // True if the retired member can vote, and shares a host with no voter but `voter_index`.
  bool can_reinstate(const GroupEntry& entry, int voter_index,
                     const proto::MemberRecord& retired) const;
  Placement& get_placement() { return placement_; }

 private:
  // Call when `record` has reinstated `original_id` at `voter_index` of `entry`. If that member was
  // the original of a move, the move's target now makes up for the voter that it has displaced.
  void redirect_move(const GroupEntry& entry, int voter_index, MemberId original_id,
                     proto::GroupRecord& record) const;
  // Zero if no node can take the position of the voter at `voter_index`.
  NodeId choose_successor_node(const proto::GroupRecord& group, const GroupHealth& health,
                               int voter_index);
  proto::MemberRecord make_new_member(NodeId node_id);
  void replace_spare(proto::GroupRecord& group, NodeId node_id);
  std::optional<proto::GroupRecord> plan_host_separation(const GroupEntry& entry,
                                                         const GroupHealth& health);
  std::optional<proto::GroupRecord> plan_rack_return(const GroupEntry& entry,
                                                     const GroupHealth& health) const;
  std::optional<proto::GroupRecord> plan_move_resumption(const GroupEntry& entry,
                                                         const GroupHealth& health) const;

  ClusterState& state_;
  Placement placement_;
};

}  // namespace steadydisk
