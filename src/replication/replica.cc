#include "replication/replica.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/check.h"
#include "base/prefetch.h"
#include "base/rare_path.h"
#include "health/delay_signal.h"
#include "replication/spare/adoption.h"
#include "replication/spare/hedged_position.h"

namespace steadydisk {

using Reason = Rejection::Reason;

// A revert's progress is reported in these steps, so that it causes few reports.
constexpr BlockNumber kBlocksPerRevertReport = 4 * kBlocksPerExtent;
// A client names the terms that it has seen, and members adopt them. Without this bound, one false
// request could take a group to the last term, where it can never elect another primary.
constexpr Term kMaxTermLead = Term{1} << 24;
// An election that includes the entry's other holder takes much less.
constexpr Duration kUnreadableOfferTimeout = 5s;
// A voter repeats its probes at least twice in this period, until its restart check ends.
constexpr Duration kRestartProbeLifetime = 1s;
// No connection has this id, so the transport drops the replies.
constexpr ChannelId kLocalChannel = 0;

namespace {

// A primary can learn of a higher cluster version before this member does.
bool may_store_doubt(const MemberContext& context, const auto& record) {
  return get_required_version(record) <= context.node.runtime.versions.get_cluster_version();
}

// The spare is securing writes while this member's device hangs. Its promise would wait behind
// them, and a takeover that needs it would only end the term of the primary that still serves. This
// ends once the entries are durable, so a device that is merely slow prevents no election.
bool is_hedge_stalled(const MemberContext& context) {
  const LogIndex hedged_index =
      std::min(context.get_metadata().hedged_position.index, context.log.get_last_index());
  return hedged_index > context.log.get_durable_index() &&
         context.node.store.get_device_delay() >= kSlowPeriod;
}

}  // namespace

Replica::Replica(NodeContext& node, StoredReplica& stored, std::optional<StoreMark> restart_mark)
    : context_(node, stored,
               [this] {
                 if (primary_) {
                   primary_->handle_local_sync();
                 } else {
                   backup_.acknowledge_durable_entries();
                 }
                 update_roles();
               }),
      backup_(context_),
      repairer_(context_),
      read_server_(context_, repairer_),
      version_source_(context_, repairer_) {
  context_.on_change = [this] { update_roles(); };
  if (restart_mark) {
    start_restart_check(*restart_mark);
  }
  // Also after a restart, which may have preserved the member's creation but not this promise.
  if (context_.log.get_last_position().term > context_.get_promised_term()) {
    promise_term(context_.log.get_last_position().term, {});
  }
  update_roles();
}

void Replica::start_restart_check(StoreMark mark) {
  restart_check_ = std::make_unique<RestartCheck>(context_, mark);
  tail_restorer_ = std::make_unique<TailRestorer>(context_);
}

void Replica::prefetch_state() const {
  prefetch_object(own_state_);
  prefetch_object(*this);
  own_state_.prefetch_all();
}

void Replica::update_prefetch_lists() {
  const Membership& membership = context_.log.get_head().membership;
  own_state_ = peer_state_ = {};
  context_.stored.list_state(own_state_);
  own_state_.add_elements(membership.voters);
  own_state_.add_elements(get_applied_state().head.membership.voters);
  if (primary_) {
    primary_->list_state(own_state_);
    for (const Member& voter : context_.list_other_voters()) {
      context_.node.transport.list_peer_state(voter.node_id, peer_state_);
    }
    context_.node.transport.list_peer_state(membership.spare.node_id, peer_state_);
  }
}

void Replica::prefetch_backup_links() const {
  peer_state_.prefetch_all();
  for (const Member& voter : context_.log.get_head().membership.voters) {
    context_.node.transport.prefetch_link(voter.node_id);
  }
}

void Replica::compare_with_record(StoreMark recorded_mark) {
  if (restart_check_) {
    restart_check_->compare_with_record(recorded_mark);
    update_roles();
  }
}

void Replica::record_former_disk() {
  if (restart_check_) {
    restart_check_->record_former_disk();
  }
}

void Replica::confirm_rollback_record() {
  if (restart_check_) {
    restart_check_->confirm_rollback_record();
    update_roles();
  }
}

void Replica::record_lost_member(MemberId member_id) {
  if (repair_retrier_) {
    repair_retrier_->record_lost_member(member_id);
  }
  if (restart_check_) {
    restart_check_->record_lost_member(member_id);
    update_roles();
  }
}

void Replica::defer_fill(Duration delay) {
  count_rare_path<"replication.fill_deferred">();
  fill_delay_timer_.start(delay, [this] { update_roles(); });
  update_roles();
}

void Replica::set_origin(OriginLocation origin) {
  if (base_copier_) {
    base_copier_->set_origin(std::move(origin));
    update_roles();
  }
}

void Replica::handle_message(ChannelId channel, CommitRequest&& request) {
  if (primary_) {
    prefetch_backup_links();
  }
  const auto* mutation = std::get_if<Mutation>(&request.operation);
  const auto* fence = std::get_if<Fence>(&request.operation);
  if (const VolumeLayout layout = context_.get_metadata().label.layout;
      fence != nullptr && fence->session_id != 0 && fence->layout != layout) {
    spdlog::error(
        "refusing a fence with stripe_size_bytes={} key_check_value={:x}: group_id={} has {} and "
        "{:x}",
        fence->layout.stripe_size_bytes, fence->layout.key_check_value, context_.group_id,
        layout.stripe_size_bytes, layout.key_check_value);
    context_.reject_request(channel, request.header.request_id, Reason::kInvalid);
  } else if (is_valid_operation(request.operation) && (mutation == nullptr || !mutation->doubt)) {
    if (mutation != nullptr && tail_restorer_) {
      tail_restorer_->restore_from_request(request.attachment, *mutation);
    }
    dispatch_request(channel, std::move(request));
  } else {
    context_.reject_request(channel, request.header.request_id, Reason::kInvalid);
  }
}

bool Replica::is_fenced(const CommitRequest& request) const {
  const Fence& current = context_.log.get_head().fence;
  if (const auto* fence = std::get_if<Fence>(&request.operation)) {
    const bool has_other_writer_intervened = request.attachment != AttachmentEpoch{} &&
                                             request.attachment < current.attachment &&
                                             current.attachment < fence->attachment;
    return fence->attachment < current.attachment || has_other_writer_intervened ||
           (fence->attachment == current.attachment && fence->session_id != current.session_id);
  }
  return std::holds_alternative<Mutation>(request.operation) &&
         request.attachment < current.attachment;
}

bool Replica::exceeds_term_lead(const CommitRequest& request) const {
  return std::max(request.header.watermark.term, request.replaced_term) >
         context_.get_promised_term() + kMaxTermLead;
}

void Replica::refuse_write(ChannelId channel, const CommitRequest& request) {
  if (!primary_ && context_.log.get_last_index() > context_.log.get_commit_index() &&
      !is_fenced(request) && !exceeds_term_lead(request)) {
    ensure_takeover(request);
  }
  context_.reject_request(channel, request.header.request_id, Reason::kUnavailable);
  update_roles();
}

void Replica::dispatch_request(ChannelId channel, CommitRequest&& request) {
  const auto reject = [&](Reason reason) {
    context_.reject_request(channel, request.header.request_id, reason);
  };
  // Any role refuses a fenced client, so that it cannot cause takeovers.
  if (is_fenced(request)) {
    count_rare_path<"replication.request_fenced">();
    reject(Reason::kFenced);
    return;
  }
  if (exceeds_term_lead(request)) {
    reject(Reason::kUnavailable);
    return;
  }
  if (primary_ && request.header.watermark.term > context_.get_promised_term()) {
    count_rare_path<"replication.deposed_by_watermark">();
    promise_term(request.header.watermark.term, {});
  }
  if (primary_) {
    primary_->handle_request(channel, std::move(request));
    return;
  }
  if (const std::optional<Reason> reason = ensure_takeover(request)) {
    reject(*reason);
    return;
  }
  candidate_->hold_request(channel, std::move(request));
}

std::optional<Reason> Replica::ensure_takeover(const CommitRequest& request) {
  if (!may_participate() || context_.log.get_head().membership.generation == 0) {
    return Reason::kUnavailable;
  }
  if (!candidate_ || !candidate_->is_attempt_running()) {
    if (request.replaced_term == 0 || request.replaced_term < context_.get_promised_term() ||
        must_defer_election()) {
      return Reason::kNotPrimary;
    }
    if (!candidate_) {
      candidate_ = std::make_unique<Candidate>(context_);
    }
    candidate_->start_attempt(request.replaced_term, request.header.watermark, get_vote_floor());
  }
  return std::nullopt;
}

void Replica::handle_message(ChannelId channel, const ReadRequest& request) {
  read_server_.handle_request(channel, request, restart_check_ == nullptr);
}

bool Replica::follow_primary(ChannelId channel, const PeerHeader& header, Term term,
                             uint32_t stream_id) {
  if (!may_participate()) {
    restart_check_->add_contact(header.sender);
  }
  if (!may_participate() || term < context_.get_promised_term() ||
      (primary_ && term == context_.get_promised_term())) {
    backup_.refuse_request(channel, header, stream_id);
    return false;
  }
  if (term > context_.get_promised_term()) {
    promise_term(term, header.sender);
  }
  context_.primary_hint = header.sender;
  // A pre-vote continues: the primary that it would replace may well be alive.
  if (candidate_ && (candidate_->get_term() == term || !candidate_->is_attempt_running())) {
    end_current_role();
  }
  return true;
}

void Replica::handle_message(ChannelId channel, AppendRequest&& request) {
  if (const auto& tail = context_.stored.get_log_tail(); !tail.empty()) {
    prefetch_object(tail.front());
  }
  if (request.entry &&
      (request.entry->position.index != request.previous.index + 1 ||
       request.entry->position.term < request.previous.term ||
       request.entry->position.term > request.term ||
       (request.entry->is_doubtful() && !may_store_doubt(context_, *request.entry)) ||
       !is_valid_operation(request.entry->operation))) {
    backup_.refuse_request(channel, request.header, request.stream_id);
  } else if (follow_primary(channel, request.header, request.term, request.stream_id)) {
    backup_.handle_append(channel, std::move(request));
  }
}

void Replica::handle_message(ChannelId channel, InstallRequest&& request) {
  if (request.state.is_valid() && request.state.head.position.term <= request.term &&
      (request.state.head.doubtful_writes.empty() || may_store_doubt(context_, request.state)) &&
      follow_primary(channel, request.header, request.term, request.stream_id)) {
    std::vector<BlockVersion> versions = context_.log.list_unreadable_versions();
    const LogIndex applied_index = context_.log.get_applied_index();
    backup_.handle_install(channel, std::move(request));
    if (context_.log.get_applied_index() != applied_index) {
      history_trimmer_.clear_silence_indexes();
    }
    // No fill reads the other copy of an applied write, which may be corrupt in other blocks.
    std::erase_if(versions, [&](const BlockVersion& version) {
      return version.index > context_.log.get_applied_index() ||
             context_.get_metadata().gaps.contains(version.index);
    });
    repairer_.refetch_versions(versions);
  }
}

void Replica::handle_message(ChannelId /*channel*/, const AppendReply& reply) {
  history_trimmer_.record_contact(reply.header.sender.id);
  if (primary_ && reply.term > context_.get_promised_term()) {
    count_rare_path<"replication.deposed_by_backup">();
    promise_term(reply.term, {});
  } else if (primary_) {
    primary_->handle_reply(reply);
  }
}

void Replica::record_contact(const Member& member) {
  history_trimmer_.record_contact(member.id);
  if (restart_check_) {
    restart_check_->add_contact(member);
  }
}

void Replica::send_reply_after_sync(ChannelId channel, Message reply) {
  context_.node.store.sync(lifetime_.bind([this, channel, reply = std::move(reply)] {
    context_.node.transport.send_reply(channel, reply);
  }));
}

void Replica::handle_message(ChannelId channel, const RestartQuery& query) {
  const Member& sender = query.header.sender;
  if (query.minimum_term > context_.get_promised_term()) {
    promise_term(query.minimum_term, {});
  }
  if (primary_) {
    primary_->handle_backup_restart(sender.id, query.nonce);
  }
  restart_probe_deadline_ = context_.node.get_time() + kRestartProbeLifetime;
  context_.partial_copies.send_own_copies(sender);
  record_contact(sender);
  const ReplicaLog& log = context_.log;
  const ReplicaMetadata& metadata = context_.get_metadata();
  RestartReply reply{
      .header = context_.make_header(sender.id),
      .nonce = query.nonce,
      .promised_term =
          std::max(metadata.promised_term, restart_check_ ? restart_check_->get_highest_term() : 0),
      .is_primary = primary_ != nullptr,
      .can_vote = may_participate(),
      .is_rolled_back = metadata.restart && metadata.restart->is_rolled_back,
      .last_position = log.get_last_position(),
      .commit_position = log.get_position(log.get_commit_index()),
      .vote_floor = restart_check_ ? restart_check_->find_reported_floor() : LogPosition{},
      .membership = log.get_head().membership,
      .hedged_position =
          restart_check_ ? restart_check_->find_hedged_position() : get_hedged_position(context_)};
  if (query.minimum_term == 0) {
    context_.node.transport.send_reply(channel, std::move(reply));
  } else {
    // The sender relies on the promise of minimum_term, so it must survive a power loss.
    send_reply_after_sync(channel, std::move(reply));
  }
}

void Replica::handle_message(ChannelId /*channel*/, const RestartReply& reply) {
  if (restart_check_) {
    restart_check_->handle_probe_reply(reply);
  }
}

void Replica::learn_peer_history(const Member& peer, std::span<const LogPosition> term_starts,
                                 LogIndex applied_index) {
  context_.log.learn_history(term_starts, applied_index);
  context_.partial_copies.send_own_copies(peer, applied_index);
  record_contact(peer);
}

void Replica::handle_message(ChannelId channel, const FillQuery& query) {
  learn_peer_history(query.header.sender, query.term_starts, query.applied_index);
  context_.node.transport.send_reply(
      channel, FillReply{context_.make_header(query.header.sender.id), query.nonce,
                         context_.log.get_position(context_.log.get_commit_index()),
                         context_.get_metadata().gaps});
}

void Replica::handle_message(ChannelId /*channel*/, const FillReply& reply) {
  if (gap_filler_) {
    gap_filler_->handle_probe_reply(reply);
  }
  if (repair_retrier_) {
    repair_retrier_->handle_probe_reply(reply);
  }
}

void Replica::handle_message(ChannelId channel, const HeldIndexQuery& query) {
  learn_peer_history(query.header.sender, query.term_starts, query.applied_index);
  send_reply_after_sync(channel, history_trimmer_.report_held_indexes(query.header.sender.id));
}

void Replica::handle_message(ChannelId /*channel*/, const HeldIndexReply& reply) {
  history_trimmer_.handle_reply(reply);
}

void Replica::handle_message(ChannelId channel, const LogPositionQuery& query) {
  record_contact(query.header.sender);
  const ReplicaLog& log = context_.log;
  LogPositionReply reply{.header = context_.make_header(query.header.sender.id),
                         .last_position = log.get_last_position(),
                         .release_position = log.get_position(log.get_commit_index())};
  // Such a spare must keep its entries, but still needs the last position to offer them.
  if (contains_member(context_.list_awaited_spares(), query.header.sender.id)) {
    reply.release_position = {};
  }
  context_.node.transport.send_reply(channel, reply);
}

void Replica::handle_message(ChannelId channel, const LogPositionReply& candidate_state) {
  const MemberId candidate_id = candidate_state.header.sender.id;
  if (!contains_member(context_.list_other_voters(), candidate_id)) {
    return;
  }
  if (primary_ && candidate_state.last_position.index < context_.log.get_base_index()) {
    // The candidate cannot answer on a connection that it has dialed, so no stream counts this.
    context_.node.transport.send_reply(
        channel, InstallRequest{context_.make_header(candidate_id), context_.get_promised_term(),
                                /*stream_id=*/0, context_.log.get_applied_state()});
  } else {
    offer_log_tail(context_, channel, candidate_state);
  }
}

void Replica::handle_message(ChannelId channel, const PreVoteRequest& request) {
  record_contact(request.header.sender);
  context_.node.transport.send_reply(
      channel, PreVoteReply{.header = context_.make_header(request.header.sender.id),
                            .nonce = request.nonce,
                            .promised_term = context_.get_promised_term(),
                            .is_primary = primary_ != nullptr,
                            .can_vote = may_participate() && !must_defer_election(),
                            .last_position = context_.log.get_last_position(),
                            .vote_floor = get_vote_floor(),
                            .membership = context_.log.get_head().membership});
}

void Replica::handle_message(ChannelId /*channel*/, const PreVoteReply& reply) {
  if (!candidate_) {
    return;
  }
  if (const std::optional<Term> term = candidate_->handle_pre_vote_reply(reply)) {
    // The promise ends every role but this one.
    std::unique_ptr<Candidate> candidate = std::move(candidate_);
    promise_term(*term, context_.self);
    candidate_ = std::move(candidate);
    candidate_->request_votes(*term);
  }
}

void Replica::handle_message(ChannelId channel, const VoteRequest& request) {
  const LogPosition last_position = context_.log.get_last_position();
  VoteReply reply{.header = context_.make_header(request.header.sender.id),
                  .term = request.term,
                  .is_confirmation = request.is_confirmation};
  if (may_participate() && request.term > context_.get_promised_term()) {
    reply.has_better_log = last_position > request.last_position;
    reply.is_granted = !reply.has_better_log && request.last_position >= get_vote_floor();
    // Promising even to a worse log stops this one from growing, so the next attempt succeeds.
    promise_term(request.term, reply.is_granted ? request.header.sender : Member{});
  } else if (request.is_confirmation) {
    // primary_hint is volatile, so a member that has restarted since its vote does not confirm it.
    reply.is_granted = request.term == context_.get_promised_term() &&
                       context_.primary_hint == request.header.sender;
  }
  if (!reply.is_granted ||
      (request.is_term_reserved && context_.is_promise_recoverable(request.header.sender))) {
    context_.node.transport.send_reply(channel, reply);
    return;
  }
  send_reply_after_sync(channel, reply);
}

void Replica::handle_message(ChannelId /*channel*/, const VoteReply& reply) {
  history_trimmer_.record_contact(reply.header.sender.id);
  if (candidate_) {
    candidate_->handle_vote_reply(reply);
  }
}

void Replica::handle_message(ChannelId channel, FetchRequest&& request) {
  version_source_.handle_fetch(channel, std::move(request));
}

void Replica::handle_message(ChannelId /*channel*/, FetchReply&& reply) {
  repairer_.handle_fetch_reply(reply);
  if (tail_restorer_) {
    tail_restorer_->handle_fetch_reply(reply);
  }
  if (repair_retrier_) {
    repair_retrier_->handle_fetch_reply(reply);
  }
  if (base_copier_) {
    base_copier_->handle_fetch_reply(reply);
  }
  if (gap_filler_) {
    gap_filler_->handle_fetch_reply(reply);
  }
}

void Replica::handle_message(ChannelId channel, const HedgeRequest& request) {
  if (!restart_check_) {
    backup_.handle_hedge(channel, request);
  }
}

void Replica::handle_message(ChannelId /*channel*/, const HedgeReply& reply) {
  if (primary_ && reply.term > context_.get_promised_term()) {
    count_rare_path<"replication.deposed_by_spare">();
    promise_term(reply.term, {});
  } else if (primary_) {
    primary_->handle_hedge_reply(reply);
  }
}

void Replica::handle_message(ChannelId /*channel*/, const SealReply& reply) {
  if (restart_check_) {
    restart_check_->handle_seal_reply(reply);
  }
}

void Replica::handle_message(ChannelId /*channel*/, PartialEntry&& partial) {
  context_.partial_copies.add_copy(std::move(partial));
  if (tail_restorer_) {
    tail_restorer_->restore_from_partial_copies();
  }
}

void Replica::handle_message(ChannelId /*channel*/, SpareOffer&& offer) {
  if (!may_adopt_entry(context_.log, offer)) {
    return;
  }
  if (offer.last_position.term > context_.get_promised_term()) {
    promise_term(offer.last_position.term, {});
  }
  // Votes for this member and its match with a primary refer to its present log.
  end_current_role();
  backup_.forget_stream();
  if (offer.entry.is_readable()) {
    count_rare_path<"replication.spare_entry_adopted">();
    // After kNoSpace, the spare repeats its offer.
    std::ignore = context_.log.append_entry(std::move(offer.entry));
  } else {
    handle_unreadable_offer(std::move(offer));
  }
}

// A restarted voter's floor covers the entry, but that voter may lack its predecessor. Only this
// member can then substitute it, and only a restart check collects the evidence for that.
void Replica::handle_unreadable_offer(SpareOffer&& offer) {
  if (!restart_check_) {
    const Instant now = context_.node.get_time();
    if (std::exchange(unreadable_offer_position_, offer.entry.position) != offer.entry.position) {
      unreadable_offer_time_ = now;
    }
    if (now - unreadable_offer_time_ < kUnreadableOfferTimeout || now >= restart_probe_deadline_) {
      return;
    }
    count_rare_path<"replication.restart_check_for_spare_entry">();
    unreadable_offer_position_ = {};
    context_.primary_hint = {};
    // The member has lost nothing since its last check, which equal marks express.
    start_restart_check({});
    restart_check_->compare_with_record({});
  }
  count_rare_path<"replication.spare_entry_unreadable">();
  tail_restorer_->add_unreadable_entry(std::move(offer));
}

void Replica::promise_term(Term term, Member primary_hint) {
  STEADYDISK_CHECK(term >= context_.get_promised_term(), "term={} promised_term={}", term,
                   context_.get_promised_term());
  context_.primary_hint = primary_hint;
  context_.promises.promise_term(term);
  end_current_role();
}

void Replica::end_current_role() {
  if (const std::unique_ptr<Primary> primary = std::move(primary_)) {
    primary->reject_waiting_requests();
  }
  if (const std::unique_ptr<Candidate> candidate = std::move(candidate_)) {
    candidate->end_attempt(context_.primary_hint);
  }
}

// Waiting for the last promise paces elections by the device, however slow it is.
bool Replica::must_defer_election() const {
  return (!context_.promises.is_promise_durable() && context_.primary_hint.id != 0) ||
         is_hedge_stalled(context_);
}

bool Replica::may_participate() const {
  return !restart_check_ || restart_check_->get_vote_floor().has_value();
}

LogPosition Replica::get_vote_floor() const {
  return restart_check_ ? restart_check_->get_vote_floor().value_or(LogPosition{}) : LogPosition{};
}

void Replica::update_roles() {
  update_reservation();
  if (restart_check_) {
    update_restart_check();
  }
  if (candidate_ && candidate_->has_won()) {
    const std::unique_ptr<Candidate> candidate = std::move(candidate_);
    ReplicationStatistics& statistics = context_.node.statistics;
    count_rare_path<"replication.takeover_won">();
    ++statistics.takeover_count;
    const Duration duration = context_.node.get_time() - candidate->get_start_time();
    statistics.takeover_latency.record(duration);
    context_.primary_hint = context_.self;
    primary_ = std::make_unique<Primary>(context_, candidate->get_term(), duration);
    for (Candidate::HeldRequest& held : candidate->take_held_requests()) {
      dispatch_request(held.channel, std::move(held.request));
    }
  }
  if (primary_ && primary_->is_removed()) {
    count_rare_path<"replication.primary_removed">();
    context_.primary_hint = {};
    end_current_role();
  }
  read_server_.resume_waiting_reads();
  update_base_copier();
  update_gap_filler();
  update_reverter();
  update_repair_retrier();
  context_.partial_copies.update_copies();
  history_trimmer_.schedule_probes();
  update_status();
  check_invariants();
}

void Replica::check_invariants() const {
  context_.log.check_invariants();
  const Term term = context_.get_promised_term();
  const Term last_term = context_.log.get_last_position().term;
  STEADYDISK_CHECK(last_term <= term, "last_term={} promised_term={}", last_term, term);
  STEADYDISK_CHECK(!primary_ || (!candidate_ && may_participate() && last_term == term),
                   "is_candidate={} may_participate={} last_term={} promised_term={}",
                   candidate_ != nullptr, may_participate(), last_term, term);
  STEADYDISK_CHECK(context_.get_metadata().restart.has_value() == (restart_check_ != nullptr),
                   "has_restart_check={}", restart_check_ != nullptr);
}

// Without the spare and another voter, a reservation shortens no takeover. It would only make this
// member wait for one of them after a restart.
void Replica::update_reservation() {
  if (context_.node.runtime.versions.get_cluster_version() <= kRelease02Version) {
    return;
  }
  const std::vector<NodeId>& node_ids = context_.node.unreachable_node_ids;
  const auto is_unreachable = [&](const Member& member) {
    return std::ranges::binary_search(node_ids, member.node_id);
  };
  const Membership& membership = context_.log.get_head().membership;
  if (!node_ids.empty() && !restart_check_ && is_unreachable(membership.get_active_spare()) &&
      std::ranges::any_of(membership.list_all_voters(), is_unreachable)) {
    context_.promises.release_reservation();
  } else {
    context_.promises.enable_reservation();
  }
}

void Replica::update_restart_check() {
  if (!may_participate()) {
    return;
  }
  if (restart_check_->get_highest_term() > context_.get_promised_term()) {
    promise_term(restart_check_->get_highest_term(), {});
  }
  // Recovery drops a torn entry without a trace, so the record stays until the floor is durable.
  ReplicaLog& log = context_.log;
  const std::optional<LogPosition> end_position = restart_check_->get_end_position();
  if (end_position && log.get_durable_index() >= log.get_applied_index() &&
      log.get_position(log.get_durable_index()) >= *end_position) {
    restart_check_->clear_record();
    restart_check_.reset();
    tail_restorer_.reset();
  } else if (std::optional<UnrecoverableTail> tail = restart_check_->find_unrecoverable_tail()) {
    tail_restorer_->substitute_entries(get_vote_floor(), std::move(tail->doubt),
                                       std::move(tail->answering_voters),
                                       tail->are_silent_members_lost);
  }
}

void Replica::update_gap_filler() {
  if (!context_.get_metadata().gaps.empty()) {
    if (!gap_filler_) {
      gap_filler_ = std::make_unique<GapFiller>(context_);
    }
    // A cancelled replacement would compete with the catch-up of the member that has returned.
    const bool is_suspended =
        fill_delay_timer_.is_pending() || context_.get_metadata().has_unverified_history ||
        !contains_member(context_.log.get_head().membership.voters, context_.self.id);
    gap_filler_->set_suspended(is_suspended);
    if (!is_suspended) {
      gap_filler_->close_scanned_gaps();
    }
  }
  if (context_.get_metadata().gaps.empty()) {
    gap_filler_.reset();
  }
}

void Replica::update_base_copier() {
  reconcile_base_gap(context_);
  if (!BaseCopier::is_needed(context_)) {
    base_copier_.reset();
  } else if (!base_copier_) {
    base_copier_ = std::make_unique<BaseCopier>(context_);
  }
}

void Replica::update_reverter() {
  context_.revert_budget.track_revert(context_.log.get_head());
  if (reverter_ && (!primary_ || !reverter_->is_current())) {
    reverter_.reset();
  }
  if (!reverter_ && primary_ && context_.log.get_head().is_reverting()) {
    reverter_ = std::make_unique<Reverter>(context_, repairer_, [this](CommitRequest request) {
      if (primary_) {
        primary_->handle_request(kLocalChannel, std::move(request));
      }
    });
  }
  if (reverter_) {
    reverter_->resume_after_commit();
  }
}

void Replica::update_repair_retrier() {
  if (!RepairRetrier::is_needed(context_)) {
    repair_retrier_.reset();
  } else if (!repair_retrier_) {
    repair_retrier_ = std::make_unique<RepairRetrier>(context_);
  }
}

void Replica::update_status() {
  const ReplicaMetadata& metadata = context_.get_metadata();
  const uint64_t version = context_.log.get_applied_state().head.membership.get_version();
  ReplicaStatus status{
      .is_complete = version != 0 && metadata.gaps.empty() &&
                     !(metadata.restart && metadata.restart->is_rolled_back),
      .can_vote = may_participate(),
      .is_primary = primary_ != nullptr,
      .term = metadata.promised_term,
      .membership_version = version,
      .lagging_member_ids = primary_ ? primary_->list_lagging_members() : std::vector<MemberId>{},
      .repair = context_.unrepaired.get_status()};
  const GroupHead& head = context_.log.get_applied_state().head;
  status.is_committed_voter = contains_member(head.membership.voters, context_.self.id) &&
                              (!head.membership.is_joint() ||
                               contains_member(head.membership.outgoing_voters, context_.self.id));
  status.needs_rollback_record = restart_check_ && restart_check_->needs_rollback_record();
  status.is_recovering = restart_check_ != nullptr && status.can_vote;
  if (primary_) {
    status.delayed_member_ids = primary_->list_delayed_members();
  }
  status.grant = head.fence.attachment.grant;
  if (head.base_state != BaseState::kNone) {
    status.base_cursor = get_base_end(context_);
    status.needs_origin = base_copier_ && base_copier_->needs_origin();
    status.is_base_copy_failing = base_copier_ && base_copier_->is_failing();
  }
  if (head.fence.revert_epoch) {
    status.revert_grant = head.fence.attachment.grant;
    status.revert_cursor = head.revert_cursor - head.revert_cursor % kBlocksPerRevertReport;
  }
  if (status != status_) {
    status_ = std::move(status);
    update_prefetch_lists();
    context_.node.on_status_change(context_.self.id);
  }
}

}  // namespace steadydisk
