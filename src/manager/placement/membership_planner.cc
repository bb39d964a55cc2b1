#include "manager/placement/membership_planner.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "base/check.h"
#include "base/rare_path.h"
#include "group/replica_cost.h"
#include "manager/placement/spare_placement.h"
#include "manager/state/group_racks.h"
#include "manager/state/unrepaired_groups.h"

namespace steadydisk {
namespace {

// The group needs both other voters until a successor has joined. A voter that is gone gives it
// nothing, so its replacement is also attempted with voters that may fail to commit it.
bool can_replace_voter(const GroupHealth& health, int voter_index) {
  const MemberHealth& replaced = health.voters[voter_index];
  return std::ranges::all_of(health.voters, [&](const MemberHealth& voter) {
    return &voter == &replaced ||
           (replaced.is_gone() ? voter.may_acknowledge() : voter.is_working());
  });
}

int64_t count_other_complete_copies(const GroupHealth& health, int voter_index) {
  return std::ranges::count_if(health.voters, &MemberHealth::has_all_data) -
         (health.voters[voter_index].has_all_data() ? 1 : 0);
}

proto::GroupRecord swap_voter(proto::GroupRecord group, int voter_index,
                              proto::MemberRecord successor, MemberId replaced_member_id) {
  auto& retired = *group.mutable_retired();
  retired.erase(std::remove_if(retired.begin(), retired.end(),
                               [&](const auto& member) { return member.id() == successor.id(); }),
                retired.end());
  *retired.Add() = group.voters(voter_index);
  group.mutable_voters()->DeleteSubrange(voter_index, 1);
  successor.set_replaced_member_id(replaced_member_id);
  *group.add_voters() = std::move(successor);
  group.set_generation(group.generation() + 1);
  group.clear_spare_change_count();
  return group;
}

// The member whose return cancels the replacement of `voter`. A voter that is replaced on a working
// node passes on its own, or it would be reinstated at once.
MemberId get_returnable_member_id(const proto::MemberRecord& voter, bool is_absent) {
  return is_absent ? voter.id() : voter.replaced_member_id();
}

// While a voter is silent, every write waits for both others, and stops if one of them fails. So
// the replacement does not wait for the node timeout, although its backfill does. See
// journal/failover.md.
bool needs_early_replacement(const ClusterState& state, const proto::GroupRecord& group,
                             int voter_index) {
  const auto is_late = [&](const proto::MemberRecord& voter) {
    return state.get_node(voter.node_id()).is_late;
  };
  return is_late(group.voters(voter_index)) && std::ranges::count_if(group.voters(), is_late) == 1;
}

}  // namespace

bool is_voter_redundant(const GroupHealth& health, int voter_index) {
  return count_other_complete_copies(health, voter_index) == kReplicaCount - 1 &&
         !is_repair_pending(health);
}

Result<proto::GroupRecord> MembershipPlanner::plan_new_group(
    const std::vector<NodeId>& excluded_node_ids) {
  return placement_.choose_group_nodes(excluded_node_ids)
      .map([&](const std::vector<NodeId>& node_ids) {
        proto::GroupRecord group;
        group.set_id(state_.allocate_group_id());
        group.set_generation(1);
        for (const NodeId node_id : node_ids) {
          *group.add_voters() = make_new_member(node_id);
        }
        replace_spare(group, find_spare_node(group, excluded_node_ids));
        return group;
      });
}

NodeId MembershipPlanner::find_spare_node(const proto::GroupRecord& group,
                                          const std::vector<NodeId>& excluded_node_ids) const {
  return state_.get_cluster_record().format_version() < kSpareVersion
             ? 0
             : choose_spare_node(state_.get_nodes(), group, [&](const NodeState& node) {
                 return std::ranges::count(excluded_node_ids, node.record.id()) == 0;
               });
}

void MembershipPlanner::replace_spare(proto::GroupRecord& group, NodeId node_id) {
  if (group.has_spare()) {
    *group.add_retired_spares() = group.spare();
    group.clear_spare();
  }
  if (node_id != 0) {
    *group.mutable_spare() = make_new_member(node_id);
  }
}

proto::GroupRecord MembershipPlanner::plan_spare_change(proto::GroupRecord group, NodeId node_id) {
  replace_spare(group, node_id);
  return plan_next_generation(std::move(group));
}

proto::GroupRecord MembershipPlanner::plan_next_generation(proto::GroupRecord group) {
  group.set_generation(group.generation() + 1);
  group.set_spare_change_count(group.spare_change_count() + 1);
  return group;
}

void MembershipPlanner::separate_spare(proto::GroupRecord& group) {
  if (group.has_spare() &&
      shares_failure_domain(state_.get_nodes(), group, state_.get_node(group.spare().node_id()))) {
    count_rare_path<"manager.spare_displaced">();
    replace_spare(group, find_spare_node(group));
  }
}

proto::MemberRecord MembershipPlanner::make_new_member(NodeId node_id) {
  proto::MemberRecord member;
  member.set_id(state_.allocate_id());
  member.set_node_id(node_id);
  member.set_start_count(state_.get_node(node_id).record.start_count());
  return member;
}

proto::MemberRecord MembershipPlanner::mark_successor(const proto::MemberRecord& voter,
                                                      proto::MemberRecord successor) const {
  const NodeState& node = state_.get_node(voter.node_id());
  const bool has_failed = node.is_out_of_service() || node.is_late;
  successor.set_failed_node_id(has_failed ? voter.node_id() : voter.failed_node_id());
  successor.set_failed_start_count(has_failed ? node.record.start_count()
                                              : voter.failed_start_count());
  successor.set_failed_member_id(has_failed ? voter.id() : voter.failed_member_id());
  return successor;
}

std::optional<proto::GroupRecord> MembershipPlanner::plan_repair(const GroupEntry& entry,
                                                                 const GroupHealth& health,
                                                                 MemberId expired_member_id,
                                                                 bool is_replacement_deferred) {
  const proto::GroupRecord& group = entry.record;
  // A member on a slow node may never catch up, so it returns only in place of an absent voter.
  const auto is_slow = [&](const proto::MemberRecord& member) {
    return state_.get_node(member.node_id()).is_slow;
  };
  for (int index = 0; index < group.voters_size(); ++index) {
    const MemberHealth& voter = health.voters[index];
    const NodeState& node = state_.get_node(group.voters(index).node_id());
    const bool is_absent = voter.is_gone() || needs_early_replacement(state_, group, index);
    if (!is_absent && group.voters(index).id() != expired_member_id) {
      continue;
    }
    const MemberId returnable_id =
        get_returnable_member_id(group.voters(index), is_absent || node.is_faulty());
    // Reinstating needs no quorum of the catalog's voters: their generation may never have
    // committed, and then the retired member still votes.
    const bool is_evicting =
        group.voters(index).is_vacant() && !node.is_working() && is_voter_redundant(health, index);
    // Two members whose fills stall would otherwise replace each other for ever.
    const bool is_fill_stalled = !is_absent && voter.is_working() && !is_slow(group.voters(index));
    for (const proto::MemberRecord& retired : group.retired()) {
      if (!is_evicting && (is_absent || node.is_faulty() || !is_slow(retired)) &&
          can_reinstate(entry, index, retired) &&
          (!is_fill_stalled || entry.find_report(retired)->is_complete)) {
        count_rare_path<"manager.retired_member_reinstated">();
        const bool is_predecessor =
            std::ranges::count(list_predecessors(group, index), &retired) > 0;
        proto::GroupRecord record = swap_voter(
            group, index, retired, is_predecessor ? retired.replaced_member_id() : returnable_id);
        // A former substitute of the voter records the node's present start_count.
        for (proto::MemberRecord& other : *record.mutable_voters()) {
          if (other.failed_member_id() == group.voters(index).id()) {
            other = mark_successor(group.voters(index), other);
          }
        }
        redirect_move(entry, index, retired.id(), record);
        return record;
      }
    }
    if (!can_replace_voter(health, index) ||
        (is_replacement_deferred && voter.condition != MemberCondition::kLost)) {
      continue;
    }
    // A member on a late node would be replaced at once, so two late nodes would alternate.
    if (const NodeId node_id = choose_successor_node(group, health, index);
        node_id != 0 && (voter.is_gone() || !state_.get_node(node_id).is_late)) {
      return swap_voter(group, index, mark_successor(group.voters(index), make_new_member(node_id)),
                        returnable_id);
    }
  }
  for (int index = 0; index < group.voters_size(); ++index) {
    const MemberHealth& voter = health.voters[index];
    const bool is_rebuilding = voter.report == nullptr
                                   ? voter.condition == MemberCondition::kUncreated
                                   : !voter.report->is_complete;
    if (!is_rebuilding || !can_replace_voter(health, index)) {
      continue;
    }
    const std::vector<const proto::MemberRecord*> predecessors = list_predecessors(group, index);
    for (const proto::MemberRecord* predecessor : predecessors) {
      // The first usually has a whole copy. Any other resumes its fill only if it has more data
      // than the voter, since incomplete members can be each other's predecessors.
      if (!is_slow(*predecessor) && can_reinstate(entry, index, *predecessor) &&
          !entry.find_report(*predecessor)->has_unverified_history &&
          ((predecessor == predecessors.front() && entry.find_report(*predecessor)->is_complete) ||
           voter.report == nullptr ||
           entry.find_report(*predecessor)->used_bytes > voter.report->used_bytes)) {
        count_rare_path<"manager.replacement_cancelled">();
        proto::GroupRecord record =
            swap_voter(group, index, *predecessor, predecessor->replaced_member_id());
        redirect_move(entry, index, predecessor->id(), record);
        return record;
      }
    }
  }
  if (std::optional<proto::GroupRecord> record = plan_rack_return(entry, health)) {
    return record;
  }
  return count_colocated_voters(state_, group) > 0 ? plan_host_separation(entry, health)
                                                   : plan_move_resumption(entry, health);
}

void MembershipPlanner::redirect_move(const GroupEntry& entry, int voter_index,
                                      MemberId original_id, proto::GroupRecord& record) const {
  const proto::MemberRecord* displaced = &entry.record.voters(voter_index);
  // If that is a substitute which has not joined yet, a predecessor still has its vote.
  const std::vector<const proto::MemberRecord*> outgoing_voters = list_outgoing_voters(entry);
  for (const proto::MemberRecord* predecessor : list_predecessors(entry.record, voter_index)) {
    if (predecessor->id() != original_id && std::ranges::count(outgoing_voters, predecessor) > 0) {
      displaced = predecessor;
    }
  }
  for (proto::MemberRecord& target : *record.mutable_voters()) {
    if (target.moved_member_id() == original_id) {
      target = mark_successor(*displaced, target);
      // The target still needs its verification, because the displaced voter may be running.
      if (!assess_member(state_, entry, target).is_voting()) {
        target.set_moved_member_id(displaced->id());
      }
    }
  }
}

// A vacancy's node can return without the member, if it failed before creating it. That member
// would have filled the margin of a rebuild, so its successor on the same node may too.
NodeId MembershipPlanner::choose_successor_node(const proto::GroupRecord& group,
                                                const GroupHealth& health, int voter_index) {
  PlacementRequest request = make_placement_request(group, health, voter_index);
  const proto::MemberRecord& voter = group.voters(voter_index);
  if (const NodeId node_id = placement_.choose_node(request); node_id != 0 || !voter.is_vacant()) {
    return node_id;
  }
  request.may_use_margin = true;
  return placement_.is_eligible(state_.get_node(voter.node_id()), request) ? voter.node_id() : 0;
}

// The voter is retired like the original of a move, so the group keeps its copy until the successor
// is complete.
std::optional<proto::GroupRecord> MembershipPlanner::plan_host_separation(
    const GroupEntry& entry, const GroupHealth& health) {
  const proto::GroupRecord& group = entry.record;
  std::array<int, kReplicaCount> indexes{};
  std::iota(indexes.begin(), indexes.end(), 0);
  std::ranges::stable_sort(indexes, {}, [&](int index) {
    return std::pair(health.voters[index].condition, index == health.primary_index);
  });
  for (const int index : indexes) {
    if (!shares_host_with_voter(state_, group, index,
                                state_.get_node(group.voters(index).node_id())) ||
        !can_replace_voter(health, index)) {
      continue;
    }
    PlacementRequest request = make_placement_request(group, health, index);
    request.is_second_copy = true;  // A new write may have copies on only one host.
    if (const NodeId node_id = placement_.choose_node(request);
        node_id != 0 && !state_.get_node(node_id).is_late) {
      count_rare_path<"manager.colocated_voter_moved">();
      return plan_move(group, index, node_id);
    }
  }
  return std::nullopt;
}

// The substitute is complete, so this is a move, whose target fetches only what has changed.
std::optional<proto::GroupRecord> MembershipPlanner::plan_rack_return(
    const GroupEntry& entry, const GroupHealth& health) const {
  if (entry.record.retired().empty() || !health.is_complete()) {
    return std::nullopt;
  }
  for (int index = 0; index < entry.record.voters_size(); ++index) {
    for (const proto::MemberRecord* predecessor : list_predecessors(entry.record, index)) {
      if (restores_rack(state_, entry, index, *predecessor) &&
          can_reinstate(entry, index, *predecessor) &&
          !entry.find_report(*predecessor)->has_unverified_history &&
          !state_.get_node(predecessor->node_id()).is_slow) {
        count_rare_path<"manager.rack_copy_reinstated">();
        proto::MemberRecord target = *predecessor;
        target.set_moved_member_id(entry.record.voters(index).id());
        return swap_voter(entry.record, index, std::move(target), /*replaced_member_id=*/0);
      }
    }
  }
  return std::nullopt;
}

// Like a new move, it needs a complete group, and does not remove the primary.
std::optional<proto::GroupRecord> MembershipPlanner::plan_move_resumption(
    const GroupEntry& entry, const GroupHealth& health) const {
  const proto::MemberRecord* target = find_interrupted_move(entry.record);
  if (target == nullptr || !health.is_complete()) {
    return std::nullopt;
  }
  for (int index = 0; index < entry.record.voters_size(); ++index) {
    if (entry.record.voters(index).id() == target->moved_member_id() &&
        index != health.primary_index && can_reinstate(entry, index, *target)) {
      count_rare_path<"manager.move_resumed">();
      return swap_voter(entry.record, index, *target, /*replaced_member_id=*/0);
    }
  }
  return std::nullopt;
}

proto::GroupRecord MembershipPlanner::plan_move(const proto::GroupRecord& group, int voter_index,
                                                NodeId target_id) {
  proto::MemberRecord successor =
      mark_successor(group.voters(voter_index), make_new_member(target_id));
  successor.set_moved_member_id(group.voters(voter_index).id());
  return swap_voter(group, voter_index, std::move(successor), /*replaced_member_id=*/0);
}

proto::GroupRecord MembershipPlanner::plan_substitute_move(const proto::GroupRecord& group,
                                                           int voter_index, NodeId target_id) {
  const proto::MemberRecord& voter = group.voters(voter_index);
  return swap_voter(group, voter_index, mark_successor(voter, make_new_member(target_id)),
                    get_returnable_member_id(voter, /*is_absent=*/false));
}

proto::GroupRecord MembershipPlanner::plan_move_cancellation(const proto::GroupRecord& group,
                                                             int voter_index) {
  const proto::MemberRecord* original = find_move_original(group, voter_index);
  STEADYDISK_CHECK(original != nullptr, "group_id={}", group.id());
  return swap_voter(group, voter_index, *original, /*replaced_member_id=*/0);
}

proto::GroupRecord MembershipPlanner::plan_eviction(const proto::GroupRecord& group,
                                                    int voter_index) {
  const NodeId failed_node_id = group.voters(voter_index).failed_node_id();
  STEADYDISK_CHECK(state_.get_node(failed_node_id).is_out_of_service(), "failed_node_id={}",
                   failed_node_id);
  proto::MemberRecord vacancy;
  // Under its former id, the failed node's copy votes as soon as the node returns.
  const MemberId failed_member_id = group.voters(voter_index).failed_member_id();
  STEADYDISK_CHECK(failed_member_id != 0, "group_id={}", group.id());
  vacancy.set_id(failed_member_id);
  vacancy.set_node_id(failed_node_id);
  vacancy.set_is_vacant(true);
  return swap_voter(group, voter_index, std::move(vacancy), /*replaced_member_id=*/0);
}

bool MembershipPlanner::can_reinstate(const GroupEntry& entry, int voter_index,
                                      const proto::MemberRecord& retired) const {
  const NodeState& node = state_.get_node(retired.node_id());
  return !shares_host_with_voter(state_, entry.record, voter_index, node) &&
         assess_member(state_, entry, retired).is_working() && !node.is_late;
}

PlacementRequest MembershipPlanner::make_placement_request(const proto::GroupRecord& group,
                                                           const GroupHealth& health,
                                                           int voter_index) const {
  PlacementRequest request{
      .copy_bytes = health.used_bytes,
      .metadata_bytes = kReplicaMetadataBytes + get_max_history_bytes(health.snapshot_count),
      .is_second_copy = count_other_complete_copies(health, voter_index) < 2,
      .replaces_rack = state_.get_node(group.voters(voter_index).node_id()).is_rack_silent};
  for (int index = 0; index < group.voters_size(); ++index) {
    if (index != voter_index) {
      request.peer_node_ids.push_back(group.voters(index).node_id());
    }
  }
  // A member that is lost or can never fill is no fault of its node.
  if (const MemberHealth& voter = health.voters[voter_index];
      voter.condition != MemberCondition::kLost &&
      (voter.report == nullptr || !voter.report->has_unverified_history)) {
    request.excluded_node_ids.push_back(group.voters(voter_index).node_id());
  }
  for (const proto::MemberRecord& retired : group.retired()) {
    if (state_.get_node(retired.node_id()).replicas.contains(retired.id())) {
      request.excluded_node_ids.push_back(retired.node_id());
    }
  }
  return request;
}

}  // namespace steadydisk
