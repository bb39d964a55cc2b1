#pragma once

#include <algorithm>
#include <map>
#include <optional>

#include "replication/recovery/restart_policy.h"
#include "replication/spare/hedge_floor.h"

namespace steadydisk {

// Establishes what a restarted member may have promised and acknowledged, in case its disk is old
// or damaged. It sends the probes and keeps the answers. restart_policy.h has the rules.
class RestartCheck {
 public:
  // Records `mark`, the store's mark at this start, unless an earlier restart is still unverified.
  RestartCheck(MemberContext& context, StoreMark mark);

  // Call one of these with the manager's record, before the node reports a new mark. Only the first
  // call counts.
  void compare_with_record(StoreMark recorded_mark);
  void record_former_disk();
  // Call when the manager has answered needs_rollback_record().
  void confirm_rollback_record();
  // A member with an outdated membership learns of the current voters when they contact it.
  void add_contact(const Member& member);
  // The manager reports that the disk of `member_id` is gone. It repeats that while it is true.
  void record_lost_member(MemberId member_id);
  void handle_probe_reply(const RestartReply& reply);
  void handle_seal_reply(const SealReply& reply);

  // None until the member may vote and acknowledge. It can only fall afterwards.
  std::optional<LogPosition> get_vote_floor() const { return decision_.floors.vote_floor; }
  bool needs_rollback_record() const { return decision_.needs_rollback_record; }
  LogPosition find_reported_floor() const;
  // The member must promise it before it votes or acknowledges.
  Term get_highest_term() const { return std::max(answers_.highest_term, reserved_term_); }
  // As in RestartReply.
  std::optional<LogPosition> find_hedged_position() const;
  std::optional<UnrecoverableTail> find_unrecoverable_tail() const;
  std::optional<LogPosition> get_end_position() const { return decision_.end_position; }
  // Ends the check in the store. Destroy it next.
  void clear_record();

 private:
  RestartInputs collect_inputs() const;
  bool have_all_witnesses_answered() const;
  void send_probes();
  void start_second_round();
  void repeat_round();
  void discard_answers_from_before_rollback_record();
  void update_decision();

  MemberContext& context_;
  uint64_t nonce_;  // Of the current round of probes.
  const Instant start_time_;
  const std::optional<LogPosition> position_before_tear_;
  std::optional<Instant> comparison_time_;
  bool has_manager_record_ = false;
  bool is_rollback_recorded_ = false;
  bool awaits_rollback_record_ = false;  // As of the last decision.
  Term minimum_term_ = 0;                // What the second round makes the voters promise.
  // The highest term that the member may have promised only in memory. Zero once the answers cover
  // it.
  Term reserved_term_ = context_.promises.get_reserved_term();
  // One of them has made each promise that the member may have forgotten.
  const std::vector<Member> witnesses_ = context_.list_other_voters();
  std::map<MemberId, Member> contacts_;
  RestartAnswers answers_;
  HedgeFloor hedge_floor_{context_};
  RestartDecision decision_;
  bool has_primary_answered_probe_ = false;  // Since the last probes were sent.
  Timer probe_timer_;
};

}  // namespace steadydisk
