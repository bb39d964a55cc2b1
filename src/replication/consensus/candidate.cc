#include "replication/consensus/candidate.h"

#include <algorithm>

#include "base/check.h"
#include "base/rare_path.h"

namespace steadydisk {
namespace {

constexpr Duration kPreVoteTimeout = 100ms;
constexpr Duration kVoteTimeout = 400ms;
constexpr Duration kMaxAnswerDelay = 2s;
constexpr Duration kRefusalGracePeriod = 1ms;
// A voter with a better log usually leads the group long before this.
constexpr Duration kTailRequestInterval = 1s;
constexpr size_t kMaxHeldRequestCount = 1024;

bool is_granted(const std::map<MemberId, bool>& answers, MemberId member_id) {
  const auto answer = answers.find(member_id);
  return answer != answers.end() && answer->second;
}

}  // namespace

Candidate::Candidate(MemberContext& context)
    : context_(context),
      timeout_timer_(context.node.runtime.loop),
      next_tail_request_time_(context.node.get_time() + kTailRequestInterval) {}

void Candidate::start_attempt(Term replaced_term, LogPosition watermark, LogPosition vote_floor) {
  start_time_ = context_.node.get_time();
  replaced_primary_ = context_.primary_hint;
  best_hint_ = {};
  // Keeping the nonce lets a voter that is slower than the client's retries still count.
  if (nonce_ == 0 || replaced_term != replaced_term_) {
    nonce_ = context_.node.runtime.get_random("candidate").draw_bits() | 1;
    probed_watermark_ = watermark;
  }
  replaced_term_ = replaced_term;
  minimum_position_ = std::max(watermark, vote_floor);
  best_position_ = context_.log.get_last_position();
  pre_votes_.clear();
  for (const Member& voter : context_.list_other_voters()) {
    context_.node.transport.send_to_peer(voter.node_id,
                                         PreVoteRequest{context_.make_header(voter.id), nonce_});
  }
  // The handshake overlaps the election, so that the held writes can be hedged.
  context_.node.transport.open_link(context_.log.get_head().membership.spare.node_id);
  start_timeout(kPreVoteTimeout);
}

void Candidate::hold_request(ChannelId channel, CommitRequest&& request) {
  if (held_requests_.size() >= kMaxHeldRequestCount) {
    context_.reject_request(channel, request.header.request_id, Rejection::Reason::kBusy);
    return;
  }
  held_requests_.push_back({channel, std::move(request)});
}

std::optional<Term> Candidate::handle_pre_vote_reply(const PreVoteReply& reply) {
  if (nonce_ == 0 || reply.nonce != nonce_) {
    record_late_answer();
    return std::nullopt;
  }
  const Member& voter = reply.header.sender;
  if (reply.promised_term > replaced_term_) {
    count_rare_path<"replication.takeover_of_stale_term">();
    end_attempt(reply.is_primary ? voter : Member{}, reply.promised_term);
    return std::nullopt;
  }

  if (reply.membership.get_version() > context_.log.get_head().membership.get_version()) {
    probed_watermark_ = {};  // Voters that this member does not know may hold it.
  }
  if (reply.membership.get_active_spare().id != 0 &&
      (!reply.can_vote || reply.vote_floor >= probed_watermark_)) {
    probed_watermark_ = {};  // It may be a secured position, which the spare has yet to return.
  }
  const LogPosition last_position = context_.log.get_last_position();
  if (reply.last_position > best_position_) {
    best_position_ = reply.last_position;
    best_hint_ = reply.can_vote ? voter : best_hint_;
  }
  pre_votes_[voter.id] =
      reply.can_vote && last_position >= std::max(reply.last_position, reply.vote_floor);
  if (last_position >= minimum_position_ &&
      context_.log.get_head().membership.has_quorum([&](const Member& member) {
        return member == context_.self || is_granted(pre_votes_, member.id);
      })) {
    return replaced_term_ + 1;
  }

  if (reply.can_vote && reply.last_position > last_position) {
    request_log_tail(voter);
  }
  // A live primary's log is usually ahead, but it is the member that the client cannot use.
  if (reply.can_vote && !reply.is_primary && reply.last_position > last_position) {
    count_rare_path<"replication.takeover_redirected">();
    end_attempt(voter);
  } else if (have_all_answered(pre_votes_)) {
    end_attempt(best_hint_);
  } else if (!pre_votes_[voter.id]) {
    release_requests_soon();
  }
  return std::nullopt;
}

// No primary has reached this member since its first attempt, so `voter` may be unable to.
void Candidate::request_log_tail(const Member& voter) {
  const NodeContext& node = context_.node;
  if (node.get_time() >= next_tail_request_time_ && !context_.get_metadata().restart &&
      !node.is_store_backlogged() && node.store.get_space_level() == SpaceLevel::kAvailable &&
      node.runtime.versions.get_cluster_version() > kRelease02Version) {
    next_tail_request_time_ = node.get_time() + kTailRequestInterval;
    node.transport.send_to_peer(
        voter.node_id, LogPositionReply{.header = context_.make_header(voter.id),
                                        .last_position = context_.log.get_last_position()});
  }
}

void Candidate::request_votes(Term term) {
  STEADYDISK_CHECK(
      term == context_.get_promised_term() && context_.log.get_last_position() >= minimum_position_,
      "term={} promised_term={} last_index={} minimum_index={}", term, context_.get_promised_term(),
      context_.log.get_last_index(), minimum_position_.index);
  nonce_ = 0;
  term_ = term;
  is_term_reserved_ = context_.is_promise_recoverable(context_.self);
  votes_.clear();
  confirmations_.clear();
  send_vote_requests(/*is_confirmation=*/false);
  start_timeout(kVoteTimeout);
}

void Candidate::send_vote_requests(bool is_confirmation) {
  for (const Member& voter : context_.list_other_voters()) {
    context_.node.transport.send_to_peer(
        voter.node_id,
        VoteRequest{context_.make_header(voter.id), term_, context_.log.get_last_position(),
                    is_confirmation, is_term_reserved_});
  }
}

void Candidate::handle_vote_reply(const VoteReply& reply) {
  const Member& voter = reply.header.sender;
  if (reply.term != term_) {
    return;
  }
  if (reply.is_confirmation) {
    confirmations_[voter.id] = confirmations_[voter.id] || reply.is_granted;
    return;
  }
  votes_[voter.id] = votes_[voter.id] || reply.is_granted;
  if (reply.is_granted && context_.log.get_head().membership.is_joint() &&
      has_quorum(votes_, true)) {
    send_vote_requests(/*is_confirmation=*/true);
  }
  if (reply.is_granted || nonce_ != 0) {
    return;
  }
  count_rare_path<"replication.vote_refused">();
  best_hint_ = reply.has_better_log ? voter : best_hint_;
  if (!has_quorum(votes_, true) &&
      ((reply.has_better_log && voter != replaced_primary_) || have_all_answered(votes_))) {
    end_attempt(best_hint_);
  } else if (!has_quorum(votes_, true) &&
             (voter != replaced_primary_ || !have_all_answered(pre_votes_))) {
    release_requests_soon();
  }
}

// The voter that has not answered has probably failed. The one that refused may be a rival
// candidate, or a primary that was only slow. The client should not wait for the timeout, though a
// late answer still counts.
void Candidate::release_requests_soon() {
  timeout_timer_.start(kRefusalGracePeriod, [this] {
    count_rare_path<"replication.takeover_contested">();
    reject_held_requests(best_hint_, 0);
  });
}

// A voter with an old disk may not know a candidate of a joint configuration, and so not probe it.
// A confirmation follows the promises of a quorum, so its restart check still finds term_.
bool Candidate::has_won() const {
  const bool is_joint = context_.log.get_head().membership.is_joint();
  return term_ != 0 && has_quorum(is_joint ? confirmations_ : votes_,
                                  is_term_reserved_ || context_.promises.is_promise_durable());
}

bool Candidate::has_quorum(const std::map<MemberId, bool>& answers, bool has_own_vote) const {
  return context_.log.get_head().membership.has_quorum([&](const Member& member) {
    return member == context_.self ? has_own_vote : is_granted(answers, member.id);
  });
}

std::vector<Candidate::HeldRequest> Candidate::take_held_requests() {
  return std::exchange(held_requests_, {});
}

void Candidate::end_attempt(Member hint, Term term) {
  nonce_ = 0;
  timeout_timer_.cancel();
  reject_held_requests(hint, term);
}

void Candidate::reject_held_requests(Member hint, Term term) {
  const bool is_watermark_lost =
      have_all_answered(pre_votes_) && probed_watermark_ > best_position_;
  for (const HeldRequest& held : take_held_requests()) {
    Rejection rejection = context_.make_rejection(
        held.request.header.request_id,
        is_watermark_lost ? Rejection::Reason::kWatermarkMissing : Rejection::Reason::kNotPrimary);
    rejection.term = std::max(rejection.term, term);
    rejection.primary_hint = hint;
    context_.node.transport.send_reply(held.channel, std::move(rejection));
  }
}

// A dead voter never answers, so only a slow one delays the client's move to another member.
void Candidate::record_late_answer() {
  if (const auto start_time = std::exchange(expired_start_time_, std::nullopt)) {
    count_rare_path<"replication.takeover_timeout_extended">();
    answer_delay_ =
        std::clamp(context_.node.get_time() - *start_time, answer_delay_, kMaxAnswerDelay);
  }
}

void Candidate::start_timeout(Duration timeout) {
  timeout_timer_.start(timeout + 2 * answer_delay_, [this] {
    count_rare_path<"replication.takeover_timed_out">();
    expired_start_time_ = expired_start_time_.value_or(start_time_);
    end_attempt(best_hint_);
  });
}

bool Candidate::have_all_answered(const std::map<MemberId, bool>& answers) const {
  return std::ranges::all_of(context_.list_other_voters(),
                             [&](const Member& voter) { return answers.contains(voter.id); });
}

}  // namespace steadydisk
