#pragma once

#include "manager/placement/membership_planner.h"
#include "manager/registry/failure_detector.h"
#include "manager/registry/link_checker.h"
#include "manager/registry/node_registry.h"
#include "manager/repair/revert_monitor.h"

namespace steadydisk {

// How long a slow or faulty node keeps the members that do not work on it.
inline Duration get_node_fault_timeout(const ManagerOptions& options) {
  return options.member_timeout / 3;
}

// Drives each dirty group towards what the catalog records: it creates, replaces and deletes
// members, and commits memberships, fences, snapshot updates and barriers. Every decision follows
// from the catalog and the reports, so a new leader continues where the last one stopped.
class GroupReconciler {
 public:
  GroupReconciler(const LeaderContext& context, NodeRegistry& nodes, LinkChecker& links,
                  MembershipPlanner& planner, const FailureDetector& detector);

  void schedule_step();
  // Records the next generation, which later steps commit in the group.
  void change_voters(GroupEntry& group, proto::GroupRecord record);
  // Likewise, with a new spare on `node_id`, or none if that is zero.
  void change_spare(GroupEntry& group, NodeId node_id);
  // Deletes the group's retired substitute on `node`, whose returned original is still catching up.
  // Returns none unless it has one, and both other voters are complete.
  std::optional<Member> evict_retired_substitute(GroupEntry& group, const NodeState& node);

 private:
  void run_step();
  void run_sweep();
  // Reconciles `group`. If that changes its members, the urgent groups of its stripe follow.
  void reconcile_stripe(GroupEntry& group);
  void reconcile_new_group(GroupEntry& group);
  // The nodes that a new group must leave and avoid, or none if it waits for no such node.
  std::vector<NodeId> list_stalled_nodes(GroupEntry& group, const GroupHealth& health);
  void reconcile_group(GroupEntry& group);
  // Returns a voter that has been unusable on a live node for the member timeout, or zero.
  MemberId track_impairment(GroupEntry& group, const GroupHealth& health);
  // Returns `member_id` once it has been the argument of each call for the member timeout.
  MemberId time_impairment(GroupEntry& group, MemberId member_id);
  // Returns a voter that could fill its gaps now, but whose node receives no data, or zero.
  MemberId find_stalled_fill(const GroupEntry& group, const GroupHealth& health) const;
  bool may_need_impaired_voter(const GroupEntry& group);
  // True if one voter is absent or expired, and neither of the others is known to reach the other.
  bool are_survivors_separated(const GroupEntry& group, MemberId expired_id);
  // Gives a move's position back to its working original, if the target has failed or is overdue.
  // Returns false while a target that is about to take a vote has not shown that it works.
  bool verify_move_targets(GroupEntry& group, GroupHealth& health);
  // True if the voter exists, its primary reaches it, and it reaches the other working voters.
  bool check_voter_links(const GroupEntry& group, const GroupHealth& health, int voter_index,
                         Instant start_time);
  // Gives the current voters to the commands in flight, once they are durable.
  void update_candidates(const GroupEntry& group);
  void create_members(GroupEntry& group, const GroupHealth& health);
  // Returns true if nothing remains to do for the spare.
  bool reconcile_spare(GroupEntry& group, const GroupHealth& health);
  // True if the next membership has waited too long for the creation of its spare.
  bool is_spare_overdue(GroupEntry& group, const GroupHealth& health);
  // How long a group may wait for its next visit, if every unsettled group changes its voters.
  Duration get_backlog_delay() const;
  // For how long the voter should not fill its gaps. Zero or negative if it should.
  Duration get_fill_deferral(const GroupEntry& group, const GroupHealth& health,
                             int voter_index) const;
  // The next generation, if a substitute whose fill is deferred can leave a shared rack.
  std::optional<proto::GroupRecord> plan_substitute_separation(const GroupEntry& group,
                                                               const GroupHealth& health);
  void defer_backfills(const GroupEntry& group, const GroupHealth& health);
  void commit_membership(GroupEntry& group, const GroupHealth& health);
  void commit_volume_operations(GroupEntry& group);
  void advance_copy(GroupEntry& group, const GroupHealth& health);
  void announce_lost_members(const GroupEntry& group);
  void answer_repair_reports(const GroupEntry& group, const GroupHealth& health);
  void update_failure_marks(GroupEntry& group);
  void forget_failed_member(GroupEntry& group, MemberId member_id);
  // True if a retired member is the cheapest way to give the group its third rack again.
  bool awaits_rack_return(const GroupEntry& group) const;
  void delete_evicted_members(GroupEntry& group, const GroupHealth& health);
  // Keeps a member with data on `kept_node_id`.
  void delete_retired_members(GroupEntry& group, NodeId kept_node_id = 0);
  void start_commit(GroupEntry& group, GroupEntry::CommitKind kind, uint64_t number,
                    Operation operation);
  void finish_commit(GroupEntry& group, GroupEntry::CommitKind kind, uint64_t number);
  void finish_volume_operations(VolumeState& volume);
  std::vector<Member> list_candidates(const GroupEntry& group) const;

  const LeaderContext& context_;
  ClusterState& state_;
  NodeRegistry& nodes_;
  LinkChecker& links_;
  MembershipPlanner& planner_;
  const FailureDetector& detector_;
  NodeBatcher batcher_;
  RevertMonitor revert_monitor_;
  bool has_waited_for_reports_ = false;
  int action_count_ = 0;  // In the current step.
  Instant next_step_time_;
  Instant long_lease_end_time_ = Instant::min();  // Of the fill deferrals sent during a backlog.
  GroupId sweep_cursor_ = 0;
  Timer step_timer_;
  Timer sweep_timer_;
};

}  // namespace steadydisk
