#include "manager/state/group_stall.h"

#include "control/volume_availability.h"
#include "manager/state/group_links.h"
#include "manager/state/names.h"

namespace steadydisk {
namespace {

bool is_reachable(const ClusterState& state, const MemberReport& report) {
  return state.get_node(report.member.node_id).is_up();
}

// Retired members count, because they vote until the change of membership has committed.
const MemberReport* find_primary(const ClusterState& state, const GroupEntry& group) {
  const MemberReport* newest = nullptr;
  for (const MemberReport& report : group.reports) {
    if (is_reachable(state, report) &&
        (newest == nullptr ||
         std::pair(report.term, report.is_primary) > std::pair(newest->term, newest->is_primary))) {
      newest = &report;
    }
  }
  return newest != nullptr && newest->is_primary ? newest : nullptr;
}

bool may_commit(const ClusterState& state, const GroupEntry& group) {
  const MemberReport* primary = find_primary(state, group);
  const auto is_acknowledging = [&](const MemberReport& backup) {
    return &backup != primary && is_reachable(state, backup) && backup.is_verified &&
           backup.membership_version != 0 &&
           std::ranges::count(primary->lagging_member_ids, backup.member.id) == 0;
  };
  // In a joint membership, an incoming and an outgoing voter together replace a voter of both.
  const auto completes_quorum = [&](const MemberReport& backup) {
    return is_acknowledging(backup) && (is_committed_voter(group, backup) ||
                                        std::ranges::count_if(group.reports, is_acknowledging) > 1);
  };
  const auto is_unreported = [&](const proto::MemberRecord& voter) {
    return state.get_node(voter.node_id()).liveness == NodeState::Liveness::kUnknown;
  };
  return (primary != nullptr && std::ranges::any_of(group.reports, completes_quorum)) ||
         std::ranges::any_of(group.record.voters(), is_unreported);
}

// An idle group elects no primary by itself, and the manager's command can wait in its own backlog.
// So only an unanswered command shows that voters which look usable are not.
bool awaits_command(const ClusterState& state, const GroupEntry& group, Instant now) {
  return assess_group(state, group).may_commit() &&
         std::ranges::none_of(group.commits, [&](const CommitProgress& progress) {
           return progress.command &&
                  progress.command->get_start_time() <= now - kUnavailabilityDelay;
         });
}

// The catalog's voters are the plan, which the group cannot adopt without its former quorum.
std::string describe_outgoing_voters(const ClusterState& state, const GroupEntry& group) {
  std::vector<std::string> names;
  const auto add_if_unusable = [&](const proto::MemberRecord& voter) {
    const MemberHealth member = assess_member(state, group, voter);
    if (!member.is_working() && member.condition != MemberCondition::kLost &&
        member.condition != MemberCondition::kUncreated) {
      names.push_back(state.get_node(voter.node_id()).record.name());
    }
  };
  for (const proto::MemberRecord* voter : list_outgoing_voters(group)) {
    add_if_unusable(*voter);
  }
  if (names.empty()) {
    return "";
  }
  std::ranges::for_each(group.record.voters(), add_if_unusable);
  std::ranges::sort(names);
  return fmt::format("; its change of voters has not committed, and waits for one of {}",
                     format_name_list(names));
}

}  // namespace

void track_group_stall(const ClusterState& state, GroupEntry& group, Instant now) {
  if (may_commit(state, group)) {
    group.stall_start_time = Instant::max();
  } else {
    group.stall_start_time = std::min(group.stall_start_time, now);
  }
  group.incomplete_start_time = has_reachable_complete_copy(state, group)
                                    ? Instant::max()
                                    : std::min(group.incomplete_start_time, now);
}

bool is_changing_primary(const ClusterState& state, const GroupEntry& group, Instant now) {
  constexpr Duration kMaxTakeoverDuration = 500ms;
  const Instant earliest_time = now - kMaxTakeoverDuration;
  // After a cold start, a group waits for the reconciler before its stall has a start time.
  return group.stall_start_time > earliest_time && group.stall_start_time <= now &&
         std::ranges::all_of(group.record.voters(), [&](const proto::MemberRecord& voter) {
           return state.get_node(voter.node_id()).last_absence_time < earliest_time;
         });
}

bool lacks_complete_copy(const ClusterState& state, const GroupEntry& group, Instant now) {
  return group.incomplete_start_time <= now - kUnavailabilityDelay &&
         !has_reachable_complete_copy(state, group);
}

std::optional<std::string> describe_group_stall(const ClusterState& state, const GroupEntry& group,
                                                Instant now) {
  if (group.stall_start_time > now - kUnavailabilityDelay || may_commit(state, group)) {
    return std::nullopt;
  }
  if (const MemberReport* primary = find_primary(state, group)) {
    return fmt::format("no copy of group {} acknowledges its primary on {}{}", group.record.id(),
                       state.get_node(primary->member.node_id).record.name(),
                       describe_outgoing_voters(state, group));
  }
  if (awaits_command(state, group, now)) {
    return std::nullopt;
  }
  std::vector<std::string> names;
  for (const proto::MemberRecord& voter : group.record.voters()) {
    const NodeState& node = state.get_node(voter.node_id());
    names.push_back(node.record.name() + (node.is_up() ? "" : " (down)"));
  }
  return fmt::format("the copies of group {} on {} have elected no primary{}", group.record.id(),
                     format_name_list(names), describe_outgoing_voters(state, group));
}

}  // namespace steadydisk
