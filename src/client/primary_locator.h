#pragma once

#include <optional>
#include <vector>

#include "client/node_pool.h"

namespace steadydisk {

// Tracks a group's members, and decides which one receives the next CommitRequest. Every request
// names get_term() as its replaced_term, so any target but the primary attempts a takeover.
class PrimaryLocator {
 public:
  PrimaryLocator(NodePool& pool, std::vector<Member> placement)
      : pool_(pool), placement_(std::move(placement)) {}

  // The manager's intended voters, preferred primary first.
  void set_placement(std::vector<Member> placement) { placement_ = std::move(placement); }
  // Restricts the targets to the placement.
  void ignore_other_members() { is_restricted_ = true; }
  // `membership` must be committed. Returns true if it is newer than the known one.
  bool adopt_membership(const Membership& membership);
  // The newest that is known to be committed. Its generation is zero if none is known.
  const Membership& get_membership() const { return membership_; }
  // The placement, followed by the other voters.
  std::vector<Member> list_members() const;

  Term get_term() const { return term_; }
  // The current target, or else the preferred primary.
  Member get_likely_primary() const;
  // Continues with the get_term() and get_likely_primary() of another locator.
  void set_likely_primary(Term term, Member member) {
    term_ = term;
    target_ = member;
  }
  // Keeps the target unless it has failed, or is suspect and should_delay_takeover() is false.
  // Empty if every member is suspect.
  std::optional<Member> select_target();
  bool is_target_suspect() { return target_ && pool_.poll_health(target_->node_id).is_suspect; }
  // True shortly after the target has become suspect, if it has answered since, or if a second
  // voter is silent. No election could then finish, and it would run just as the two return.
  bool should_delay_takeover();
  // True if a member other than the target is not suspect.
  bool has_alternative();
  // Drops the target, so that another voter takes over, if its node is slow and another's is not,
  // or has a much shorter round trip. A minimum interval limits the repetitions of a handoff that
  // fails.
  bool leave_slow_target();

  void record_commit(const CommitReply& reply);
  // The target has refused a request that named `replaced_term`, for a reason of its own.
  void record_rejection(const Rejection& rejection, Term replaced_term);
  // The target has committed nothing for too long.
  void record_timeout();
  // The target has not answered, or must be left.
  void record_failure();

 private:
  std::optional<Member> find_best_candidate();
  bool has_faster_successor(const NodeHealth& target);
  bool are_other_voters_impaired();
  bool has_failed(MemberId member_id) const;

  NodePool& pool_;
  std::vector<Member> placement_;
  Membership membership_;
  bool is_restricted_ = false;
  Term term_ = 0;
  std::optional<Member> target_;
  std::optional<Instant> handoff_time_;
  std::optional<Instant> first_timeout_time_;  // Since the last commit or failure.
  // Not tried again until the other members have failed too.
  std::vector<MemberId> failed_member_ids_;
};

}  // namespace steadydisk
