#include "client/primary_locator.h"

#include <algorithm>
#include <tuple>

#include "base/rare_path.h"

namespace steadydisk {

bool PrimaryLocator::adopt_membership(const Membership& membership) {
  if (!membership.is_valid() || membership.get_version() <= membership_.get_version()) {
    return false;
  }
  membership_ = membership;
  return true;
}

std::vector<Member> PrimaryLocator::list_members() const {
  std::vector<Member> members = placement_;
  for (const Member& voter : membership_.list_all_voters()) {
    if (!is_restricted_ && !contains_member(members, voter.id)) {
      members.push_back(voter);
    }
  }
  return members;
}

Member PrimaryLocator::get_likely_primary() const {
  return target_.value_or(placement_.empty() ? Member{} : placement_.front());
}

std::optional<Member> PrimaryLocator::select_target() {
  if (target_ && (!is_target_suspect() || should_delay_takeover())) {
    return target_;
  }
  std::optional<Member> candidate = find_best_candidate();
  if (!candidate) {
    failed_member_ids_.clear();
    candidate = find_best_candidate();
  }
  if (candidate) {
    target_ = candidate;
  }
  return candidate;
}

bool PrimaryLocator::should_delay_takeover() {
  // It is bounded, because the two may be silent only toward this client.
  constexpr Duration kMaxTakeoverDelay = 19ms;
  if (!target_) {
    return false;
  }
  const NodeHealth health = pool_.poll_health(target_->node_id);
  // The membership of a group without reads can name a dead voter long after its replacement.
  const auto is_other_silent = [&](const Member& member) {
    return member != target_ && pool_.poll_health(member.node_id).is_silent;
  };
  return health.is_suspect && pool_.get_time() - kMaxTakeoverDelay < health.suspicion_time &&
         (!health.is_silent || std::ranges::any_of(placement_, is_other_silent));
}

bool PrimaryLocator::has_alternative() {
  return std::ranges::any_of(list_members(), [&](const Member& member) {
    return member != target_ && !pool_.poll_health(member.node_id).is_suspect;
  });
}

bool PrimaryLocator::has_faster_successor(const NodeHealth& target) {
  bool has_successor = false;
  size_t hung_device_count = 0;
  for (const Member& voter : membership_.voters) {
    const NodeHealth health = pool_.poll_health(voter.node_id);
    if (health.is_suspect) {
      return false;  // The election would wait for the slow node's vote.
    }
    hung_device_count += health.device_delay >= kSlowPeriod ? 1 : 0;
    has_successor |=
        !health.is_slow ||
        target.round_trip > compute_late_threshold(kMinLateResponseDelay, health.round_trip);
  }
  // An election needs the devices of two voters, and the primary only one and the spare's.
  return has_successor && hung_device_count < 2;
}

bool PrimaryLocator::leave_slow_target() {
  if (!target_ || is_restricted_) {
    return false;
  }
  const NodeHealth health = pool_.poll_health(target_->node_id);
  if (!health.is_slow || pool_.get_time() - kSlowPeriod < handoff_time_ ||
      !has_faster_successor(health)) {
    return false;
  }
  count_rare_path<"client.slow_primary_handoff">();
  handoff_time_ = pool_.get_time();
  record_failure();
  return true;
}

void PrimaryLocator::record_commit(const CommitReply& reply) {
  term_ = std::max({term_, reply.position.term, reply.secured_position.term});
  failed_member_ids_.clear();
  first_timeout_time_.reset();
  if (reply.membership) {
    adopt_membership(*reply.membership);
  }
}

void PrimaryLocator::record_rejection(const Rejection& rejection, Term replaced_term) {
  term_ = std::max(term_, rejection.term);
  if (rejection.reason != Rejection::Reason::kNotPrimary) {
    record_failure();
    return;
  }
  // The target has then not attempted a takeover, and its hint is newer than the past failures.
  const bool was_term_outdated = rejection.term > replaced_term;
  const Member& hint = rejection.primary_hint;
  const bool is_hint_usable = !is_restricted_ && hint.id != 0 && hint != target_ &&
                              (was_term_outdated || !has_failed(hint.id)) &&
                              !pool_.poll_health(hint.node_id).is_suspect;
  // A failed election can raise the term too, so only the first contact is retried unconditionally.
  if (replaced_term != 0 && (!was_term_outdated || hint.id == 0 || hint == target_)) {
    // Without a hint, the target's election has not ended in time.
    hint.id == 0 ? record_timeout() : record_failure();
  }
  if (is_hint_usable) {
    target_ = hint;
  }
}

// True if one is suspect, and each of the rest is slow or erratic, unlike the target. Voters that
// are merely slow can still elect one of themselves.
bool PrimaryLocator::are_other_voters_impaired() {
  constexpr Duration kRecentSuspicionAge = 5s;
  bool has_suspect = false;
  for (const Member& voter : membership_.list_all_voters()) {
    const NodeHealth health = pool_.poll_health(voter.node_id);
    const bool is_unusable = health.is_suspect || health.is_slow;
    const bool is_erratic =
        health.is_silent || pool_.get_time() - kRecentSuspicionAge < health.suspicion_time;
    if (voter == target_ ? is_unusable : !is_unusable && !is_erratic) {
      return false;
    }
    has_suspect |= health.is_suspect;
  }
  return has_suspect;
}

// The target then waits for an impaired voter. A takeover would discard that voter's progress, and
// wait for it three times more. The wait is bounded, because the target may be at fault after all.
void PrimaryLocator::record_timeout() {
  constexpr Duration kMaxImpairedVoterWait = 10s;
  const Instant now = pool_.get_time();
  first_timeout_time_ = first_timeout_time_.value_or(now);
  if (target_ && now - *first_timeout_time_ < kMaxImpairedVoterWait &&
      contains_member(membership_.voters, target_->id) && are_other_voters_impaired()) {
    count_rare_path<"client.impaired_voter_awaited">();
  } else {
    record_failure();
  }
}

void PrimaryLocator::record_failure() {
  first_timeout_time_.reset();
  if (target_ && !has_failed(target_->id)) {
    failed_member_ids_.push_back(target_->id);
  }
  target_.reset();
}

std::optional<Member> PrimaryLocator::find_best_candidate() {
  std::optional<Member> best_member;
  std::tuple<bool, Duration, int64_t> best_rank;
  for (const Member& member : list_members()) {
    const NodeHealth health = pool_.poll_health(member.node_id);
    // The first contact only asks for the primary, so the device does not matter. Small
    // differences in device delay are noise, and leave the choice to the placement's order.
    const std::tuple<bool, Duration, int64_t> rank{
        membership_.generation != 0 && !contains_member(membership_.voters, member.id),
        health.is_slow ? health.round_trip : 0ns,
        term_ == 0 ? 0 : health.device_delay / kMinLateResponseDelay};
    if (!health.is_suspect && !has_failed(member.id) && (!best_member || rank < best_rank)) {
      best_member = member;
      best_rank = rank;
    }
  }
  return best_member;
}

bool PrimaryLocator::has_failed(MemberId member_id) const {
  return std::ranges::find(failed_member_ids_, member_id) != failed_member_ids_.end();
}

}  // namespace steadydisk
