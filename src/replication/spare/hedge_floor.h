#pragma once

#include <map>
#include <optional>

#include "replication/member/member_context.h"

namespace steadydisk {

// The part of a restart check that bounds the secured entries which the voter may have forgotten:
// it may have confirmed them from memory. model/README.md gives the rules.
class HedgeFloor {
 public:
  // What the restart check knows.
  struct Evidence {
    // The manager's record vouches for the store, and its damaged position is known.
    bool is_intact;
    bool is_rolled_back;
    bool awaits_manager;
    const Membership& best_membership;
    Term highest_term;
    const std::map<MemberId, RestartReply>& answers;
  };

  explicit HedgeFloor(MemberContext& context);

  // None until the evidence suffices. It can only fall afterwards.
  std::optional<LogPosition> get_floor() const { return floor_; }
  const Member& get_spare() const { return membership_.get_active_spare(); }
  // Zero until the spare has answered.
  Term get_sealed_term() const { return seal_ ? seal_->term : 0; }
  bool has_verified_seal() const {
    return seal_ && seal_->integrity != SpareIntegrity::kUnverified;
  }
  // True if the entry that follows the log may be secured, with a readable copy on the spare.
  bool may_spare_hold_next_entry() const;
  // True if a suspended entry may be secured, and the sealed spare cannot deny having stored it.
  bool may_spare_have_lost_second_copy() const;

  // Unless `evidence.is_intact`, every other voter must have answered the second round.
  void update_floor(const Evidence& evidence);
  // Does nothing if the log has reached the floor.
  void request_seal() const;
  void handle_seal_reply(const SealReply& reply);

 private:
  void lower_floor(LogPosition position) { floor_ = std::min(floor_.value_or(position), position); }
  bool has_later_final_membership(const RestartReply& answer) const;
  void use_single_answer(const RestartReply& answer);
  void use_all_answers(const Evidence& evidence);

  MemberContext& context_;
  const uint64_t nonce_;
  // The only membership under which the voter can have confirmed an entry that it now lacks.
  Membership membership_;
  // The highest term in which it can have done so.
  Term confirmed_term_;
  // The end of the stored log at the restart, with the suspended entries.
  const LogPosition stored_position_;
  bool is_term_known_ = false;
  std::optional<SealReply> seal_;
  std::optional<LogPosition> floor_;
};

}  // namespace steadydisk
