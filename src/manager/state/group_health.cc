#include "manager/state/group_health.h"

#include <algorithm>
#include <ranges>

#include "manager/state/names.h"

namespace steadydisk {
namespace {

// A member applies only committed entries, so the last report of an absent member counts too.
uint64_t get_committed_version(const GroupEntry& group) {
  const auto* newest =
      std::ranges::max_element(group.reports, {}, &MemberReport::membership_version);
  return newest == group.reports.end() ? 0 : newest->membership_version;
}

}  // namespace

int GroupHealth::count_voters(MemberCondition condition) const {
  return static_cast<int>(std::ranges::count(voters, condition, &MemberHealth::condition));
}

bool GroupHealth::may_have_quorum() const {
  return std::ranges::count_if(voters, [](const MemberHealth& voter) {
           return voter.is_gone() || voter.condition == MemberCondition::kUnverified;
         }) < 2;
}

uint64_t GroupHealth::get_missing_bytes(int voter_index) const {
  const MemberHealth& voter = voters[voter_index];
  if (voter.condition == MemberCondition::kUncreated) {
    return used_bytes;
  }
  return voter.report == nullptr || voter.report->is_complete
             ? 0
             : used_bytes - voter.report->used_bytes;
}

bool has_applied_voters(const proto::GroupRecord& group, const MemberReport& report) {
  return report.membership_version >= Membership::get_final_version(get_voter_generation(group)) &&
         report.membership_version <= Membership::get_final_version(group.generation());
}

bool is_committed_voter(const GroupEntry& group, const MemberReport& report) {
  const bool is_listed =
      std::ranges::count(group.record.voters(), report.member.id, &proto::MemberRecord::id) > 0;
  if (has_applied_voters(group.record, report)) {
    return is_listed;
  }
  if (!report.is_committed_voter) {
    return false;
  }
  const uint64_t version = get_committed_version(group);
  const uint64_t generation = (report.membership_version + 1) / 2;
  // The voters of a final membership are the outgoing voters of the next, joint one.
  if (!is_listed) {
    return generation >= version / 2;
  }
  const uint64_t voter_generation = get_voter_generation(group.record);
  return version / 2 >= voter_generation || generation == (version + 1) / 2 ||
         (generation == version / 2 && (version + 1) / 2 == voter_generation);
}

std::vector<const proto::MemberRecord*> list_outgoing_voters(const GroupEntry& group) {
  std::vector<const proto::MemberRecord*> members;
  if (get_committed_version(group) / 2 >= get_voter_generation(group.record)) {
    return members;
  }
  // Each voter that has yet to join replaces one of the members that were retired last.
  const auto incoming_count =
      std::ranges::count_if(group.record.voters(), [&](const proto::MemberRecord& voter) {
        const MemberReport* report = group.find_report(voter);
        return report == nullptr || !is_committed_voter(group, *report);
      });
  for (const proto::MemberRecord& retired : std::views::reverse(group.record.retired())) {
    const MemberReport* report = group.find_report(retired);
    if (std::ssize(members) < incoming_count &&
        (report == nullptr || report->is_committed_voter || report->membership_version % 2 == 1)) {
      members.push_back(&retired);
    }
  }
  return members;
}

MemberHealth assess_member(const ClusterState& state, const GroupEntry& group,
                           const proto::MemberRecord& member) {
  const NodeState& node = state.get_node(member.node_id());
  if (node.record.is_replaced()) {
    return {MemberCondition::kLost};
  }
  if (!node.is_up()) {
    return {node.is_down() ? MemberCondition::kDown : MemberCondition::kUnreported};
  }
  // The node reports a vacant voter only after its fault.
  if (member.is_vacant() && node.is_faulty()) {
    return {MemberCondition::kDown};
  }
  const MemberReport* report = group.find_report(member);
  if (report == nullptr) {
    return {member.start_count() == node.record.start_count() ? MemberCondition::kUncreated
                                                              : MemberCondition::kLost};
  }
  if (!report->is_verified) {
    return {MemberCondition::kUnverified, report};
  }
  if (node.is_faulty()) {
    return {MemberCondition::kFaulty, report};
  }
  if (!is_committed_voter(group, *report)) {
    return {MemberCondition::kNonVoter, report};
  }
  const bool is_complete = report->is_complete && has_applied_voters(group.record, *report);
  return {is_complete ? MemberCondition::kComplete : MemberCondition::kIncomplete, report,
          report->is_recovering};
}

GroupHealth assess_group(const ClusterState& state, const GroupEntry& group) {
  GroupHealth health{.snapshot_count = group.snapshot_count};
  Term newest_term = 0;
  for (int index = 0; index < group.record.voters_size(); ++index) {
    health.voters[index] = assess_member(state, group, group.record.voters(index));
    if (const MemberReport* report = health.voters[index].report) {
      newest_term = std::max(newest_term, report->term);
      health.membership_version = std::max(health.membership_version, report->membership_version);
    }
  }
  for (int index = 0; index < group.record.voters_size(); ++index) {
    const MemberReport* report = health.voters[index].report;
    if (report != nullptr && report->is_primary && report->term == newest_term) {
      health.primary_index = index;
    }
  }
  // A primary with a network fault reports it as the lag of both backups.
  const bool has_lag_report =
      health.has_primary() &&
      !state.get_node(group.record.voters(health.primary_index).node_id()).has_network_fault();
  for (int index = 0; has_lag_report && index < group.record.voters_size(); ++index) {
    const MemberReport& primary = *health.voters[health.primary_index].report;
    const MemberId id = group.record.voters(index).id();
    health.voters[index].is_behind |= std::ranges::count(primary.delayed_member_ids, id) > 0;
    if (health.voters[index].may_acknowledge() &&
        std::ranges::count(primary.lagging_member_ids, id) > 0) {
      health.voters[index].condition = MemberCondition::kLagging;
    }
  }
  for (const MemberReport& report : group.reports) {
    if (report.used_bytes > health.used_bytes) {
      health.used_bytes = report.used_bytes;
      health.retained_bytes = report.retained_bytes;
    }
  }
  return health;
}

MemberCondition assess_spare(const ClusterState& state, const GroupEntry& group) {
  const proto::MemberRecord& spare = group.record.spare();
  if (group.spare_report == SpareReport::kNone || !state.get_node(spare.node_id()).is_up()) {
    return assess_member(state, group, spare).condition;
  }
  if (group.spare_report == SpareReport::kIncomplete) {
    return MemberCondition::kLost;
  }
  if (group.spare_report == SpareReport::kUnverified) {
    return MemberCondition::kUnverified;
  }
  return state.get_node(spare.node_id()).is_faulty() ? MemberCondition::kFaulty
                                                     : MemberCondition::kComplete;
}

bool is_spare_ready(const ClusterState& state, const GroupEntry& group, const GroupHealth& health) {
  return group.record.has_spare() && assess_spare(state, group) == MemberCondition::kComplete &&
         health.has_applied_generation(group.record.generation());
}

bool has_unusable_spare(const ClusterState& state, const GroupEntry& group) {
  const MemberCondition condition =
      group.record.has_spare() ? assess_spare(state, group) : MemberCondition::kUncreated;
  return (condition != MemberCondition::kUncreated && condition != MemberCondition::kComplete) ||
         std::ranges::any_of(group.record.retired_spares(), [&](const proto::MemberRecord& spare) {
           return !state.get_node(spare.node_id()).is_working();
         });
}

std::vector<MemberId> list_lost_spare_ids(const ClusterState& state, const GroupEntry& group) {
  std::vector<MemberId> ids;
  visit_spares(group.record, [&](const proto::MemberRecord& spare) {
    const NodeState& node = state.get_node(spare.node_id());
    if (node.record.is_replaced() || (node.is_up() && !node.replicas.contains(spare.id()) &&
                                      spare.start_count() != node.record.start_count())) {
      ids.push_back(spare.id());
    }
  });
  return ids;
}

bool shares_host_with_voter(const ClusterState& state, const proto::GroupRecord& group,
                            int ignored_index, const NodeState& node) {
  for (int index = 0; index < group.voters_size(); ++index) {
    if (index != ignored_index &&
        state.get_node(group.voters(index).node_id()).record.host() == node.record.host()) {
      return true;
    }
  }
  return false;
}

int count_colocated_voters(const ClusterState& state, const proto::GroupRecord& group) {
  int count = 0;
  for (int index = 0; index < group.voters_size(); ++index) {
    const NodeState& node = state.get_node(group.voters(index).node_id());
    count += shares_host_with_voter(state, group, index, node) ? 1 : 0;
  }
  return count;
}

std::vector<const proto::MemberRecord*> list_predecessors(const proto::GroupRecord& group,
                                                          int voter_index) {
  std::vector<const proto::MemberRecord*> predecessors;
  for (MemberId id = group.voters(voter_index).replaced_member_id();;) {
    const auto member = std::ranges::find(group.retired(), id, &proto::MemberRecord::id);
    if (member == group.retired().end() || std::ranges::count(predecessors, &*member) > 0) {
      return predecessors;
    }
    predecessors.insert(predecessors.begin(), &*member);
    id = member->replaced_member_id();
  }
}

const proto::MemberRecord* find_move_original(const proto::GroupRecord& group, int voter_index) {
  const auto original = std::ranges::find(
      group.retired(), group.voters(voter_index).moved_member_id(), &proto::MemberRecord::id);
  return original == group.retired().end() ? nullptr : &*original;
}

bool is_moving(const ClusterState& state, const GroupEntry& group, const GroupHealth& health) {
  if (group.record.retired_size() != 1) {
    return false;
  }
  const proto::MemberRecord& original = group.record.retired(0);
  const auto successor = std::ranges::find(group.record.voters(), original.id(),
                                           &proto::MemberRecord::moved_member_id);
  if (successor == group.record.voters().end()) {
    return false;
  }
  const auto target_index = static_cast<int>(successor - group.record.voters().begin());
  const MemberHealth& target = health.voters[target_index];
  // The original stores new writes only until the change of voters has committed.
  const bool is_original_current =
      target.condition >= MemberCondition::kUncreated &&
      !health.has_applied_generation(get_voter_generation(group.record));
  const bool is_target_served =
      target.has_all_data() || ((target.is_working() || is_original_current) &&
                                assess_member(state, group, original).has_no_gaps() &&
                                !shares_host_with_voter(state, group.record, target_index,
                                                        state.get_node(original.node_id())));
  return is_target_served && std::ranges::all_of(health.voters, [&](const MemberHealth& voter) {
           return &voter == &target || voter.has_all_data();
         });
}

const proto::MemberRecord* find_interrupted_move(const proto::GroupRecord& group) {
  for (const proto::MemberRecord& target : group.retired()) {
    const auto original =
        std::ranges::find(group.voters(), target.moved_member_id(), &proto::MemberRecord::id);
    if (original != group.voters().end() && original->replaced_member_id() == target.id()) {
      return &target;
    }
  }
  return nullptr;
}

std::string describe_missing_quorum(const ClusterState& state, const GroupEntry& group,
                                    const GroupHealth& health) {
  std::vector<std::string> names;
  std::vector<std::string> absent_names;
  const auto add_absent_node = [&](const proto::MemberRecord& member) {
    const NodeState& node = state.get_node(member.node_id());
    if (!node.is_working() && !node.record.is_replaced()) {
      absent_names.push_back(node.record.name());
    }
  };
  for (int index = 0; index < group.record.voters_size(); ++index) {
    if (!health.voters[index].is_working()) {
      names.push_back(state.get_node(group.record.voters(index).node_id()).record.name());
      add_absent_node(group.record.voters(index));
    }
  }
  for (const proto::MemberRecord* voter : list_outgoing_voters(group)) {
    if (!assess_member(state, group, *voter).is_working()) {
      names.push_back(state.get_node(voter->node_id()).record.name());
      add_absent_node(*voter);
    }
  }
  visit_spares(group.record, add_absent_node);
  // With every voter running, no start or restart of a node ends this.
  const bool are_voters_unverified = std::ranges::all_of(
      health.voters,
      [](const MemberHealth& voter) { return voter.condition >= MemberCondition::kUnverified; });
  std::string cause = fmt::format(
      "group {} has no quorum: its copies on {} {}", group.record.id(), format_name_list(names),
      are_voters_unverified ? "cannot vote, as after damaged journals or old disks"
                            : "are unavailable");
  if (health.count_voters(MemberCondition::kUnverified) == 0) {
    return cause;
  }
  if (absent_names.empty()) {
    return cause + "; if that lasts for minutes, run `volume salvage`";
  }
  return fmt::format(
      "{}; the restarted ones wait for one of {}, which may have later writes: start it, or run "
      "`volume salvage` if those disks are lost",
      cause, format_name_list(absent_names));
}

std::string describe_stalled_volume(const ClusterState& state, const VolumeState& volume) {
  for (const GroupEntry& group : volume.groups) {
    const GroupHealth health = assess_group(state, group);
    const auto is_working = [&](const proto::MemberRecord* voter) {
      return assess_member(state, group, *voter).is_working();
    };
    if (std::ranges::count_if(health.voters, &MemberHealth::is_voting) +
            std::ranges::count_if(list_outgoing_voters(group), is_working) <
        2) {
      return describe_missing_quorum(state, group, health);
    }
    if (!group.is_ready() && !group.record.abandoned_voters().empty()) {
      std::vector<std::string> names;
      for (const proto::MemberRecord& voter : group.record.abandoned_voters()) {
        names.push_back(state.get_node(voter.node_id()).record.name());
      }
      return fmt::format(
          "two of the nodes {} must first delete an abandoned group; start them, or use `node "
          "remove --force`",
          format_name_list(names));
    }
  }
  return "its nodes have not answered";
}

}  // namespace steadydisk
