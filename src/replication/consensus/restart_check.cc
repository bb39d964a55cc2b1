#include "replication/consensus/restart_check.h"

#include <algorithm>

#include "base/rare_path.h"
#include "replication/member/doubt_evidence.h"
#include "replication/member/restart_record.h"
#include "replication/spare/hedged_position.h"

namespace steadydisk {
namespace {

constexpr Duration kSilentVoterTimeout = 200ms;
// Members that restart together wait this long for the manager, since only its record can show
// that several of their disks are old.
constexpr Duration kManagerTimeout = 5s;
// After a site power loss, hosts start some seconds apart. A voter that answers within this time
// decides the fate of an unreadable entry without any doubtful block. It starts with the manager's
// record, before which no member's answer is final.
constexpr Duration kSubstitutionTimeout = 15s;
constexpr Duration kMinProbeInterval = 20ms;
constexpr Duration kMaxProbeInterval = 500ms;
// A removed disk can return. The manager repeats a loss report several times within this period.
constexpr Duration kLossReportLifetime = 1s;
constexpr size_t kMaxContactCount = 32;

// The position before the first entry that a release up to 0.2.0 may have torn without proof.
// 0.1.0 also removes such entries, and keeps only their damaged position.
std::optional<LogPosition> find_position_before_tear(const MemberContext& context) {
  const LogPosition damaged_position =
      context.get_metadata().restart.value_or(RestartRecord{}).damaged_position;
  LogPosition position = context.log.get_last_position();
  if (damaged_position == kUnknownPosition || damaged_position <= position) {
    return std::nullopt;
  }
  for (const LogEntry& entry : context.log.get_suspended_entries()) {
    if (context.node.store.may_be_torn(context.self.id, entry.position.index)) {
      return position;
    }
    position = entry.position;
  }
  return context.log.get_suspended_entries().empty() ? std::optional(position) : std::nullopt;
}

}  // namespace

RestartCheck::RestartCheck(MemberContext& context, StoreMark mark)
    : context_(context),
      nonce_(context.node.runtime.get_random("restart_check").draw_bits()),
      start_time_(context.node.get_time()),
      position_before_tear_(find_position_before_tear(context)),
      best_membership_(context.log.get_head().membership),
      best_position_(context.log.get_last_position()),
      probe_timer_(context.node.runtime.loop) {
  context_.update_metadata([&](ReplicaMetadata& metadata) { record_restart(metadata, mark); });
  for (const Member& voter : context_.list_other_voters()) {
    add_contact(voter);
  }
  send_probes();
}

void RestartCheck::compare_with_record(StoreMark recorded_mark) {
  if (std::exchange(has_manager_record_, true)) {
    return;
  }
  // A voter that answered before may have accepted another copy's address since.
  if (context_.node.is_store_copy && !vote_floor_) {
    ++nonce_;
    answers_.clear();
    commit_floor_.reset();
  }
  manager_record_time_ = context_.node.get_time();
  context_.update_metadata(
      [&](ReplicaMetadata& metadata) { compare_restart_mark(*metadata.restart, recorded_mark); });
  update_vote_floor();
}

void RestartCheck::add_contact(const Member& member) {
  if (member != context_.self && contacts_.size() < kMaxContactCount) {
    contacts_.emplace(member.id, member);
  }
}

void RestartCheck::record_lost_member(MemberId member_id) {
  loss_report_times_[member_id] = context_.node.get_time();
  update_vote_floor();
}

void RestartCheck::handle_probe_reply(const RestartReply& reply) {
  if (reply.nonce != nonce_ || !contacts_.contains(reply.header.sender.id)) {
    return;
  }
  highest_term_ = std::max(highest_term_, reply.promised_term);
  best_commit_position_ = std::max(best_commit_position_, reply.commit_position);
  if (reply.last_position > best_position_) {
    best_position_ = reply.last_position;
    best_membership_ = reply.membership;
    for (const Member& voter : best_membership_.list_all_voters()) {
      add_contact(voter);
    }
  }
  loss_report_times_.erase(reply.header.sender.id);
  answers_[reply.header.sender.id] = reply;
  if (reply.can_vote) {
    const Instant now = context_.node.get_time();
    last_return_time_ = is_silent(reply.header.sender) ? now : last_return_time_;
    last_answers_[reply.header.sender.id] = {now, reply.last_position, reply.vote_floor,
                                             reply.hedged_position.value_or(kUnknownPosition)};
  }
  has_primary_answered_probe_ |= reply.is_primary;
  update_vote_floor();
}

void RestartCheck::handle_seal_reply(const SealReply& reply) {
  last_return_time_ =
      hedge_floor_.has_verified_seal() ? last_return_time_ : context_.node.get_time();
  hedge_floor_.handle_seal_reply(reply);
  // The next primary can then use the spare.
  highest_term_ = std::max(highest_term_, hedge_floor_.get_sealed_term());
  update_vote_floor();
}

bool RestartCheck::is_store_intact() const {
  return has_manager_record_ && !may_have_lost_records(get_record());
}

bool RestartCheck::is_waiting_as_copy() const {
  return context_.node.is_store_copy && !vote_floor_ && is_store_intact() &&
         hedge_floor_.get_floor();
}

LogPosition RestartCheck::find_reported_floor() const {
  const LogPosition floor = vote_floor_.value_or(
      get_record().is_rolled_back ? kUnknownPosition : get_record().damaged_position);
  // A power loss alone leaves such a tear on two voters, which must not keep each other's floors
  // up.
  if (position_before_tear_ && matches_recorded_mark()) {
    return std::max(std::min(floor, *position_before_tear_),
                    hedge_floor_.get_floor().value_or(LogPosition{}));
  }
  return floor;
}

// The vote floor replaces a hedged position that the store may have lost.
std::optional<LogPosition> RestartCheck::find_hedged_position() const {
  const LogPosition position = get_hedged_position(context_);
  if (is_store_intact()) {
    return position;
  }
  return vote_floor_ ? std::optional(std::max(position, *vote_floor_)) : std::nullopt;
}

// Only the restart record keeps a rolled-back store from denying a doubtful write. A secured write
// can be missing from its own floor, once the spare has dropped it, but not from all the others.
std::optional<LogPosition> RestartCheck::find_end_position() const {
  if (matches_recorded_mark() || !vote_floor_) {
    return vote_floor_;
  }
  return complete_commit_floor_ ? std::max(vote_floor_, complete_commit_floor_) : std::nullopt;
}

void RestartCheck::clear_record() {
  // A group without a spare needs no hedged position, and cluster version 1 cannot store one.
  const bool has_spare = context_.log.get_head().membership.get_active_spare().id != 0;
  const auto hedged_position = has_spare ? find_hedged_position() : std::nullopt;
  context_.log.drop_suspended_entries();
  context_.update_metadata([&](ReplicaMetadata& metadata) {
    metadata.restart.reset();
    metadata.hedged_position = hedged_position.value_or(LogPosition{});
  });
}

void RestartCheck::send_probes() {
  for (const auto& [member_id, member] : contacts_) {
    context_.node.transport.send_to_peer(member.node_id,
                                         RestartQuery{.header = context_.make_header(member_id),
                                                      .nonce = nonce_,
                                                      .minimum_term = minimum_term_});
  }
  const Duration age = context_.node.get_time() - start_time_;
  // A seal ends the primary's term, and a primary brings the log to its floor without one.
  const bool follows_primary =
      std::exchange(has_primary_answered_probe_, false) && hedge_floor_.get_floor();
  if (!follows_primary && age >= kSilentVoterTimeout) {
    hedge_floor_.request_seal();
  }
  probe_timer_.start(std::clamp(age / 4, kMinProbeInterval, kMaxProbeInterval), [this] {
    update_vote_floor();
    // Further answers can still lower the floor, if the only log that meets it is lost or
    // shortened.
    send_probes();
    context_.on_change();
  });
}

// Until a probe reaches it, a primary can count an acknowledgement from before the restart, and so
// commit an entry that the earlier answers lack. Answers given after that include every such entry.
// A primary that no probe has reached, because no answer names it, is stopped by a higher term.
void RestartCheck::start_second_round() {
  const bool has_primary_answered = std::ranges::any_of(answers_, [&](const auto& answer) {
    return answer.second.is_primary && answer.second.promised_term == highest_term_;
  });
  minimum_term_ = has_primary_answered ? 0 : highest_term_ + 1;
  is_second_round_ = true;
  ++nonce_;
  answers_.clear();
  send_probes();
}

bool RestartCheck::is_reported_lost(MemberId member_id) const {
  const auto report = loss_report_times_.find(member_id);
  return report != loss_report_times_.end() &&
         context_.node.get_time() - report->second < kLossReportLifetime;
}

// The lost voter may have committed an entry that this member cannot read.
bool RestartCheck::is_ignored(MemberId member_id) const {
  return is_reported_lost(member_id) && matches_recorded_mark() &&
         context_.log.get_suspended_entries().empty() &&
         get_record().damaged_position != kUnknownPosition;
}

bool RestartCheck::can_all_voters_vote() const {
  return std::ranges::all_of(best_membership_.list_all_voters(), [&](const Member& voter) {
    const auto answer = answers_.find(voter.id);
    return voter == context_.self || is_ignored(voter.id) ||
           (answer != answers_.end() && answer->second.can_vote);
  });
}

std::optional<Member> RestartCheck::find_awaited_voter() const {
  for (const Member& voter : best_membership_.list_all_voters()) {
    if (voter != context_.self && !answers_.contains(voter.id) && !is_reported_lost(voter.id)) {
      return voter;
    }
  }
  return std::nullopt;
}

// Only the flag keeps the floor above the commit position. A retired member's log never reaches it.
bool RestartCheck::needs_copy_flag() const {
  return !vote_floor_ || (matches_recorded_mark() &&
                          contains_member(best_membership_.list_all_voters(), context_.self.id));
}

// The original of a copied store may have committed entries that the manager's record omits.
LogPosition RestartCheck::find_vouched_floor() const {
  LogPosition floor = best_commit_position_;
  for (const auto& [member_id, answer] : answers_) {
    if (context_.node.is_store_copy && !is_reported_lost(member_id)) {
      floor = std::max(floor, answer.last_position);
    }
  }
  return floor;
}

// Another voter has acknowledged each committed entry that this member may have lost. That copy may
// be unreadable or rolled back too, but the voter's own floor then covers the entry.
std::optional<LogPosition> RestartCheck::compute_floor_from_all_answers() const {
  const std::vector<Member> voters = best_membership_.list_all_voters();
  LogPosition answered_position = std::max(context_.log.get_last_position(), best_commit_position_);
  for (const auto& [member_id, answer] : answers_) {
    // A voter can answer with an uncommitted entry that only it holds, and be lost afterwards.
    if (is_ignored(member_id)) {
      continue;
    }
    answered_position = std::max(answered_position, answer.last_position);
    if (contains_member(voters, member_id)) {
      answered_position = std::max(answered_position, answer.vote_floor);
    }
  }
  const LogPosition damaged_position = std::min(
      get_record().damaged_position, can_all_voters_vote() ? answered_position : kUnknownPosition);
  // A store without the manager's record may be rolled back, so it covers every reported floor.
  const LogPosition floor = matches_recorded_mark()
                                ? std::max(damaged_position, find_vouched_floor())
                                : std::max({damaged_position, best_position_, answered_position});
  return floor == kUnknownPosition ? std::nullopt : std::optional(floor);
}

bool RestartCheck::have_all_voters_answered() const {
  const bool awaits_manager =
      !has_manager_record_ && context_.node.get_time() - start_time_ < kManagerTimeout;
  const bool is_rolled_back = get_record().is_rolled_back;
  return best_membership_.generation > 0 &&
         std::ranges::all_of(best_membership_.list_all_voters(), [&](const Member& voter) {
           if (voter == context_.self || is_ignored(voter.id)) {
             return true;
           }
           const auto answer = answers_.find(voter.id);
           return answer != answers_.end() &&
                  (!(awaits_manager || is_rolled_back) ||
                   (answer->second.can_vote && !answer->second.is_rolled_back));
         });
}

std::optional<LogPosition> RestartCheck::compute_vote_floor() const {
  if (have_all_voters_answered()) {
    return compute_floor_from_all_answers();
  }
  // A silent voter could form a quorum with the original of a copied store.
  if (context_.node.is_store_copy && find_awaited_voter()) {
    return std::nullopt;
  }
  const RestartRecord& record = get_record();
  if (matches_recorded_mark() && record.damaged_position != kUnknownPosition &&
      context_.node.get_time() - start_time_ >= kSilentVoterTimeout) {
    count_rare_path<"replication.silent_voter_waived">();
    // A committed position never blocks an election among intact logs, and still protects against a
    // rollback that is newer than the manager's record.
    return std::max(find_vouched_floor(), record.damaged_position);
  }
  return std::nullopt;
}

void RestartCheck::update_vote_floor() {
  const bool may_have_lost_entries = !matches_recorded_mark() || context_.node.is_store_copy ||
                                     get_record().damaged_position != LogPosition{};
  if (!is_second_round_ && may_have_lost_entries && have_all_voters_answered()) {
    start_second_round();
  }
  if (const std::optional<LogPosition> floor = compute_vote_floor()) {
    commit_floor_ = std::min(commit_floor_.value_or(*floor), *floor);
    if (can_all_voters_vote()) {
      complete_commit_floor_ = std::min(complete_commit_floor_.value_or(*floor), *floor);
    }
  }
  if (is_store_intact() || have_all_voters_answered()) {
    hedge_floor_.update_floor(
        {.is_intact = is_store_intact(),
         .is_rolled_back = get_record().is_rolled_back,
         .awaits_manager = context_.node.get_time() - start_time_ < kManagerTimeout,
         .best_membership = best_membership_,
         .highest_term = highest_term_,
         .answers = answers_});
  }
  if (const auto hedge_floor = hedge_floor_.get_floor(); hedge_floor && commit_floor_) {
    vote_floor_ = std::max(*commit_floor_, *hedge_floor);
  }
}

bool RestartCheck::is_silent(const Member& voter) const {
  const auto answer = last_answers_.find(voter.id);
  return voter != context_.self &&
         (answer == last_answers_.end() ||
          context_.node.get_time() - answer->second.time >= kSubstitutionTimeout);
}

std::optional<RestartCheck::Blockage> RestartCheck::find_blockage() const {
  if (!vote_floor_ || !matches_recorded_mark() ||
      context_.node.get_time() - manager_record_time_ < kSubstitutionTimeout ||
      !best_membership_.has_quorum([&](const Member& voter) { return !is_silent(voter); })) {
    return std::nullopt;
  }
  Blockage blockage{.are_silent_members_lost =
                        context_.node.get_time() - last_return_time_ >= kSubstitutionTimeout};
  for (const Member& voter : best_membership_.list_all_voters()) {
    if (is_silent(voter)) {
      blockage.doubt.silent_voter_ids.push_back(voter.id);
      blockage.are_silent_members_lost &= is_reported_lost(voter.id);
    } else if (voter != context_.self) {
      const LastAnswer& answer = last_answers_.at(voter.id);
      if (answer.last_position >= *vote_floor_) {
        return std::nullopt;
      }
      // Every restarted voter's floor covers the spare's entries, but a holder has also hedged
      // them.
      const LogPosition lost_position =
          context_.log.get_suspended_entries().empty() ? answer.hedged_position : answer.vote_floor;
      if (std::max(answer.last_position, lost_position) > context_.log.get_last_position()) {
        blockage.doubt.silent_voter_ids.push_back(voter.id);
      }
      blockage.answering_voters.push_back(voter);
    }
  }
  if (hedge_floor_.may_spare_hold_next_entry()) {
    blockage.doubt.silent_spare = hedge_floor_.get_spare();
    blockage.are_silent_members_lost &=
        hedge_floor_.has_verified_seal() || is_reported_lost(hedge_floor_.get_spare().id);
  }
  if (hedge_floor_.may_spare_have_lost_second_copy()) {
    blockage.doubt.silent_voter_ids.push_back(kLostCopyMemberId);
  }
  return blockage.doubt == Doubt{} ? std::nullopt : std::optional(blockage);
}

}  // namespace steadydisk
