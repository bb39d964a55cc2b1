#include "sim/cluster/decision_checker.h"

#include <algorithm>
#include <utility>

#include "manager/state/cluster_model.h"
#include "sim/cluster/space_checker.h"

namespace steadydisk::sim {
namespace {

// A move's target proves that it works, with a ping that is at most this much older than the move.
constexpr Duration kMaxProofAge = 1500ms;
// Of a store's write limit.
constexpr double kMinFillRatioOfEviction = 0.7;

}  // namespace

DecisionChecker::DecisionChecker(Cluster& cluster, ViolationLog& violations)
    : cluster_(cluster), violations_(violations), tracker_(cluster, [this] { check_groups(); }) {}

void DecisionChecker::check_groups() {
  may_lack_space_ = may_lack_space_ || get_highest_fill_ratio(cluster_) >= kMinFillRatioOfEviction;
  for (const auto& [id, group] : tracker_.get_groups()) {
    GroupHistory& history = histories_[id];
    if (history.record.generation() != group.record.generation() ||
        history.record.retired_size() != group.record.retired_size()) {
      const std::vector<Member> old_voters = make_members(history.record.voters());
      for (const proto::MemberRecord& voter : group.record.voters()) {
        if (!contains_member(old_voters, voter.id())) {
          const bool is_new_move = contains_member(old_voters, voter.moved_member_id()) &&
                                   !history.appointments.contains(voter.id());
          history.appointments[voter.id()] = {tracker_.get_time(), is_new_move,
                                              may_lack_space_ && voter.is_vacant()};
        }
      }
      violations_.report(check_dropped_copies(history, group));
      history.record = group.record;
    }
    if (history.committed_voters != group.membership.voters) {
      violations_.report(
          check_voter_change(history, history.committed_voters, group.membership.voters));
      history.committed_voters = group.membership.voters;
    }
  }
}

Violation DecisionChecker::check_voter_change(const GroupHistory& history,
                                              const std::vector<Member>& old_voters,
                                              const std::vector<Member>& new_voters) const {
  for (const Member incoming : new_voters) {
    const auto entry = history.appointments.find(incoming.id);
    if (old_voters.empty() || contains_member(old_voters, incoming.id) ||
        entry == history.appointments.end() || entry->second.is_eviction) {
      continue;
    }
    const Appointment& appointment = entry->second;
    const Duration start_time =
        appointment.time -
        (appointment.is_new_move ? kMaxProofAge : CopyTracker::kDetectionTimeout);
    const auto stays_or_works = [&](Member voter) {
      return contains_member(new_voters, voter.id) ||
             tracker_.has_worked_since(voter.node_id, start_time);
    };
    if (tracker_.has_failed_since(incoming.node_id, start_time) &&
        std::ranges::all_of(old_voters, stays_or_works)) {
      return fmt::format(
          "decision: a working voter of group {} has lost its vote to member_id={} on the failed "
          "node_id={}",
          history.record.id(), incoming.id, incoming.node_id);
    }
  }
  return std::nullopt;
}

Violation DecisionChecker::check_dropped_copies(const GroupHistory& history,
                                                const CopyTracker::Group& group) const {
  // A rebuild can replace the vacant voter between the eviction and the next update.
  const auto is_new_vacancy = [&](const proto::MemberRecord& retired) {
    return retired.is_vacant() &&
           std::ranges::none_of(history.record.retired(), [&](const auto& old) {
             return old.id() == retired.id() && old.is_vacant();
           });
  };
  const bool is_evicting =
      std::ranges::any_of(group.record.voters(), &proto::MemberRecord::is_vacant) ||
      std::ranges::any_of(group.record.retired(), is_new_vacancy);
  for (const auto* members : {&history.record.voters(), &history.record.retired()}) {
    for (const proto::MemberRecord& member : *members) {
      const auto copy = group.copies.find(member.id());
      if (copy == group.copies.end() ||
          copy->second.get_last_complete_time() <=
              tracker_.get_time() - CopyTracker::kDetectionTimeout ||
          contains_member(make_members(group.record.voters()), member.id()) ||
          contains_member(make_members(group.record.retired()), member.id())) {
        continue;
      }
      const bool may_be_evicted =
          may_lack_space_ && (is_evicting || (cluster_.get_scenario().fills_stores &&
                                              contains_member(make_members(group.record.voters()),
                                                              member.failed_member_id())));
      if (const int64_t count = tracker_.count_complete_copies(group, member.id());
          std::cmp_less(count + (may_be_evicted ? 1 : 0), kReplicaCount)) {
        return fmt::format(
            "decision: group {} has dropped the complete member_id={} with other_copy_count={}: {}",
            group.record.id(), member.id(), count, group.record.ShortDebugString());
      }
    }
  }
  return std::nullopt;
}

}  // namespace steadydisk::sim
