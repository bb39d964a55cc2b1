#include "client/primary_locator.h"

#include <algorithm>
#include <tuple>

#include "base/rare_path.h"

namespace steadydisk {
namespace {

// A slow node's delay exceeds both this floor and a multiple of its peers' delays.
constexpr Duration kMinSlowDelay = 3ms;
constexpr int kSlowDelayRatio = 2;
constexpr Duration kOverloadLatency = 10ms;
constexpr int kOverloadDelayRatio = 4;
constexpr Duration kRoutineHandoffInterval = 10s;
constexpr Duration kBlockedHandoffInterval = 100ms;

}  // namespace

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
  if (target_ && !pool_.poll_health(target_->node_id).is_suspect) {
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

bool PrimaryLocator::has_alternative() {
  return std::ranges::any_of(list_members(), [&](const Member& member) {
    return member != target_ && !pool_.poll_health(member.node_id).is_suspect;
  });
}

// The target's lowest recent delay is compared with its peers' highest, so neither a short stall
// nor an overload that moves between nodes causes a handoff. A blocked client cannot wait for that.
bool PrimaryLocator::leave_slow_target(Urgency urgency) {
  if (!target_ || is_restricted_) {
    return false;
  }
  const bool is_blocked = urgency == Urgency::kBlocked;
  const NodeHealth health = pool_.poll_health(target_->node_id);
  const Duration delay = is_blocked ? health.device_delay : health.minimum_delay;
  const Duration interval = is_blocked ? kBlockedHandoffInterval : kRoutineHandoffInterval;
  // Under overload every node is the slowest in turn.
  const Duration commit_latency = pool_.get_commit_latency();
  const Duration overload_delay =
      commit_latency > kOverloadLatency ? kOverloadDelayRatio * commit_latency : 0ns;
  if (delay < std::max(kMinSlowDelay, overload_delay) || membership_.voters.empty() ||
      (handoff_time_ && pool_.get_time() - *handoff_time_ < interval)) {
    return false;
  }
  const auto is_comparable = [&](const Member& voter) {
    return voter != target_ &&
           kSlowDelayRatio * pool_.poll_maximum_delay(voter.node_id).value_or(delay) >= delay;
  };
  // Counting polls every peer, so that all their pings leave together.
  if (std::ranges::count_if(membership_.voters, is_comparable) > 0) {
    return false;
  }
  if (is_blocked) {
    count_rare_path<"client.blocked_primary_handoff">();
  } else {
    count_rare_path<"client.slow_primary_handoff">();
  }
  handoff_time_ = pool_.get_time();
  record_failure();
  return true;
}

void PrimaryLocator::record_commit(const CommitReply& reply) {
  term_ = std::max(term_, reply.position.term);
  failed_member_ids_.clear();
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
    record_failure();
  }
  if (is_hint_usable) {
    target_ = hint;
  }
}

void PrimaryLocator::record_failure() {
  if (target_ && !has_failed(target_->id)) {
    failed_member_ids_.push_back(target_->id);
  }
  target_.reset();
}

std::optional<Member> PrimaryLocator::find_best_candidate() {
  // Smaller differences in device delay are noise, and leave the choice to the placement's order.
  constexpr Duration kDelayResolution = 1ms;
  std::optional<Member> best_member;
  std::tuple<bool, int64_t> best_rank;
  for (const Member& member : list_members()) {
    const NodeHealth health = pool_.poll_health(member.node_id);
    // The first contact only asks for the primary, so the device does not matter.
    const std::tuple<bool, int64_t> rank{
        membership_.generation != 0 && !contains_member(membership_.voters, member.id),
        term_ == 0 ? 0 : health.device_delay / kDelayResolution};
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
