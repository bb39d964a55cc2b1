#pragma once

#include <array>

#include "manager/state/cluster_state.h"

namespace steadydisk {

// Ascending by usefulness.
enum class MemberCondition : uint8_t {
  kLost,        // Its store was replaced, or has restarted without it.
  kDown,        // Its node is silent or has failed.
  kUnreported,  // Its node's liveness is unknown.
  kUncreated,
  kUnverified,
  kLagging,
  kFaulty,      // Its last report is fine, but its node has a NodeFault.
  kNonVoter,    // It works, but no report shows it as a voter of the committed membership.
  kIncomplete,  // It votes, but has gaps or has not applied the catalog's voters.
  kComplete,
};

struct MemberHealth {
  MemberCondition condition = MemberCondition::kLost;
  // Set from kUnverified up, and valid until the next report.
  const MemberReport* report = nullptr;
  // It lacks committed entries, and is receiving them. Only on a slow node is it replaced for that.
  bool is_behind = false;

  bool is_gone() const { return condition <= MemberCondition::kDown; }
  // Justifies an attempt to commit, but no decision may depend on such a member.
  bool may_acknowledge() const { return condition >= MemberCondition::kFaulty; }
  // It would count if the committed membership had it as a voter.
  bool is_working() const { return condition >= MemberCondition::kNonVoter; }
  // It counts towards the quorum.
  bool is_voting() const { return condition >= MemberCondition::kIncomplete; }
  // It counts as a copy. Unlike kComplete, this holds while it has a membership change to apply.
  bool has_all_data() const { return is_voting() && report->is_complete && !is_behind; }
  bool is_current() const { return condition == MemberCondition::kComplete && !is_behind; }
  // It has nothing to fill, and is a source for other members, whether or not it votes.
  bool has_no_gaps() const { return is_working() && report->is_complete; }
};

struct GroupHealth {
  std::array<MemberHealth, kReplicaCount> voters;
  int primary_index = -1;   // Into `voters`. Negative if no reachable voter leads the newest term.
  uint64_t used_bytes = 0;  // Of the largest copy, reachable or not.
  uint64_t retained_bytes = 0;      // Of the same copy.
  uint64_t membership_version = 0;  // The highest that a reachable voter has applied.
  uint32_t snapshot_count = 0;

  int count_voters(MemberCondition condition) const;
  bool has_primary() const { return primary_index >= 0; }
  bool is_complete() const { return count_voters(MemberCondition::kComplete) == kReplicaCount; }
  bool is_current() const { return std::ranges::all_of(voters, &MemberHealth::is_current); }
  bool may_commit() const {
    return std::ranges::count_if(voters, &MemberHealth::may_acknowledge) > 1;
  }
  bool has_applied_generation(uint64_t generation) const {
    return membership_version >= Membership::get_final_version(generation);
  }
  // False only if so many voters are known to be unusable that the rest are no quorum.
  bool may_have_quorum() const;
  // The bytes that the voter has yet to receive.
  uint64_t get_missing_bytes(int voter_index) const;
};

// A later change of the spare may be pending.
bool has_applied_voters(const proto::GroupRecord& group, const MemberReport& report);

// True if the reports show that the member votes in the group's last committed membership.
bool is_committed_voter(const GroupEntry& group, const MemberReport& report);
// The retired members that the group may still need for a quorum, because their replacement has
// not committed.
std::vector<const proto::MemberRecord*> list_outgoing_voters(const GroupEntry& group);

// The one definition of whether a copy counts, from its device, its reachability by peers and the
// committed membership. Every planner, check and status uses it. See journal/copy-health.md.
MemberHealth assess_member(const ClusterState& state, const GroupEntry& group,
                           const proto::MemberRecord& member);
GroupHealth assess_group(const ClusterState& state, const GroupEntry& group);
// The condition of the group's spare, which must exist. One that can never store again is kLost.
MemberCondition assess_spare(const ClusterState& state, const GroupEntry& group);
// True if the group has a spare, and can use it.
bool is_spare_ready(const ClusterState& state, const GroupEntry& group, const GroupHealth& health);
// True if a spare may hold acknowledged writes and cannot answer. A voter that restarts then needs
// a primary or both other voters.
bool has_unusable_spare(const ClusterState& state, const GroupEntry& group);
// The spares, also retired ones, whose entries are gone for good.
std::vector<MemberId> list_lost_spare_ids(const ClusterState& state, const GroupEntry& group);

// True if a voter other than the one at `ignored_index` is on the host of `node`.
bool shares_host_with_voter(const ClusterState& state, const proto::GroupRecord& group,
                            int ignored_index, const NodeState& node);
// The number of voters that share a host with another. A quorum of those is on one host, so no
// change of voters may raise it. Release 0.2.0 can have left such groups.
int count_colocated_voters(const ClusterState& state, const proto::GroupRecord& group);

// The retired members that had the voter's position in turn until they fell silent, oldest first.
std::vector<const proto::MemberRecord*> list_predecessors(const proto::GroupRecord& group,
                                                          int voter_index);

// The retired member whose copy the voter takes over in a planned move, or null.
const proto::MemberRecord* find_move_original(const proto::GroupRecord& group, int voter_index);

// True if the group is incomplete only because of a planned move, whose original copy is intact.
bool is_moving(const ClusterState& state, const GroupEntry& group, const GroupHealth& health);

// The retired target of a move whose original is a voter again because the target fell silent.
const proto::MemberRecord* find_interrupted_move(const proto::GroupRecord& group);

// Names the group and the nodes of its voters that cannot vote.
std::string describe_missing_quorum(const ClusterState& state, const GroupEntry& group,
                                    const GroupHealth& health);
// Names a group of the volume that has no quorum, and its unusable nodes, for an error message.
std::string describe_stalled_volume(const ClusterState& state, const VolumeState& volume);

}  // namespace steadydisk
