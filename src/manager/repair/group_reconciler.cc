#include "manager/repair/group_reconciler.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/check.h"
#include "base/rare_path.h"
#include "manager/placement/spare_placement.h"
#include "manager/server/step_budget.h"
#include "manager/state/attachment_state.h"
#include "manager/state/group_links.h"
#include "manager/state/group_racks.h"
#include "manager/state/group_stall.h"
#include "manager/state/inherited_snapshots.h"
#include "manager/state/reserved_names.h"
#include "manager/state/rollback_evidence.h"
#include "manager/state/unrepaired_groups.h"
#include "manager/state/volume_copy.h"
#include "manager/state/volume_description.h"

namespace steadydisk {
namespace {

// 16,000 actions a second, or 50 for each node if that is more. Replacing a voter takes two, so 750
// groups take about 100 ms.
constexpr Duration kStepInterval = 2ms;
constexpr int kMinActionLimit = 32;
constexpr int kNodesPerAction = 10;
constexpr int kMaxGroupsPerStep = 4096;
// In transactions. Every command waits for all earlier changes to be durable, so the groups must
// wait in the dirty queues instead.
constexpr size_t kMaxCatalogBacklog = CatalogWriter::kMaxRoutineBacklog + 1;
// The sweep revisits groups that wait for time to pass, for another host or for space.
constexpr Duration kSweepInterval = 250ms;
constexpr int kMaxGroupsPerSweep = 8192;
// The sweep renews it, so a backfill starts this long after its reason or the manager has gone.
constexpr Duration kFillDeferralLease = 2s;
// Allows 1 ms for the change of each group.
constexpr Duration kBacklogDelayPerSweep = kMaxGroupsPerSweep * 1ms;
// A new group does not wait for a node whose device takes this long.
constexpr uint64_t kHungDeviceDelayUs = 1'000'000;
// A node whose fill has stalled gets no moved copy or primary for this many member timeouts.
constexpr int kStalledFillProbationFactor = 5;
// The fill's source may be at fault, and each replacement retires one more member.
constexpr int kMaxRetiredCountForStalledFill = 4;
// The original votes meanwhile, so the wait costs the group nothing.
constexpr Duration kMoveVerificationTimeout = 10s;

bool is_unresponsive(const NodeState& node) {
  return node.is_faulty() ||
         (node.is_up() && node.statistics.device_delay_us() >= kHungDeviceDelayUs);
}

SnapshotUpdate make_snapshot_update(const ClusterState& state, const GroupEntry& group) {
  const VolumeState& volume = *group.volume;
  const proto::VolumeRecord& record = volume.record;
  const auto base = volume.snapshots.find(record.import_state().base_snapshot());
  const SnapshotEpoch base_epoch = base == volume.snapshots.end() ? 0 : base->second.epoch();
  SnapshotUpdate update{record.snapshot_epoch(), volume.live_epochs, record.size_bytes()};
  update.description = make_description(state, group);
  if (!record.has_catalog_mark()) {
    update.import_mark = {record.import_version(), base_epoch};
    return update;
  }
  const proto::CatalogMark& mark = record.catalog_mark();
  const bool is_standby_import = record.has_standby_import() && !mark.is_import_unfinished();
  update.catalog_mark = {mark.revision(), mark.is_import_unfinished(),
                         is_standby_import ? kStandbyImportEpoch : base_epoch};
  if (mark.has_pending_grant()) {
    update.catalog_mark->pending_grant = {mark.pending_grant().grant(),
                                          mark.pending_grant().gateway_hash()};
  }
  return update;
}

// Restarted voters may need the answer of the spare that their membership names, so it must exist.
bool is_spare_awaited(const GroupEntry& group) {
  return group.record.has_spare() && group.spare_report == SpareReport::kNone;
}

// A catalog backup may list the abandoned group, and its restore would serve that empty group if
// two voters remained. So the replacement becomes ready only once at most one can exist. See
// journal/bug-second-restore-selects-empty-group.md.
void update_abandoned_voters(ClusterState& state, GroupEntry& group) {
  const auto may_exist = [&](const proto::MemberRecord& voter) {
    return may_member_exist(state, voter);
  };
  if (!group.record.abandoned_voters().empty() &&
      std::ranges::count_if(group.record.abandoned_voters(), may_exist) < 2) {
    proto::GroupRecord record = group.record;
    record.clear_abandoned_voters();
    state.update_group(group, std::move(record));
  }
}

// The silent target of a move keeps its partial copy for member_timeout.
bool awaits_move_target(const LeaderContext& context, const proto::GroupRecord& group) {
  const proto::MemberRecord* target = find_interrupted_move(group);
  if (target == nullptr) {
    return false;
  }
  const NodeState& node = context.state.get_node(target->node_id());
  return (node.is_late || !node.is_up()) && !node.record.is_replaced() &&
         context.get_time() - node.presence.last_message_time < context.options.member_timeout;
}

// The balancers would otherwise choose the node again, which is usually the emptiest.
void start_probation(const LeaderContext& context, NodeId node_id) {
  NodeState& node = context.state.get_node(node_id);
  if (context.get_time() >= node.probation_end_time) {
    spdlog::warn(
        "node '{}' has received no data for its incomplete copies for member_timeout, so "
        "they are replaced; check that it has space and can connect to the other nodes",
        node.record.name());
  }
  node.probation_end_time =
      std::max(node.probation_end_time,
               context.get_time() + kStalledFillProbationFactor * context.options.member_timeout);
}

std::array<bool, kReplicaCount> find_current_histories(const GroupEntry& group,
                                                       const GroupHealth& health) {
  std::array<bool, kReplicaCount> is_current{};
  if (!group.volume->record.is_snapshot_update_pending() ||
      group.commits[GroupEntry::kSnapshots].committed >= group.volume->snapshot_revision) {
    std::ranges::transform(health.voters, is_current.begin(), [](const MemberHealth& voter) {
      return voter.condition == MemberCondition::kComplete;
    });
  }
  return is_current;
}

// A voter of this clone that fails to fetch is then at fault itself.
bool is_origin_copied_and_current(const ClusterState& state, const GroupEntry& group,
                                  const GroupHealth& health) {
  const GroupEntry* origin = find_origin_group(state, group);
  if (origin == nullptr || std::ranges::none_of(health.voters, [](const MemberHealth& voter) {
        return voter.report->base_cursor == kBlocksPerGroup;
      })) {
    return false;
  }
  const GroupHealth origin_health = assess_group(state, *origin);
  return std::ranges::any_of(origin_health.voters, &MemberHealth::is_current) &&
         !has_unrepaired_versions(origin_health);
}

}  // namespace

GroupReconciler::GroupReconciler(const LeaderContext& context, NodeRegistry& nodes,
                                 LinkChecker& links, MembershipPlanner& planner,
                                 const FailureDetector& detector)
    : context_(context),
      state_(context.state),
      nodes_(nodes),
      links_(links),
      planner_(planner),
      detector_(detector),
      batcher_(context),
      revert_monitor_(context),
      next_step_time_(context.get_time()),
      step_timer_(context.runtime.loop),
      sweep_timer_(context.runtime.loop) {}

void GroupReconciler::schedule_step() {
  if (!step_timer_.is_pending()) {
    const Instant now = context_.get_time();
    next_step_time_ = std::max(next_step_time_, now);
    step_timer_.start(next_step_time_ - now, [this] { run_step(); });
  }
}

void GroupReconciler::run_step() {
  const int step_count = count_due_steps(context_.get_time() - next_step_time_, kStepInterval);
  next_step_time_ = context_.get_time() + kStepInterval;
  if (detector_.is_gathering_reports()) {
    has_waited_for_reports_ = true;
    schedule_step();
    return;
  }
  if (std::exchange(has_waited_for_reports_, false)) {
    state_.sort_dirty_groups();
  }
  action_count_ = 0;
  const int action_limit =
      step_count *
      std::max(kMinActionLimit, static_cast<int>(state_.get_nodes().size()) / kNodesPerAction);
  for (int count = 0; count < kMaxGroupsPerStep && action_count_ < action_limit &&
                      state_.get_writer().get_backlog() < kMaxCatalogBacklog;
       ++count) {
    GroupEntry* group = state_.take_dirty_group();
    if (group == nullptr) {
      break;
    }
    if (group->is_ready()) {
      reconcile_stripe(*group);
    } else {
      reconcile_new_group(*group);
    }
  }
  if (state_.has_dirty_groups()) {
    schedule_step();
  }
  if (!state_.get_unsettled_group_ids().empty() && !sweep_timer_.is_pending()) {
    sweep_timer_.start(kSweepInterval, [this] { run_sweep(); });
  }
}

// A stripe is one record, so the changes of its other groups cost etcd nothing at this moment.
void GroupReconciler::reconcile_stripe(GroupEntry& group) {
  const uint64_t generation = group.record.generation();
  reconcile_group(group);
  if (group.record.generation() == generation) {
    return;
  }
  VolumeState& volume = *group.volume;
  const size_t begin = size_t{group.index} / kGroupsPerStripe * kGroupsPerStripe;
  for (size_t index = begin;
       index < std::min<size_t>(begin + kGroupsPerStripe, volume.get_ready_group_count());
       ++index) {
    if (index != group.index && volume.groups[index].is_queued[kUrgent]) {
      reconcile_group(volume.groups[index]);
    }
  }
}

void GroupReconciler::run_sweep() {
  const absl::btree_set<GroupId>& unsettled_ids = state_.get_unsettled_group_ids();
  std::vector<GroupId> ids;
  auto next = unsettled_ids.lower_bound(sweep_cursor_);
  for (; next != unsettled_ids.end() && ids.size() < kMaxGroupsPerSweep; ++next) {
    ids.push_back(*next);
  }
  sweep_cursor_ = next == unsettled_ids.end() ? 0 : *next;
  for (const GroupId id : ids) {
    state_.mark_group_dirty(*state_.find_group(id), kRoutine);
  }
  schedule_step();
}

// An unused group that has lost a member, or waits for a stalled node, is placed anew.
// Hence first members are created only while the record still lists the first voters.
void GroupReconciler::reconcile_new_group(GroupEntry& group) {
  update_abandoned_voters(state_, group);
  const bool awaits_deletions = !group.record.abandoned_voters().empty();
  const GroupHealth health = assess_group(state_, group);
  const bool has_lost_member =
      std::ranges::any_of(health.voters, &MemberHealth::is_gone) ||
      (group.record.has_spare() && assess_spare(state_, group) <= MemberCondition::kDown);
  const std::vector<NodeId> stalled_node_ids = list_stalled_nodes(group, health);
  if ((has_lost_member || !stalled_node_ids.empty()) && !awaits_deletions &&
      is_group_unused(state_, group)) {
    if (Result<proto::GroupRecord> record = planner_.plan_new_group(stalled_node_ids)) {
      count_rare_path<"manager.new_group_placed_again">();
      std::vector<Member> members = make_members(group.record.voters());
      visit_spares(group.record, [&](const auto& spare) { members.push_back(make_member(spare)); });
      *record->mutable_abandoned_voters() = group.record.voters();
      state_.update_group(group, std::move(*record));
      for (const Member member : members) {
        nodes_.delete_replica(member);
      }
      ++action_count_;
      return;
    }
  }
  if (has_lost_member) {
    return;
  }
  create_members(group, health);
  if (group.volume->record.has_revert()) {
    return;  // A revert covers only the groups that were ready at its start.
  }
  if (awaits_deletions) {
    return;
  }
  if (group.commits[GroupEntry::kBarrier].committed != 0) {
    finish_volume_operations(*group.volume);  // It may have waited for a revert.
  } else if (group.commits[GroupEntry::kBarrier].requested == 0 && !is_spare_awaited(group) &&
             std::ranges::all_of(health.voters, &MemberHealth::is_voting)) {
    // A resized volume's groups thus start at its attachment.
    start_commit(group, GroupEntry::kBarrier, 1, make_manager_fence(state_, group));
  }
}

std::vector<NodeId> GroupReconciler::list_stalled_nodes(GroupEntry& group,
                                                        const GroupHealth& health) {
  std::vector<Member> awaited;
  for (int index = 0; index < group.record.voters_size(); ++index) {
    if (!health.voters[index].is_voting()) {
      awaited.push_back(make_member(group.record.voters(index)));
    }
  }
  if (is_spare_awaited(group)) {
    awaited.push_back(make_member(group.record.spare()));
  }
  // While several members are missing, the nodes may only be busy with a large volume.
  const bool is_expired = time_impairment(group, awaited.size() == 1 ? awaited.front().id : 0) != 0;
  const bool is_stalled = is_expired || std::ranges::any_of(awaited, [&](Member member) {
                            return is_unresponsive(state_.get_node(member.node_id));
                          });
  std::vector<NodeId> node_ids;
  if (is_stalled && group.commits[GroupEntry::kBarrier].requested == 0) {
    for (const NodeState& node : state_.get_nodes()) {
      if (is_unresponsive(node) || (is_expired && node.record.id() == awaited.front().node_id)) {
        node_ids.push_back(node.record.id());
      }
    }
  }
  return node_ids;
}

void GroupReconciler::reconcile_group(GroupEntry& group) {
  // Only a report starts the stall of a takeover. One that this visit finds has an unknown age.
  const bool is_in_takeover = is_changing_primary(state_, group, context_.get_time());
  track_group_stall(state_, group, context_.get_time());
  update_failure_marks(group);
  state_.update_shared_racks(group);
  GroupHealth health = assess_group(state_, group);
  const MemberId expired_id = track_impairment(group, health);
  const bool is_replacement_deferred = detector_.is_replacement_deferred(group.record.id()) ||
                                       are_survivors_separated(group, expired_id);
  if (auto record = planner_.plan_repair(group, health, expired_id, is_replacement_deferred)) {
    if (expired_id != 0 && expired_id == find_stalled_fill(group, health)) {
      count_rare_path<"manager.stalled_fill_replaced">();
      start_probation(context_,
                      std::ranges::find(group.record.voters(), expired_id, &proto::MemberRecord::id)
                          ->node_id());
    }
    change_voters(group, std::move(*record));
    health = assess_group(state_, group);
  } else if (auto separated = plan_substitute_separation(group, health)) {
    change_voters(group, std::move(*separated));
    health = assess_group(state_, group);
  }
  const bool are_targets_verified = verify_move_targets(group, health);
  state_.set_incoming_bytes(group, {health.get_missing_bytes(0), health.get_missing_bytes(1),
                                    health.get_missing_bytes(2)});
  const bool is_spare_settled = reconcile_spare(group, health);
  create_members(group, health);
  defer_backfills(group, health);
  if (are_targets_verified) {
    commit_membership(group, health);
  }
  if (group.index == 0 && !health.has_primary()) {
    detach_if_missing(state_, *group.volume);
  }
  settle_inherited_snapshots(state_, *group.volume);
  commit_volume_operations(group);
  state_.set_history_current(group, find_current_histories(group, health));
  advance_copy(group, health);
  if (!health.has_primary()) {
    announce_lost_members(group);
  }

  // Only a primary notices a member that has missed entries, and brings it up to date.
  const bool is_busy = std::ranges::any_of(group.commits, &CommitProgress::is_in_flight);
  // A replacement whose disk went back to before its first state knows no voter, so it cannot
  // announce its restart to an idle primary.
  const bool has_empty_voter =
      health.membership_version == Membership::get_final_version(group.record.generation()) &&
      std::ranges::any_of(health.voters, [](const MemberHealth& voter) {
        return voter.report != nullptr && voter.report->membership_version == 0;
      });
  // A takeover needs no barrier, which could also depose its winner. The sweep revisits the group.
  const bool lacks_primary = !health.has_primary() && !is_in_takeover;
  if ((lacks_primary || has_empty_voter) && !is_busy &&
      context_.get_time() >= group.next_barrier_time &&
      health.count_voters(MemberCondition::kUnreported) == 0 && health.may_commit()) {
    start_commit(group, GroupEntry::kBarrier, group.commits[GroupEntry::kBarrier].requested + 1,
                 Barrier{});
  }
  if (is_repair_pending(health)) {
    answer_repair_reports(group, health);
  } else if (health.is_complete()) {
    if (awaits_move_target(context_, group.record) || awaits_rack_return(group)) {
      return;
    }
    delete_retired_members(group);
    // Status examines only unsettled groups.
    if (health.has_primary() && health.is_current() && group.impairment.member_id == 0 &&
        !has_unrepaired_versions(health) && group.dropped_members.empty() && is_spare_settled &&
        count_colocated_voters(state_, group.record) == 0) {
      state_.mark_group_settled(group);
    }
  } else {
    delete_evicted_members(group, health);
  }
}

MemberId GroupReconciler::track_impairment(GroupEntry& group, const GroupHealth& health) {
  // A copy on a slow node can fall behind and catch up in turn, and so never reach the timeout.
  if (std::ranges::count_if(health.voters, &MemberHealth::is_current) == kReplicaCount - 1) {
    for (int index = 0; index < group.record.voters_size(); ++index) {
      const NodeState& node = state_.get_node(group.record.voters(index).node_id());
      // No entry with data can reach a node whose link drops large packets.
      const Duration grace_period = node.slow_cause == SlowCause::kPacketSize
                                        ? 0ns
                                        : get_node_fault_timeout(context_.options);
      if (node.is_slow && health.voters[index].condition >= MemberCondition::kLagging &&
          health.voters[index].condition != MemberCondition::kFaulty &&
          (!health.voters[index].has_no_gaps() || health.voters[index].is_behind) &&
          context_.get_time() - node.slow_start_time >= grace_period) {
        count_rare_path<"manager.slow_member_expired">();
        return group.record.voters(index).id();
      }
    }
  }
  MemberId member_id = 0;
  // While a second voter is unusable, the first may be waiting for it through no fault of its own.
  if (std::ranges::count_if(health.voters, &MemberHealth::is_working) == kReplicaCount - 1) {
    const auto voter = std::ranges::min_element(health.voters, {}, &MemberHealth::condition);
    if (voter->condition >= MemberCondition::kUncreated) {
      member_id = group.record.voters(static_cast<int>(voter - health.voters.begin())).id();
    }
  }
  const MemberId expired_id =
      time_impairment(group, member_id != 0 ? member_id : find_stalled_fill(group, health));
  return expired_id != 0 && may_need_impaired_voter(group) ? 0 : expired_id;
}

// A link fault rests on a few observers, which can all be across a partition. The voter may then
// have a quorum with one other, whereas a successor on the third one's side would end that.
bool GroupReconciler::may_need_impaired_voter(const GroupEntry& group) {
  const auto& voters = group.record.voters();
  const auto voter =
      std::ranges::find(voters, group.impairment.member_id, &proto::MemberRecord::id);
  const NodeFault fault = state_.get_node(voter->node_id()).fault;
  const Instant start_time =
      std::max(group.impairment.start_time, context_.get_time() - links_.get_timeout());
  const auto is_other_voter = [&](int index) { return &voters[index] != &*voter; };
  return (fault == NodeFault::kUnreachable || fault == NodeFault::kCannotConnect) &&
         links_.find_unconfirmed_link(group, start_time, is_other_voter,
                                      /*includes_gateways=*/false);
}

// The replacement of the third voter could not commit then. Its joint configuration would
// also keep that voter from forming a quorum when it returns. Only a suspect link costs a probe.
bool GroupReconciler::are_survivors_separated(const GroupEntry& group, MemberId expired_id) {
  absl::InlinedVector<const NodeState*, kReplicaCount> nodes;
  for (const proto::MemberRecord& voter : group.record.voters()) {
    if (const NodeState& node = state_.get_node(voter.node_id());
        node.is_up() && !node.is_late && voter.id() != expired_id) {
      nodes.push_back(&node);
    }
  }
  const auto is_suspect = [&](size_t index) {
    return nodes[index]->has_network_fault() || is_link_broken(*nodes[index], *nodes[1 - index]);
  };
  const auto confirm_link = [&](size_t index) {
    return links_.confirm_link(group, nodes[index]->record.id(), nodes[1 - index]->record.id(),
                               context_.get_time() - links_.get_timeout());
  };
  return nodes.size() == 2 && (is_suspect(0) || is_suspect(1)) && !confirm_link(0) &&
         !confirm_link(1);
}

// The node's whole traffic counts, because a fill can wait in its queue for minutes.
MemberId GroupReconciler::find_stalled_fill(const GroupEntry& group,
                                            const GroupHealth& health) const {
  if (group.record.retired_size() >= kMaxRetiredCountForStalledFill ||
      !std::ranges::all_of(health.voters, &MemberHealth::is_working) ||
      std::ranges::none_of(health.voters, &MemberHealth::has_no_gaps)) {
    return 0;
  }
  const bool is_origin_readable = is_origin_copied_and_current(state_, group, health);
  for (int index = 0; index < group.record.voters_size(); ++index) {
    const proto::MemberRecord& voter = group.record.voters(index);
    if (health.voters[index].report->is_base_copy_failing && is_origin_readable) {
      return voter.id();
    }
    if (!health.voters[index].has_no_gaps() &&
        state_.get_node(voter.node_id()).rebuild_bytes_per_second == 0 &&
        get_fill_deferral(group, health, index) <= Duration::zero()) {
      return voter.id();
    }
  }
  return 0;
}

MemberId GroupReconciler::time_impairment(GroupEntry& group, MemberId member_id) {
  if (member_id != group.impairment.member_id) {
    group.impairment = {member_id, context_.get_time()};
  }
  const Duration duration = context_.get_time() - group.impairment.start_time;
  const auto voter = std::ranges::find(group.record.voters(), member_id, &proto::MemberRecord::id);
  const bool is_faulty =
      voter != group.record.voters().end() && state_.get_node(voter->node_id()).is_faulty();
  const Duration timeout =
      is_faulty ? get_node_fault_timeout(context_.options) : context_.options.member_timeout;
  return duration >= timeout ? member_id : 0;
}

bool GroupReconciler::verify_move_targets(GroupEntry& group, GroupHealth& health) {
  const proto::GroupRecord& record = group.record;
  const Instant now = context_.get_time();
  const Instant wait_start_time =
      std::min(now, std::exchange(group.move_wait_start_time, Instant::max()));
  // The first generation that neither this leader has requested nor the group has begun.
  const uint64_t next_generation = 1 + std::max(group.commits[GroupEntry::kMembership].requested,
                                                (health.membership_version + 1) / 2);
  for (int index = 0; index < record.voters_size(); ++index) {
    const proto::MemberRecord* original = find_move_original(record, index);
    if (original == nullptr || health.voters[index].is_voting()) {
      continue;
    }
    NodeState& target = state_.get_node(record.voters(index).node_id());
    const bool can_cancel = planner_.can_reinstate(group, index, *original);
    if (!can_cancel || !target.is_faulty()) {
      const MemberHealth source = assess_member(state_, group, *original);
      // A node that the manager does not hear may still answer its peers.
      const bool may_vote = source.is_voting() || source.condition == MemberCondition::kDown ||
                            source.condition == MemberCondition::kUnreported;
      if (get_voter_generation(record) < next_generation || !may_vote ||
          check_voter_links(group, health, index, wait_start_time)) {
        continue;
      }
      if (target.is_faulty() ||
          now - wait_start_time < kMoveVerificationTimeout + get_backlog_delay()) {
        group.move_wait_start_time = wait_start_time;
        return false;
      }
      if (!can_cancel) {
        continue;  // The original shares a host with another voter, or is absent.
      }
    }
    count_rare_path<"manager.move_cancelled">();
    spdlog::warn(
        "the move of a copy to node '{}' is cancelled, because that node does not store it or is "
        "not connected to the other copies (group_id={})",
        target.record.name(), record.id());
    target.probation_end_time =
        std::max(target.probation_end_time, now + context_.options.member_timeout);
    change_voters(group, MembershipPlanner::plan_move_cancellation(record, index));
    health = assess_group(state_, group);
    return false;
  }
  return true;
}

bool GroupReconciler::check_voter_links(const GroupEntry& group, const GroupHealth& health,
                                        int voter_index, Instant start_time) {
  const NodeId node_id = group.record.voters(voter_index).node_id();
  bool is_connected = health.has_primary() && health.voters[voter_index].is_working() &&
                      std::ranges::count_if(health.voters, &MemberHealth::is_working) > 1;
  for (int index = 0; index < group.record.voters_size(); ++index) {
    const NodeId peer_id = group.record.voters(index).node_id();
    if (index != voter_index && health.voters[index].is_working()) {
      is_connected &= links_.confirm_link(group, node_id, peer_id, start_time);
      // Any working voter may succeed a faulty primary.
      const bool may_lead =
          index == health.primary_index ||
          (health.has_primary() && !health.voters[health.primary_index].is_working());
      is_connected &= !may_lead || links_.confirm_link(group, peer_id, node_id, start_time);
    }
  }
  return is_connected;
}

void GroupReconciler::change_voters(GroupEntry& group, proto::GroupRecord record) {
  STEADYDISK_CHECK(
      count_colocated_voters(state_, record) <= count_colocated_voters(state_, group.record),
      "group_id={} generation={} puts two voters on one host", record.id(), record.generation());
  ++action_count_;
  planner_.separate_spare(record);
  state_.update_group(group, std::move(record));
  update_candidates(group);
}

void GroupReconciler::change_spare(GroupEntry& group, NodeId node_id) {
  ++action_count_;
  state_.update_group(group, planner_.plan_spare_change(group.record, node_id));
}

// SpareBalancer adds spares, and replaces those whose node is the problem.
bool GroupReconciler::reconcile_spare(GroupEntry& group, const GroupHealth& health) {
  const proto::GroupRecord& record = group.record;
  const MemberCondition condition =
      record.has_spare() ? assess_spare(state_, group) : MemberCondition::kComplete;
  const bool is_colocated =
      record.has_spare() &&
      shares_failure_domain(state_.get_nodes(), record, state_.get_node(record.spare().node_id()));
  if ((condition == MemberCondition::kLost || is_colocated) && health.may_commit()) {
    count_rare_path<"manager.lost_spare_replaced">();
    change_spare(group, planner_.find_spare_node(record));
    return false;
  }
  if (is_spare_overdue(group, health)) {
    count_rare_path<"manager.overdue_spare_dropped">();
    change_spare(group, 0);
  }
  if (!health.has_applied_generation(record.generation())) {
    return false;
  }
  // The commit of the final membership has committed every entry that a retired spare holds.
  if (!record.retired_spares().empty() && !is_repair_pending(health)) {
    std::ranges::transform(record.retired_spares(), std::back_inserter(group.dropped_members),
                           make_member);
    proto::GroupRecord next_record = record;
    next_record.clear_retired_spares();
    state_.update_group(group, std::move(next_record));
    ++action_count_;
  }
  return condition == MemberCondition::kComplete;
}

bool GroupReconciler::is_spare_overdue(GroupEntry& group, const GroupHealth& health) {
  const proto::GroupRecord& record = group.record;
  if (!is_spare_awaited(group) || health.has_applied_generation(record.generation()) ||
      !health.may_commit()) {
    group.spare_wait_start_time = Instant::max();
    return false;
  }
  group.spare_wait_start_time = std::min(group.spare_wait_start_time, context_.get_time());
  const bool are_voters_waiting = !health.has_applied_generation(get_voter_generation(record));
  const NodeState& node = state_.get_node(record.spare().node_id());
  return node.is_out_of_service() || (are_voters_waiting && node.is_late) ||
         context_.get_time() - group.spare_wait_start_time >=
             (are_voters_waiting ? context_.options.node_timeout : context_.options.member_timeout);
}

void GroupReconciler::create_members(GroupEntry& group, const GroupHealth& health) {
  for (int index = 0; index < group.record.voters_size(); ++index) {
    if (health.voters[index].condition == MemberCondition::kUncreated) {
      nodes_.create_replica(group, group.record.voters(index));
    }
  }
  if (group.record.has_spare() && assess_spare(state_, group) == MemberCondition::kUncreated) {
    nodes_.create_replica(group, group.record.spare());
  }
}

Duration GroupReconciler::get_backlog_delay() const {
  return kBacklogDelayPerSweep *
         (std::ssize(state_.get_unsettled_group_ids()) / kMaxGroupsPerSweep);
}

// A replacement copies no old data while the member that it replaces is likely to return, and two
// other voters are complete. A revert needs a complete primary, which may be the replacement.
Duration GroupReconciler::get_fill_deferral(const GroupEntry& group, const GroupHealth& health,
                                            int voter_index) const {
  const proto::GroupRecord& record = group.record;
  if (record.retired().empty() || group.volume->record.has_revert() ||
      health.voters[voter_index].has_no_gaps() ||
      std::ranges::count_if(health.voters, &MemberHealth::has_all_data) != kReplicaCount - 1) {
    return {};
  }
  Duration duration{};
  for (const proto::MemberRecord* replaced : list_predecessors(record, voter_index)) {
    const NodeState& node = state_.get_node(replaced->node_id());
    if (assess_member(state_, group, *replaced).condition != MemberCondition::kLost &&
        node.liveness != NodeState::Liveness::kFailed &&
        (!node.is_up() || node.is_late || node.is_awaited_with_rack)) {
      duration = std::max(duration, node.is_in_maintenance() || node.is_awaited_with_rack ||
                                            detector_.is_mass_failure()
                                        ? kFillDeferralLease + get_backlog_delay()
                                        : detector_.get_down_time(node) - context_.get_time());
    }
  }
  return duration;
}

// CopyBalancer moves only complete groups, which this one is not until the deferral ends.
std::optional<proto::GroupRecord> GroupReconciler::plan_substitute_separation(
    const GroupEntry& group, const GroupHealth& health) {
  const proto::GroupRecord& record = group.record;
  if (record.retired().empty() || record.retired_size() >= kMaxRetiredCountForStalledFill ||
      detector_.get_working_rack_count() < kReplicaCount || detector_.is_mass_failure() ||
      !health.has_applied_generation(record.generation()) || is_repair_pending(health) ||
      !std::ranges::all_of(health.voters, &MemberHealth::is_working)) {
    return std::nullopt;
  }
  for (int index = 0; index < record.voters_size(); ++index) {
    if (!group.is_rack_shared[index] || index == health.primary_index ||
        get_fill_deferral(group, health, index) <= Duration::zero()) {
      continue;
    }
    const PlacementRequest request = planner_.make_placement_request(record, health, index);
    const NodeId node_id = planner_.get_placement().choose_node(request);
    if (node_id == 0) {
      continue;
    }
    const NodeState& node = state_.get_node(node_id);
    if (!planner_.get_placement().shares_rack(node, request) && !node.is_leaving() &&
        !node.is_late &&
        context_.get_time() - node.last_absence_time >= context_.options.rebalance_delay) {
      return planner_.plan_substitute_move(record, index, node_id);
    }
  }
  return std::nullopt;
}

void GroupReconciler::defer_backfills(const GroupEntry& group, const GroupHealth& health) {
  for (int index = 0; index < group.record.voters_size(); ++index) {
    if (const Duration duration = get_fill_deferral(group, health, index);
        duration > Duration::zero()) {
      nodes_.defer_fill(make_member(group.record.voters(index)), duration);
      if (duration > kBacklogDelayPerSweep) {
        long_lease_end_time_ = std::max(long_lease_end_time_, context_.get_time() + duration);
      }
    } else if (context_.get_time() < long_lease_end_time_ && health.voters[index].is_working() &&
               !health.voters[index].has_no_gaps()) {
      nodes_.defer_fill(make_member(group.record.voters(index)), 0ns);  // Ends a long lease.
    }
  }
}

// A new voter must exist first: the joint configuration would otherwise need both survivors.
void GroupReconciler::commit_membership(GroupEntry& group, const GroupHealth& health) {
  const proto::GroupRecord& record = group.record;
  const uint64_t committed_generation = std::max<uint64_t>(1, health.membership_version / 2);
  // Also for a voter whose node is down: it may have gone down before it created the member. A node
  // that has never reported to this leader created each voter of the committed generation. A
  // generation appends at most one voter, so those are the first.
  const auto is_created = [&](int index) {
    const proto::MemberRecord& voter = record.voters(index);
    const NodeState& node = state_.get_node(voter.node_id());
    return voter.is_vacant() || node.replicas.contains(voter.id()) ||
           (node.presence.session_id == 0 && !node.record.is_replaced() &&
            index + get_voter_generation(record) < kReplicaCount + committed_generation);
  };
  if (record.generation() > committed_generation &&
      record.generation() > group.commits[GroupEntry::kMembership].requested &&
      std::ranges::all_of(std::views::iota(0, record.voters_size()), is_created) &&
      !is_spare_awaited(group) && health.may_commit()) {
    start_commit(group, GroupEntry::kMembership, record.generation(),
                 Membership{.generation = record.generation(),
                            .voters = make_members(record.voters()),
                            .retired = make_members(record.retired()),
                            .spare = make_member(record.spare())});
  }
}

void GroupReconciler::commit_volume_operations(GroupEntry& group) {
  const VolumeState& volume = *group.volume;
  const auto is_due = [&](GroupEntry::CommitKind kind, uint64_t number) {
    return !group.commits[kind].is_in_flight() && group.commits[kind].committed < number;
  };
  // The update would delete the snapshots that have no record yet.
  const bool may_update_snapshots = !volume.record.has_incomplete_merge();
  if (volume.record.is_fence_pending() && is_due(GroupEntry::kFence, volume.record.grant())) {
    start_commit(group, GroupEntry::kFence, volume.record.grant(),
                 make_manager_fence(state_, group));
  } else if (volume.record.is_fence_pending() &&
             !group.commits[GroupEntry::kFence].is_in_flight()) {
    finish_volume_operations(*group.volume);  // It may have waited for reports.
  }
  if (volume.record.is_snapshot_update_pending() && may_update_snapshots &&
      is_due(GroupEntry::kSnapshots, volume.snapshot_revision)) {
    start_commit(group, GroupEntry::kSnapshots, volume.snapshot_revision,
                 make_snapshot_update(state_, group));
  }
}

void GroupReconciler::advance_copy(GroupEntry& group, const GroupHealth& health) {
  VolumeState& volume = *group.volume;
  if (const GroupEntry* origin = find_origin_group(state_, group)) {
    for (int index = 0; index < group.record.voters_size(); ++index) {
      if (const auto* report = health.voters[index].report; report && report->needs_origin) {
        nodes_.announce_origin(make_member(group.record.voters(index)), origin->record,
                               get_referenced_snapshot(state_, volume.record.origin()).epoch());
      }
    }
    if (group.commits[GroupEntry::kBaseCopyEnd].requested == 0 && is_base_copied(health) &&
        health.has_applied_generation(group.record.generation())) {
      const uint64_t generation = group.record.generation();
      start_commit(group, GroupEntry::kBaseCopyEnd, generation, BaseCopyEnd{generation});
    }
  }
  if (volume.record.has_revert()) {
    revert_monitor_.track_revert(group, health);
  }
  if (volume.record.has_revert() && get_revert_cursor(volume, health) == kBlocksPerGroup) {
    group.commits[GroupEntry::kRevert].committed = volume.record.grant();
    finish_volume_operations(volume);
  }
}

// A member with a torn log tail blocks elections until it has heard from every voter that exists.
void GroupReconciler::announce_lost_members(const GroupEntry& group) {
  std::vector<Member> survivors;
  std::vector<MemberId> lost_ids = list_lost_spare_ids(state_, group);
  for (const auto* members : {&group.record.voters(), &group.record.retired()}) {
    for (const proto::MemberRecord& member : *members) {
      if (assess_member(state_, group, member).condition == MemberCondition::kLost) {
        lost_ids.push_back(member.id());
      } else {
        survivors.push_back(make_member(member));
      }
    }
  }
  for (const MemberId lost_id : lost_ids) {
    for (const Member survivor : survivors) {
      nodes_.announce_loss(survivor, lost_id);
    }
  }
}

// A group's log still lists its retired members after they have been deleted.
void GroupReconciler::answer_repair_reports(const GroupEntry& group, const GroupHealth& health) {
  std::vector<MemberId> existing_ids;
  const std::vector<MemberId> lost_spare_ids = list_lost_spare_ids(state_, group);
  visit_spares(group.record, [&](const proto::MemberRecord& spare) {
    if (std::ranges::count(lost_spare_ids, spare.id()) == 0) {
      existing_ids.push_back(spare.id());
    }
  });
  for (const auto* members : {&group.record.voters(), &group.record.retired()}) {
    for (const proto::MemberRecord& member : *members) {
      if (assess_member(state_, group, member).condition != MemberCondition::kLost) {
        existing_ids.push_back(member.id());
      }
    }
  }
  for (int index = 0; index < group.record.voters_size(); ++index) {
    if (const MemberReport* report = health.voters[index].report; report && report->repair) {
      for (const MemberId member_id : report->repair->awaited_member_ids()) {
        if (std::ranges::count(existing_ids, member_id) == 0) {
          nodes_.announce_loss(make_member(group.record.voters(index)), member_id);
        }
      }
    }
  }
}

// A vacancy ends when its member reports. A move whose source has failed continues as a rebuild.
void GroupReconciler::update_failure_marks(GroupEntry& group) {
  for (int index = 0; index < group.record.voters_size(); ++index) {
    const proto::MemberRecord& voter = group.record.voters(index);
    const proto::MemberRecord* source = find_move_original(group.record, index);
    const bool is_filled =
        voter.is_vacant() && assess_member(state_, group, voter).report != nullptr;
    if (is_filled || (source != nullptr && source->node_id() != voter.failed_node_id() &&
                      state_.get_node(source->node_id()).is_out_of_service())) {
      proto::GroupRecord record = group.record;
      if (is_filled) {
        record.mutable_voters(index)->clear_is_vacant();
      } else {
        *record.mutable_voters(index) = planner_.mark_successor(*source, voter);
      }
      state_.update_group(group, std::move(record));
    }
  }
}

// A deletion can be delayed, so no eviction may make its member a voter again.
void GroupReconciler::forget_failed_member(GroupEntry& group, MemberId member_id) {
  proto::GroupRecord record = group.record;
  bool is_changed = false;
  for (auto* members : {record.mutable_voters(), record.mutable_retired()}) {
    for (proto::MemberRecord& member : *members) {
      if (member.failed_member_id() == member_id) {
        member.clear_failed_member_id();
        is_changed = true;
      }
    }
  }
  if (is_changed) {
    state_.update_group(group, std::move(record));
    ++action_count_;
  }
}

// A group with a retired member cannot move, so the wait yields to a drain, and to another rack.
bool GroupReconciler::awaits_rack_return(const GroupEntry& group) const {
  const proto::GroupRecord& record = group.record;
  if (record.retired().empty() || std::ranges::any_of(record.voters(), [&](const auto& voter) {
        return state_.get_node(voter.node_id()).record.is_draining();
      })) {
    return false;
  }
  for (int index = 0; index < record.voters_size(); ++index) {
    for (const proto::MemberRecord* member : list_predecessors(record, index)) {
      const NodeState& node = state_.get_node(member->node_id());
      const bool is_awaited =
          node.is_working()
              ? context_.get_time() - node.last_absence_time < context_.options.member_timeout
              : !node.is_out_of_service() || node.is_rack_returning ||
                    (node.is_rack_silent && detector_.get_working_rack_count() < kReplicaCount);
      if (is_awaited && restores_rack(state_, group, index, *member) &&
          assess_member(state_, group, *member).condition != MemberCondition::kLost) {
        return true;
      }
    }
  }
  return false;
}

std::optional<Member> GroupReconciler::evict_retired_substitute(GroupEntry& group,
                                                                const NodeState& node) {
  const proto::GroupRecord& record = group.record;
  if (record.retired_size() != 1 || record.retired(0).node_id() != node.record.id()) {
    return std::nullopt;
  }
  const Member substitute = make_member(record.retired(0));
  const GroupHealth health = assess_group(state_, group);
  bool has_original = false;
  for (int index = 0; index < record.voters_size(); ++index) {
    if (record.voters(index).id() == record.retired(0).failed_member_id()) {
      has_original = true;
    } else if (health.voters[index].condition != MemberCondition::kComplete ||
               state_.get_node(record.voters(index).node_id()).is_late) {
      return std::nullopt;
    }
  }
  if (!has_original || is_repair_pending(health)) {
    return std::nullopt;
  }
  delete_retired_members(group);
  return substitute;
}

// Two complete voters that have applied the final membership hold every earlier entry, and no later
// entry commits without both. The failed node's own copy is kept, so that it can catch up.
void GroupReconciler::delete_evicted_members(GroupEntry& group, const GroupHealth& health) {
  const auto vacancy = std::ranges::find_if(group.record.voters(), &proto::MemberRecord::is_vacant);
  if (vacancy != group.record.voters().end() &&
      health.count_voters(MemberCondition::kComplete) == kReplicaCount - 1) {
    delete_retired_members(group, vacancy->node_id());
  }
}

void GroupReconciler::delete_retired_members(GroupEntry& group, NodeId kept_node_id) {
  const auto is_kept = [&](const proto::MemberRecord& member) {
    return member.node_id() == kept_node_id && !member.is_vacant();
  };
  if (!std::ranges::all_of(group.record.retired(), is_kept)) {
    proto::GroupRecord record = group.record;
    record.clear_retired();
    for (const proto::MemberRecord& member : group.record.retired()) {
      if (is_kept(member)) {
        *record.add_retired() = member;
      } else {
        group.dropped_members.push_back(make_member(member));
      }
    }
    state_.update_group(group, std::move(record));
    ++action_count_;
  }
  for (const Member member : std::exchange(group.dropped_members, {})) {
    // A node that is down keeps the member, and reports it again when it returns.
    NodeState& node = state_.get_node(member.node_id);
    if (node.liveness == NodeState::Liveness::kDown && node.has_full_report) {
      nodes_.disconnect_node(node);
    }
    if (node.is_faulty()) {
      node.has_undeleted_members = true;  // An eviction can make the member a voter again.
    } else if (node.is_up() && node.is_late) {
      group.dropped_members.push_back(member);
    } else if (node.has_full_report && !group.has_member(member)) {
      forget_failed_member(group, member.id);
      nodes_.delete_replica(member);
    }
  }
}

}  // namespace steadydisk
