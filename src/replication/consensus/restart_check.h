#pragma once

#include <map>
#include <optional>

#include "replication/spare/hedge_floor.h"

namespace steadydisk {

// Establishes what a restarted member may have promised and acknowledged, in case its disk is old
// or damaged. docs/replication.md gives the rules.
class RestartCheck {
 public:
  struct Blockage {
    Doubt doubt;  // Names the other members that may have stored an entry beyond the log.
    std::vector<Member> answering_voters;
    // Also true if there are none. False just after one has returned, since floors may yet fall.
    bool are_silent_members_lost = false;
  };

  // Records `mark`, the store's mark at this start, unless an earlier restart is still unverified.
  RestartCheck(MemberContext& context, StoreMark mark);

  // Call with the manager's record, before the node reports a new mark. Only the first call counts.
  void compare_with_record(StoreMark recorded_mark);
  // A member with an outdated membership learns of the current voters when they contact it.
  void add_contact(const Member& member);
  // The manager reports that the disk of `member_id` is gone. It repeats that while it is true.
  void record_lost_member(MemberId member_id);
  void handle_probe_reply(const RestartReply& reply);
  void handle_seal_reply(const SealReply& reply);

  // None until the member may vote and acknowledge. It can only fall afterwards.
  std::optional<LogPosition> get_vote_floor() const { return vote_floor_; }
  // True if the member would have a vote floor, were its store not a copy.
  bool is_waiting_as_copy() const;
  // A voter that has not answered the current round, and is not reported as lost.
  std::optional<Member> find_awaited_voter() const;
  // True while a later restart, or a later update of the vote floor, must know of a copied store.
  bool needs_copy_flag() const;
  // What another voter's restart check must cover. It also exists before the vote floor does.
  LogPosition find_reported_floor() const;
  Term get_highest_term() const { return highest_term_; }
  // As in RestartReply.
  std::optional<LogPosition> find_hedged_position() const;
  // Set if a quorum answers, but none of its logs has reached the vote floor for a long time.
  std::optional<Blockage> find_blockage() const;
  // None until the check can end, once the durable log has reached this position.
  std::optional<LogPosition> find_end_position() const;
  // Ends the check in the store. Destroy it next.
  void clear_record();

 private:
  struct LastAnswer {
    Instant time;
    LogPosition last_position;
    LogPosition vote_floor;
    LogPosition hedged_position;
  };

  const RestartRecord& get_record() const { return *context_.get_metadata().restart; }
  bool matches_recorded_mark() const { return has_manager_record_ && !get_record().is_rolled_back; }
  bool is_store_intact() const;
  void send_probes();
  void start_second_round();
  bool is_reported_lost(MemberId member_id) const;
  bool is_ignored(MemberId member_id) const;
  bool have_all_voters_answered() const;
  bool can_all_voters_vote() const;
  LogPosition find_vouched_floor() const;
  std::optional<LogPosition> compute_floor_from_all_answers() const;
  std::optional<LogPosition> compute_vote_floor() const;
  void update_vote_floor();
  bool is_silent(const Member& voter) const;

  MemberContext& context_;
  uint64_t nonce_;  // Of the current round of probes.
  const Instant start_time_;
  const std::optional<LogPosition> position_before_tear_;
  bool has_manager_record_ = false;
  Instant manager_record_time_;
  Instant last_return_time_;  // When a silent voter or the spare last began to answer.
  bool is_second_round_ = false;
  Term minimum_term_ = 0;  // What the second round makes the voters promise.
  std::map<MemberId, Member> contacts_;
  std::map<MemberId, RestartReply> answers_;
  std::map<MemberId, LastAnswer> last_answers_;  // Of members that can vote, from any round.
  std::map<MemberId, Instant> loss_report_times_;
  Membership best_membership_;  // Of the best log among this member's and the answers.
  LogPosition best_position_;
  LogPosition best_commit_position_;
  Term highest_term_ = 0;
  // The vote floor is the higher of these two, which cover the committed and the secured entries.
  std::optional<LogPosition> commit_floor_;
  HedgeFloor hedge_floor_{context_};
  std::optional<LogPosition> vote_floor_;
  // Like commit_floor_, but only from answers in which every voter had a floor.
  std::optional<LogPosition> complete_commit_floor_;
  bool has_primary_answered_probe_ = false;  // Since the last probes were sent.
  Timer probe_timer_;
};

}  // namespace steadydisk
