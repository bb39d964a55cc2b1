#include "replication/spare/hedge_floor.h"

#include <algorithm>

#include "base/rare_path.h"
#include "replication/spare/hedged_position.h"

namespace steadydisk {
namespace {

// Unlike the log's head, it includes the suspended entries.
Membership find_stored_membership(const StoredReplica& stored) {
  const Membership* membership = &stored.get_applied_state().head.membership;
  for (const LogEntry& entry : stored.get_log_tail()) {
    if (const auto* newer = std::get_if<Membership>(&entry.operation)) {
      membership = newer;
    }
  }
  return *membership;
}

}  // namespace

HedgeFloor::HedgeFloor(MemberContext& context)
    : context_(context),
      nonce_(context.node.runtime.get_random("hedge_floor").draw_bits()),
      membership_(find_stored_membership(context.stored)),
      confirmed_term_(context.promises.get_reserved_term()),
      stored_position_(context.stored.get_log_tail().empty()
                           ? context.log.get_last_position()
                           : context.stored.get_log_tail().back().position) {}

bool HedgeFloor::may_spare_hold_next_entry() const {
  const LogPosition last_position = context_.log.get_last_position();
  return floor_ > last_position &&
         (!has_verified_seal() || seal_->readable_position > last_position);
}

bool HedgeFloor::may_spare_have_lost_second_copy() const {
  const LogPosition last_position = context_.log.get_last_position();
  return floor_ > last_position && seal_ && !context_.log.get_suspended_entries().empty() &&
         (seal_->integrity == SpareIntegrity::kDamaged ||
          (seal_->last_position > last_position &&
           !context_.node.store.may_be_torn(context_.self.id, last_position.index + 1)));
}

void HedgeFloor::update_floor(const Evidence& evidence) {
  if (!evidence.is_intact) {
    membership_ = evidence.best_membership;
    confirmed_term_ =
        is_term_known_ ? confirmed_term_ : std::max(confirmed_term_, evidence.highest_term);
  }
  is_term_known_ = true;
  if (seal_ && seal_->header.sender != get_spare()) {
    seal_.reset();
  }
  if (get_spare().id == 0) {
    lower_floor({});
    return;
  }
  if (seal_ && seal_->integrity == SpareIntegrity::kIntact) {
    lower_floor(seal_->last_position);
  }
  if (evidence.is_intact) {
    for (const auto& [member_id, answer] : evidence.answers) {
      use_single_answer(answer);
    }
  }
  use_all_answers(evidence);
}

// An answer shows only its newest membership. If that is joint, a final one with its active spare
// precedes it. A better log has the committed joint configuration that introduced this voter's
// spare, so there a final one with another spare is a later one. In a worse log it may be older.
bool HedgeFloor::has_later_final_membership(const RestartReply& answer) const {
  return answer.membership.get_version() > membership_.get_version() &&
         (!answer.membership.is_joint() || (answer.membership.get_active_spare() != get_spare() &&
                                            answer.last_position > stored_position_));
}

void HedgeFloor::use_single_answer(const RestartReply& answer) {
  // Its joint configuration has committed, and with it every entry secured under `membership_`.
  if (has_later_final_membership(answer)) {
    lower_floor({});
  }
  // This primary has every secured entry, and the probe has made it discard the confirmations.
  if (answer.is_primary && answer.promised_term >= confirmed_term_) {
    lower_floor(answer.last_position);
  }
}

void HedgeFloor::use_all_answers(const Evidence& evidence) {
  bool has_all_hedged_positions = evidence.is_intact;
  bool can_all_vote = true;
  bool is_any_rolled_back = evidence.is_rolled_back;
  LogPosition hedged_position = get_hedged_position(context_);
  LogPosition vote_floor;
  LogPosition last_position = context_.log.get_last_position();
  // No incoming voter has taken part in a hedge, and one may share the host of the active spare.
  for (const Member& voter :
       membership_.is_joint() ? membership_.outgoing_voters : membership_.voters) {
    if (voter == context_.self) {
      continue;
    }
    const auto entry = evidence.answers.find(voter.id);
    if (entry == evidence.answers.end()) {
      return;
    }
    const RestartReply& answer = entry->second;
    has_all_hedged_positions &= answer.hedged_position.has_value();
    can_all_vote &= answer.can_vote;
    is_any_rolled_back |= answer.is_rolled_back;
    hedged_position = std::max(hedged_position, answer.hedged_position.value_or(LogPosition{}));
    vote_floor = std::max(vote_floor, answer.vote_floor);
    last_position = std::max(last_position, answer.last_position);
  }
  if (has_all_hedged_positions) {
    lower_floor(hedged_position);
  }
  // Another voter has received each secured entry, and has it or a floor that covers it.
  if (!evidence.is_intact && can_all_vote) {
    lower_floor(std::max(last_position, vote_floor));
  }
  // One of the two durable copies has survived, if only unreadably. Only the manager can show that
  // neither has.
  if (seal_ && seal_->integrity == SpareIntegrity::kUnverified && !evidence.awaits_manager &&
      !is_any_rolled_back) {
    lower_floor(std::max({last_position, hedged_position, seal_->last_position}));
  }
}

void HedgeFloor::request_seal() const {
  if (is_term_known_ && (!floor_ || context_.log.get_last_position() < *floor_)) {
    context_.node.transport.send_to_peer(
        get_spare().node_id,
        SealRequest{context_.make_header(get_spare().id), nonce_, confirmed_term_ + 1});
  }
}

void HedgeFloor::handle_seal_reply(const SealReply& reply) {
  if (reply.nonce == nonce_ && reply.header.sender == get_spare()) {
    count_rare_path<"replication.spare_sealed">();
    seal_ = reply;
  }
}

}  // namespace steadydisk
