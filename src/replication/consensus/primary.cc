#include "replication/consensus/primary.h"

#include <algorithm>

#include "base/check.h"
#include "base/rare_path.h"
#include "replication/consensus/redundant_trim.h"
#include "replication/consensus/resend_rules.h"
#include "wire/microseconds.h"

namespace steadydisk {
namespace {

using Reason = Rejection::Reason;

constexpr Duration kTickInterval = 20ms;
// How long a committed SnapshotUpdate waits for its slowest copy. A backup of 0.2.0 never reports.
constexpr Duration kUpdateApplyTimeout = 100ms;
constexpr size_t kMaxWaiterCount = 8192;
// Retries of control operations each append an entry, so a group without a quorum limits them.
constexpr size_t kMaxControlWaiterCount = 16;

size_t get_data_size(const LogEntry& entry) {
  const Mutation* mutation = entry.get_mutation();
  return mutation != nullptr ? mutation->data.size() : 0;
}

// An update lists every live epoch, so its retries would fill the metadata area of a primary that
// has no quorum.
bool is_update_pending(const ReplicaLog& log, const SnapshotUpdate& update) {
  for (LogIndex index = log.get_last_index(); index > log.get_commit_index(); --index) {
    if (const auto* pending = std::get_if<SnapshotUpdate>(&log.get_entry(index).operation)) {
      return *pending == update;
    }
  }
  return false;
}

// Such a write frees as many slots as it takes, and its volume is unusable until the revert ends.
bool is_replacing_revert_write(const MemberContext& context, const Mutation& mutation) {
  return mutation.kind == Mutation::Kind::kWrite && context.log.get_head().is_reverting() &&
         !context.stored.is_trim_retaining(mutation.blocks) &&
         context.stored.list_allocated_blocks(mutation.blocks, context.log.get_applied_index())
             .contains_all({{mutation.blocks.first, mutation.blocks.get_end()}});
}

// An import stops at the limit of a revert, so the revert that undoes one may exceed that limit. In
// a consistency group's promotion, the reverted volume can have finished its import.
bool has_imported_contents(const GroupHead& head) {
  return head.catalog_mark && (head.catalog_mark->is_import_unfinished ||
                               head.catalog_mark->import_base_epoch == kStandbyImportEpoch);
}

SpaceNotice get_space_notice(const MemberContext& context, const AppendStream& stream) {
  return stream.is_lagging()
             ? SpaceNotice{}
             : context.node.transport.get_peer_space_notice(stream.get_backup().node_id);
}

}  // namespace

Primary::Primary(MemberContext& context, Term term, Duration election_duration)
    : context_(context),
      term_(term),
      first_index_(context.log.get_last_index() +
                   list_doubt_notices(context.log.get_head()).size() + 1),
      election_us_(count_microseconds(election_duration)),
      space_credit_(context.node),
      tick_timer_(context.node.runtime.loop),
      update_timer_(context.node.runtime.loop),
      hedger_(context, term, first_index_, [this](uint32_t device_us) {
        last_node_id_ = context_.self.node_id;
        last_device_us_ = device_us;
        answer_waiters();
      }) {
  // The notices precede first_index_, so no substitute commits without them.
  for (Mutation& notice : list_doubt_notices(context.log.get_head())) {
    count_rare_path<"replication.doubt_notice">();
    append_operation(std::move(notice));
  }
  for (LogIndex index = context.log.get_commit_index() + 1; index < first_index_; ++index) {
    inherited_bytes_ += get_data_size(context.log.get_entry(index));
  }
  space_credit_.charge_bytes(inherited_bytes_);
  update_streams();
  append_operation(Barrier{});
}

void Primary::handle_request(ChannelId channel, CommitRequest&& request) {
  const ReplicaLog& log = context_.log;
  const uint64_t request_id = request.header.request_id;
  auto* mutation = std::get_if<Mutation>(&request.operation);
  const auto* membership = std::get_if<Membership>(&request.operation);
  const uint64_t generation = membership != nullptr ? membership->generation : 0;
  const bool is_snapshot_update = has_live_snapshot(request.operation);
  const LogIndex previous_index = log.get_last_index();

  std::optional<Reason> refusal;
  std::optional<Mutation> resend;
  if (!log.contains_position(request.header.watermark)) {
    refusal =
        request.header.watermark.term > term_ ? Reason::kNotPrimary : Reason::kWatermarkMissing;
  } else if (mutation != nullptr) {
    refusal = admit_mutation(request.attachment, std::move(*mutation), resend);
  } else {
    refusal = admit_control_operation(std::move(request.operation));
  }
  if (refusal) {
    context_.reject_request(channel, request_id, *refusal);
    return;
  }

  Waiter waiter{log.get_last_index(),
                channel,
                request_id,
                mutation != nullptr,
                context_.node.get_time(),
                log.get_last_index() > previous_index
                    ? get_data_size(log.get_entry(log.get_last_index()))
                    : 0,
                log.get_commit_index() < first_index_ ? election_us_ : 0};
  waiter.is_snapshot_update = is_snapshot_update;
  space_credit_.charge_bytes(waiter.appended_bytes);
  if (generation != 0) {
    waiter.threshold = generation;
    membership_waiters_.push_back(waiter);
    advance_membership();
  } else {
    control_waiter_count_ += waiter.is_mutation ? 0 : 1;
    waiters_.push_back(waiter);
    if (resend) {
      compare_resend(waiters_.back(), std::move(*resend), request.header.watermark);
    }
    answer_waiters();
  }
}

std::optional<Reason> Primary::admit_mutation(AttachmentEpoch attachment, Mutation&& mutation,
                                              std::optional<Mutation>& resend) {
  const ReplicaLog& log = context_.log;
  if (attachment != log.get_head().fence.attachment) {
    return Reason::kWatermarkMissing;  // The gateway saw its fence commit.
  }
  if (waiters_.size() >= kMaxWaiterCount) {
    return get_busy_reason(mutation);
  }
  if (log.get_head().contains_mutation(mutation.sequence)) {
    count_rare_path<"replication.duplicate_mutation">();
    if (!may_need_rewrite(context_, mutation, first_index_)) {
      return std::nullopt;
    }
    if (!is_stored_write(context_, mutation)) {
      resend = std::move(mutation);
      return std::nullopt;
    }
  }
  if (mutation.sequence > log.get_head().last_sequence + 1) {
    return Reason::kOutOfOrder;
  }
  return append_mutation(std::move(mutation));
}

// kBusy lets the client keep its later requests, but the reply to a duplicate among them would
// acknowledge this one too.
Reason Primary::get_busy_reason(const Mutation& mutation) const {
  return mutation.sequence < context_.log.get_head().last_sequence ? Reason::kOutOfOrder
                                                                   : Reason::kBusy;
}

void Primary::compare_resend(Waiter& waiter, Mutation resend, LogPosition watermark) {
  waiter.is_comparing = true;
  // A gateway stops sending a write before it sends its empty replacement or a later write to its
  // blocks, so those lie above the watermark of every request for it.
  const bool is_newest = watermark.index >= std::max(first_index_, last_empty_index_);
  const BlockRange blocks = resend.blocks;
  context_.stored.read_blocks(
      blocks, context_.log.get_applied_index(),
      lifetime_.bind([this, &waiter, is_newest,
                      attachment = context_.log.get_head().fence.attachment,
                      resend = std::move(resend)](const BlockData& stored) mutable {
        if (!stored.corrupt_versions.empty() && !is_newest) {
          // The resend is either the only intact copy, or a delayed duplicate that would replace
          // another write. A gateway that still awaits it proves that with a higher watermark.
          count_rare_path<"replication.resend_of_corrupt_block">();
          context_.unrepaired.add_versions(stored.corrupt_versions);
          refuse_resend(waiter, Reason::kCorrupt);
        } else if (attachment == context_.log.get_head().fence.attachment &&
                   needs_rewrite(context_, resend, first_index_, stored)) {
          rewrite_resend(waiter, std::move(resend));
        }
        // Another copy of the resend may have been rewritten during the read.
        waiter.threshold = context_.log.get_last_index();
        waiter.is_comparing = false;
        answer_waiters();
        context_.on_change();
      }));
}

void Primary::rewrite_resend(Waiter& waiter, Mutation resend) {
  const size_t size = resend.data.size();
  if (const std::optional<Reason> refusal = append_mutation(std::move(resend))) {
    refuse_resend(waiter, *refusal);
    return;
  }
  count_rare_path<"replication.resend_rewritten">();
  waiter.appended_bytes = size;
  space_credit_.charge_bytes(size);
}

void Primary::refuse_resend(Waiter& waiter, Reason reason) {
  waiter.is_answered = true;
  context_.reject_request(waiter.channel, waiter.request_id, reason);
}

std::optional<Reason> Primary::append_mutation(Mutation&& mutation) {
  const Reason busy_reason = get_busy_reason(mutation);
  if (context_.node.is_store_backlogged()) {
    // Only the client can tell a hung device from an overloaded cluster, by comparing the nodes.
    count_rare_path<"replication.primary_backlogged">();
    return busy_reason;
  }
  if (mutation.is_wide_trim()) {
    return Reason::kInvalid;  // Over extents with data, it would occupy the thread for too long.
  }
  const SpaceLevel level = find_highest_space_level();
  simplify_trim(context_, level, mutation);
  if (!mutation.data.empty() && !has_space_credit(mutation.data.size())) {
    count_rare_path<"replication.uncommitted_limit_reached">();
    return busy_reason;
  }
  const size_t excess_bytes = exceeds_revert_limit(mutation) ? mutation.data.size() : 0;
  if (!(is_mutation_admissible(mutation, level) || is_shrinking_trim(context_, mutation) ||
        (level < SpaceLevel::kCritical && is_replacing_revert_write(context_, mutation))) ||
      (excess_bytes != 0 && !has_revert_budget(excess_bytes)) ||
      !append_operation(std::move(mutation))) {
    count_rare_path<"replication.write_refused_for_space">();
    return context_.node.get_time() < context_.node.space_wait_deadline ? busy_reason
                                                                        : Reason::kNoSpace;
  }
  context_.revert_budget.add_used_bytes(excess_bytes);
  return std::nullopt;
}

std::optional<Reason> Primary::admit_control_operation(Operation&& operation) {
  if (const auto* membership = std::get_if<Membership>(&operation)) {
    if (membership->is_joint()) {
      return Reason::kInvalid;
    }
    if (membership_waiters_.size() >= kMaxControlWaiterCount) {
      return Reason::kBusy;
    }
    if (!requested_membership_ || requested_membership_->generation < membership->generation) {
      requested_membership_ = *membership;
    }
    return std::nullopt;
  }
  if (control_waiter_count_ >= kMaxControlWaiterCount) {
    return Reason::kBusy;
  }
  // Appending a repeated fence would restart the sequence numbers.
  const auto* fence = std::get_if<Fence>(&operation);
  const auto* update = std::get_if<SnapshotUpdate>(&operation);
  const bool is_repeated =
      (fence != nullptr && fence->attachment <= context_.log.get_head().fence.attachment) ||
      (update != nullptr && is_update_pending(context_.log, *update));
  if (!is_repeated) {
    append_operation(std::move(operation));
  }
  return std::nullopt;
}

// A quorum suffices, so groups that wait for an unavailable peer do not block its other groups.
bool Primary::has_space_credit(size_t size) const {
  return context_.log.get_head().membership.has_quorum([&](const Member& voter) {
    return voter == context_.self || space_credit_.has_credit(voter.node_id, size);
  });
}

SpaceLevel Primary::find_highest_space_level() const {
  const NodeContext& node = context_.node;
  SpaceLevel level = node.store.get_space_level();
  for (const AppendStream& stream : streams_) {
    if (!stream.is_lagging()) {
      level = std::max(level, node.transport.get_peer_space_level(stream.get_backup().node_id));
    }
  }
  return level;
}

// Only the Reverter writes while the log is reverting.
bool Primary::exceeds_revert_limit(const Mutation& mutation) const {
  const GroupHead& head = context_.log.get_head();
  if (!head.is_reverting() || mutation.kind != Mutation::Kind::kWrite ||
      has_imported_contents(head)) {
    return false;
  }
  const bool has_space = context_.node.store.find_revert_limit() == SpaceResource::kUnknown &&
                         std::ranges::all_of(streams_, [&](const AppendStream& stream) {
                           return get_space_notice(context_, stream) == SpaceNotice{};
                         });
  return !has_space && !is_replacing_revert_write(context_, mutation);
}

bool Primary::has_revert_budget(uint64_t size_bytes) const {
  const StoreStatistics statistics = context_.node.store.get_statistics();
  const uint32_t group_count = context_.get_metadata().label.layout.get_group_count(
      context_.log.get_head().volume_size_bytes);
  return context_.revert_budget.has_space(size_bytes, statistics.capacity_bytes, group_count) &&
         !must_stop_reverts(statistics) &&
         std::ranges::none_of(streams_, [&](const AppendStream& stream) {
           return get_space_notice(context_, stream).stops_reverts;
         });
}

Result<> Primary::append_operation(Operation operation) {
  STEADYDISK_CHECK(term_ == context_.get_promised_term(), "term={} promised_term={}", term_,
                   context_.get_promised_term());
  const LogIndex index = context_.log.get_last_index() + 1;
  if (!std::holds_alternative<Mutation>(operation)) {
    last_control_index_ = index;
  } else if (std::get<Mutation>(operation).kind == Mutation::Kind::kEmpty) {
    last_empty_index_ = index;
  }
  const bool is_membership = std::holds_alternative<Membership>(operation);
  STEADYDISK_CHECK(!is_membership || context_.log.is_membership_committed(),
                   "index={} commit_index={}", index, context_.log.get_commit_index());
  Result<> result = context_.log.append_entry({{term_, index}, std::move(operation)});
  if (is_membership) {
    update_streams();
  }
  for (AppendStream& stream : streams_) {
    stream.send_entries();
  }
  update_tick_timer();
  return result;
}

void Primary::update_streams() {
  const std::vector<Member> voters = context_.list_other_voters();
  space_credit_.set_backups(voters);
  std::erase_if(streams_, [&](const AppendStream& stream) {
    return !contains_member(voters, stream.get_backup().id);
  });
  for (const Member& voter : voters) {
    if (find_stream(voter.id) == nullptr) {
      streams_.emplace_back(context_, term_, voter, std::max(first_index_, last_control_index_));
    }
  }
}

AppendStream* Primary::find_stream(MemberId member_id) {
  const auto stream = std::ranges::find(
      streams_, member_id, [](const AppendStream& other) { return other.get_backup().id; });
  return stream != streams_.end() ? &*stream : nullptr;
}

void Primary::handle_reply(const AppendReply& reply) {
  AppendStream* stream = find_stream(reply.header.sender.id);
  if (reply.term == term_ && stream != nullptr) {
    stream->handle_reply(reply);
    // A joint configuration can stall with a healthy backup, whose credit other groups need.
    if (stream->get_match_index() == context_.log.get_last_index() &&
        context_.log.get_head().membership.is_joint()) {
      space_credit_.release_backup(stream->get_backup());
    }
    last_node_id_ = reply.header.sender.node_id;
    last_device_us_ = reply.device_us;
    advance_commit_index();
    update_tick_timer();
  }
}

void Primary::handle_hedge_reply(const HedgeReply& reply) {
  hedger_.handle_reply(reply);
  last_node_id_ = reply.header.sender.node_id;
  last_device_us_ = reply.device_us;
  answer_waiters();
}

void Primary::handle_local_sync() {
  last_node_id_ = context_.self.node_id;
  last_device_us_ = context_.log.get_device_us();
  advance_commit_index();
  update_tick_timer();
}

void Primary::handle_backup_restart(MemberId member_id, uint64_t nonce) {
  if (AppendStream* stream = find_stream(member_id)) {
    stream->reset_after_restart(nonce);
    hedger_.discard_backup_replies();
    update_tick_timer();
  }
}

bool Primary::is_replicated(LogIndex index) {
  const ReplicaLog& log = context_.log;
  if (context_.node.options.wait_for_all_copies &&
      (log.get_durable_index() < index ||
       std::ranges::any_of(streams_, [&](const AppendStream& stream) {
         return !stream.is_lagging() && stream.get_match_index() < index;
       }))) {
    return false;
  }
  return log.get_head().membership.has_quorum([&](const Member& voter) {
    return (voter == context_.self ? log.get_durable_index()
                                   : find_stream(voter.id)->get_match_index()) >= index;
  });
}

void Primary::advance_commit_index() {
  ReplicaLog& log = context_.log;
  const LogIndex previous_index = log.get_commit_index();
  LogIndex commit_index = previous_index;
  const auto consider_index = [&](LogIndex index) {
    // An entry of an earlier term can be replaced even when a quorum holds it.
    if (index > commit_index && index >= first_index_ && is_replicated(index)) {
      commit_index = index;
    }
  };
  consider_index(log.get_durable_index());
  for (const AppendStream& stream : streams_) {
    consider_index(stream.get_match_index());
  }
  log.commit_through(commit_index);

  // A reader's watermark can also have raised the commit index, so this is unconditional.
  answer_waiters();
  if (previous_index < last_control_index_ && commit_index > previous_index) {
    // Reads wait for a backup to apply a snapshot or a membership.
    for (AppendStream& stream : streams_) {
      stream.announce_commit(0ns);
    }
  }
  release_cached_entries();
  advance_membership();
}

void Primary::answer_waiters() {
  if (inherited_bytes_ > 0 && context_.log.get_commit_index() >= first_index_) {
    space_credit_.release_bytes(std::exchange(inherited_bytes_, 0));
  }
  while (!waiters_.empty() && !waiters_.front().is_comparing &&
         waiters_.front().threshold <= context_.log.get_commit_index()) {
    Waiter& waiter = waiters_.front();
    if (waiter.is_mutation) {
      const Duration latency = context_.node.get_time() - waiter.start_time;
      context_.node.statistics.commit_latency.record(latency);
      if (waiter.secured_latency > Duration::zero()) {
        context_.node.hedge_policy.record_secured_commit(waiter.secured_latency, latency);
      }
      answer_mutation(waiter);
    } else {
      --control_waiter_count_;
      if (waiter.is_snapshot_update) {
        committed_updates_.push_back({waiter, context_.node.get_time() + kUpdateApplyTimeout});
      } else {
        send_commit_reply(waiter);
      }
    }
    space_credit_.release_bytes(waiter.appended_bytes);
    waiters_.pop_front();
    secured_waiter_count_ -= secured_waiter_count_ > 0 ? 1 : 0;
  }
  answer_secured_waiters();
  if (!committed_updates_.empty()) {
    answer_committed_updates();
  }
}

// A restarted member without peers cannot learn of a commit. It serves an acknowledged snapshot
// only if it had durably applied it.
void Primary::answer_committed_updates() {
  const ReplicaLog& log = context_.log;
  const Instant now = context_.node.get_time();
  std::erase_if(committed_updates_, [&](const CommittedUpdate& update) {
    const LogIndex index = update.waiter.threshold;
    const bool is_applied =
        std::min(log.get_durable_index(), log.get_reported_commit_index()) >= index &&
        std::ranges::none_of(
            streams_, [&](const AppendStream& stream) { return stream.awaits_update(index); });
    if (!is_applied && now < update.deadline) {
      return false;
    }
    send_commit_reply(update.waiter);
    return true;
  });
  if (committed_updates_.empty()) {
    update_timer_.cancel();
  } else if (!update_timer_.is_pending()) {
    update_timer_.start(committed_updates_.front().deadline - now,
                        [this] { answer_committed_updates(); });
  }
}

// Reads rely on two durable copies of a fence, and a snapshot is served only once it is applied, so
// control operations wait for their commit.
void Primary::answer_secured_waiters() {
  const LogIndex secured_index = hedger_.get_secured_index();
  for (; secured_waiter_count_ < waiters_.size() && !waiters_[secured_waiter_count_].is_comparing;
       ++secured_waiter_count_) {
    Waiter& waiter = waiters_[secured_waiter_count_];
    if (!waiter.is_mutation) {
      continue;
    }
    if (waiter.threshold > secured_index) {
      hedger_.update_hedging(waiter.start_time +
                             context_.node.hedge_policy.get_delay(waiter.appended_bytes));
      return;
    }
    count_rare_path<"replication.write_secured">();
    ++context_.node.statistics.secured_write_count;
    answer_mutation(waiter);
  }
  hedger_.update_hedging(std::nullopt);
}

void Primary::answer_mutation(Waiter& waiter) {
  if (!std::exchange(waiter.is_answered, true)) {
    NodeContext& node = context_.node;
    if (waiter.threshold > context_.log.get_commit_index()) {
      waiter.secured_latency = node.get_time() - waiter.start_time;
      node.hedge_policy.record_secured_write();
    } else {
      node.hedge_policy.record_write(waiter.appended_bytes, node.get_time() - waiter.start_time);
    }
    send_commit_reply(waiter);
  }
}

void Primary::send_commit_reply(const Waiter& waiter) {
  const ReplicaLog& log = context_.log;
  const NodeContext& node = context_.node;
  const Duration stall =
      node.runtime.loop.get_stall_detector().get_stall_duration_since(waiter.start_time);
  CommitReply reply{.group_id = context_.group_id,
                    .member_id = context_.self.id,
                    .request_id = waiter.request_id,
                    .position = log.get_position(log.get_commit_index()),
                    .snapshot_epoch = log.get_head().snapshot_epoch,
                    .device_delay_us = node.get_device_delay_us(),
                    .timing = {.stall_us = count_microseconds(stall),
                               .election_us = waiter.election_us,
                               .commit_us = count_microseconds(node.get_time() - waiter.start_time),
                               .last_node_id = last_node_id_,
                               .device_us = last_device_us_}};
  if (!waiter.is_mutation) {
    reply.membership = log.get_committed_membership();
    reply.attachment = log.get_head().fence.attachment;
    reply.handover_grant = log.get_head().fence.handover_grant;
  } else if (waiter.threshold > log.get_commit_index()) {
    reply.secured_position = log.get_position(hedger_.get_secured_index());
  }
  context_.node.transport.send_reply(waiter.channel, std::move(reply));
}

void Primary::advance_membership() {
  const ReplicaLog& log = context_.log;
  const Membership& current = log.get_head().membership;
  if (log.get_commit_index() < first_index_ || !log.is_membership_committed() ||
      (current.is_joint() && hedger_.has_uncommitted_hedge())) {
    return;
  }
  if (current.is_joint()) {
    Membership final_membership = current;
    final_membership.outgoing_voters.clear();
    final_membership.outgoing_spare = {};
    append_operation(std::move(final_membership));
    return;
  }
  std::erase_if(membership_waiters_, [&](const Waiter& waiter) {
    if (waiter.threshold <= current.generation) {
      send_commit_reply(waiter);
    }
    return waiter.threshold <= current.generation;
  });
  if (requested_membership_ && requested_membership_->generation > current.generation) {
    Membership joint_membership = *std::exchange(requested_membership_, std::nullopt);
    joint_membership.outgoing_voters = current.voters;
    joint_membership.outgoing_spare = current.spare;
    append_operation(std::move(joint_membership));
  }
}

void Primary::release_cached_entries() {
  LogIndex release_index = context_.log.get_commit_index();
  for (const AppendStream& stream : streams_) {
    if (!stream.is_lagging()) {
      release_index = std::min(release_index, stream.get_match_index());
    }
  }
  context_.log.release_through(release_index);
  for (AppendStream& stream : streams_) {
    stream.handle_commit(release_index);
  }
}

void Primary::update_tick_timer() {
  if (std::ranges::none_of(streams_, &AppendStream::needs_tick) && !local_delay_.is_measuring() &&
      context_.log.get_durable_index() >= context_.log.get_commit_index()) {
    tick_timer_.cancel();
  } else if (!tick_timer_.is_pending()) {
    tick_timer_.start(kTickInterval, [this] { handle_tick(); });
  }
}

void Primary::handle_tick() {
  advance_commit_index();
  std::ranges::for_each(streams_, &AppendStream::handle_tick);
  const Instant now = context_.node.get_time();
  // The stalls of a starved event loop are no delay of the copy.
  local_delay_.record_indexes(context_.log.get_durable_index(), context_.log.get_commit_index(),
                              now,
                              context_.node.runtime.loop.get_stall_detector().get_stall_overlap(
                                  now - 2 * CopyDelay::kMaxDelay, now));
  update_tick_timer();
  context_.on_change();
}

bool Primary::is_removed() const {
  const Membership& membership = context_.log.get_head().membership;
  return context_.log.get_commit_index() >= first_index_ &&
         context_.log.is_membership_committed() && !membership.is_joint() &&
         !contains_member(membership.voters, context_.self.id);
}

std::vector<MemberId> Primary::list_lagging_members() const {
  std::vector<MemberId> member_ids;
  for (const AppendStream& stream : streams_) {
    if (stream.is_lagging()) {
      member_ids.push_back(stream.get_backup().id);
    }
  }
  return member_ids;
}

std::vector<MemberId> Primary::list_delayed_members() const {
  std::vector<MemberId> member_ids;
  if (local_delay_.is_delayed()) {
    member_ids.push_back(context_.self.id);
  }
  for (const AppendStream& stream : streams_) {
    if (stream.is_delayed()) {
      member_ids.push_back(stream.get_backup().id);
    }
  }
  return member_ids;
}

void Primary::list_state(PrefetchList& list) const {
  list.add_object(*this);
  list.add_elements(streams_);
  space_credit_.list_state(list);
}

void Primary::reject_waiting_requests() {
  const auto reject_waiter = [&](const Waiter& waiter) {
    context_.reject_request(waiter.channel, waiter.request_id, Reason::kNotPrimary);
  };
  std::ranges::for_each(waiters_, reject_waiter);
  std::ranges::for_each(membership_waiters_, reject_waiter);
  // The client repeats the update, and the next primary waits until every copy has applied it.
  for (const CommittedUpdate& update : committed_updates_) {
    reject_waiter(update.waiter);
  }
}

}  // namespace steadydisk
