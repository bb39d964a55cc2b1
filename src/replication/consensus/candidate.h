#pragma once

#include <map>
#include <vector>

#include "replication/member/member_context.h"

namespace steadydisk {

// The role of a member that a client has asked to take over: a pre-vote, then a vote. It holds the
// client's requests meanwhile. A timeout releases them but keeps the votes, so an election still
// succeeds when every flush is slower than the timeout. A voter that answers after a timeout
// lengthens the later ones, so an election also succeeds when every message is slower.
class Candidate {
 public:
  struct HeldRequest {
    ChannelId channel;
    CommitRequest request;
  };

  explicit Candidate(MemberContext& context);

  bool is_attempt_running() const { return timeout_timer_.is_pending(); }
  // The term whose votes it is collecting, or zero.
  Term get_term() const { return term_; }
  Instant get_start_time() const { return start_time_; }

  // Starts a pre-vote. The member leads only if its log reaches both positions.
  void start_attempt(Term replaced_term, LogPosition watermark, LogPosition vote_floor);
  void hold_request(ChannelId channel, CommitRequest&& request);

  // Returns a term if the pre-vote has just succeeded. The caller then promises that term and calls
  // request_votes().
  std::optional<Term> handle_pre_vote_reply(const PreVoteReply& reply);
  void request_votes(Term term);
  void handle_vote_reply(const VoteReply& reply);

  // The member's own vote counts only once its promise is recoverable.
  bool has_won() const;
  std::vector<HeldRequest> take_held_requests();
  // Refuses the held requests, and names `hint` as the member to ask next.
  void end_attempt(Member hint, Term term = 0);

 private:
  void request_log_tail(const Member& voter);
  void send_vote_requests(bool is_confirmation);
  bool has_quorum(const std::map<MemberId, bool>& answers, bool has_own_vote) const;
  void start_timeout(Duration timeout);
  void record_late_answer();
  void release_requests_soon();
  void reject_held_requests(Member hint, Term term);
  bool have_all_answered(const std::map<MemberId, bool>& answers) const;

  MemberContext& context_;
  std::vector<HeldRequest> held_requests_;
  Timer timeout_timer_;
  Instant next_tail_request_time_;
  Instant start_time_;
  Member replaced_primary_;
  Member best_hint_;
  // The start of the first attempt that has timed out since the last late answer.
  std::optional<Instant> expired_start_time_;
  Duration answer_delay_{};

  // The pre-vote. The nonce is zero outside it.
  uint64_t nonce_ = 0;
  Term replaced_term_ = 0;
  LogPosition minimum_position_;
  // Committed before the first probe, so an answer must reach it. A later one can be ahead of all.
  LogPosition probed_watermark_;
  LogPosition best_position_;
  std::map<MemberId, bool> pre_votes_;

  Term term_ = 0;
  bool is_term_reserved_ = false;  // The member's promise was recoverable before any vote.
  std::map<MemberId, bool> votes_;
  std::map<MemberId, bool> confirmations_;
};

}  // namespace steadydisk
