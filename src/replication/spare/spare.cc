#include "replication/spare/spare.h"

#include <algorithm>

#include "base/backoff.h"
#include "base/rare_path.h"
#include "replication/member/restart_record.h"
#include "wire/microseconds.h"

namespace steadydisk {
namespace {

// The primary releases the entries. The probes replace a release that was lost, or never sent
// because the primary had changed.
constexpr Duration kMinProbeInterval = 1s;
constexpr Duration kMaxProbeInterval = 30s;

bool are_spare_logs_full(const NodeContext& node) {
  return node.spare_log_bytes >= BacklogLimit::kBaseBytes &&
         node.spare_log_bytes - BacklogLimit::kBaseBytes >=
             node.backlog_limit.compute_borrowable_bytes(node.store.get_statistics()) / 2;
}

}  // namespace

Spare::Spare(NodeContext& node, StoredReplica& stored, std::optional<StoreMark> restart_mark)
    : node_(node), stored_(stored), probe_timer_(node.runtime.loop) {
  if (restart_mark) {
    ReplicaMetadata metadata = stored.get_metadata();
    record_restart(metadata, *restart_mark);
    stored.set_metadata(std::move(metadata));
  }
  update_account_and_timer();
}

SpareIntegrity Spare::get_integrity() const {
  const std::optional<RestartRecord>& restart = stored_.get_metadata().restart;
  if (restart && may_have_lost_records(*restart)) {
    return SpareIntegrity::kDamaged;
  }
  return restart && restart->mark != StoreMark{} ? SpareIntegrity::kUnverified
                                                 : SpareIntegrity::kIntact;
}

void Spare::compare_with_record(StoreMark recorded_mark) {
  ReplicaMetadata metadata = stored_.get_metadata();
  if (!metadata.restart) {
    return;
  }
  compare_restart_mark(*metadata.restart, recorded_mark);
  if (may_have_lost_records(*metadata.restart)) {
    count_rare_path<"replication.spare_damaged">();
  } else if (std::ranges::none_of(get_entries(), std::bind_front(&Spare::may_be_torn, this))) {
    // Otherwise the next recovery needs the damaged position to recognize the same entries.
    metadata.restart.reset();
  }
  stored_.set_metadata(std::move(metadata));
}

void Spare::handle_message(ChannelId channel, SpareAppend&& request) {
  release_entries(request.commit_position, request.voters);
  promises_.promise_term(request.term);
  HedgeReply reply{.header = make_header(request.header.sender.id),
                   .term = get_promised_term(),
                   .status = HedgeReply::Status::kDurable};
  // The transport replaces a connection whose last request stays unanswered.
  if (!request.entry) {
    node_.transport.send_reply(channel, reply);
    return;
  }
  const LogPosition position = request.entry->position;
  const bool is_valid = position.index == request.previous.index + 1 &&
                        request.previous.term <= position.term && position.term <= request.term &&
                        is_valid_operation(request.entry->operation);
  // A spare that is not intact may have lost a seal.
  if (!is_valid || request.term < get_promised_term() ||
      get_integrity() != SpareIntegrity::kIntact ||
      !store_entry(request.previous, std::move(*request.entry))) {
    count_rare_path<"replication.spare_refused_entry">();
    reply.status = HedgeReply::Status::kRefused;
    node_.transport.send_reply(channel, reply);
    return;
  }
  reply.index = position.index;
  node_.store.sync(lifetime_.bind([this, channel, reply, start_time = node_.get_time()]() mutable {
    reply.device_us = count_microseconds(node_.get_time() - start_time);
    node_.transport.send_reply(channel, reply);
  }));
}

void Spare::handle_message(ChannelId channel, const SealRequest& request) {
  promises_.promise_term(request.term);
  const SealReply reply{make_header(request.header.sender.id),
                        request.nonce,
                        request.term,
                        get_integrity(),
                        get_last_position(),
                        find_readable_position()};
  node_.store.sync(
      lifetime_.bind([this, channel, reply] { node_.transport.send_reply(channel, reply); }));
  if (!get_entries().empty()) {
    is_sealed_ = true;
    partial_copies_.send_own_copies(request.header.sender);
    probe_voters();
  }
}

void Spare::handle_message(ChannelId /*channel*/, const LogPositionReply& reply) {
  release_entries(reply.release_position, get_voters());
  // Until a seal, the primary that sent the entries also sends them to the voters.
  if (is_sealed_ && reply.last_position < get_last_position()) {
    offer_entries(reply);
  }
}

// A voter with a doubtful write sends its term history, and then fetches that write by its index.
void Spare::handle_message(ChannelId channel, const FillQuery& request) {
  partial_copies_.send_own_copies(request.header.sender, request.applied_index);
  const auto conflict = std::ranges::find_if(get_entries(), [&](const LogEntry& entry) {
    const Term term = find_term(request.term_starts, entry.position.index).value_or(0);
    return entry.position.index <= request.applied_index && term != 0 &&
           term != entry.position.term;
  });
  if (conflict != get_entries().end()) {
    stored_.truncate_log(conflict->position.index);
  }
  const FillReply reply{make_header(request.header.sender.id), request.nonce};
  node_.store.sync(
      lifetime_.bind([this, channel, reply] { node_.transport.send_reply(channel, reply); }));
}

void Spare::handle_message(ChannelId channel, const FetchRequest& request) {
  FetchReply reply{.header = make_header(request.header.sender.id),
                   .nonce = request.nonce,
                   .status = get_integrity() == SpareIntegrity::kIntact
                                 ? FetchReply::Status::kMissing
                                 : FetchReply::Status::kBusy};
  // A voter whose doubt does not name this spare may have made it drop the entry.
  reply.is_former_holder = request.query.start.index <= get_base().index;
  const BlockNumber block = request.query.start.block;
  for (const LogEntry& entry : get_entries()) {
    const Mutation* write = entry.get_mutation();
    if (write == nullptr || write->kind != Mutation::Kind::kWrite ||
        !write->blocks.overlaps({block, 1}) ||
        !request.query.indexes.contains(entry.position.index)) {
      continue;
    }
    if (!entry.is_readable()) {
      if (!may_be_torn(entry)) {
        reply.is_former_holder = true;
      }
      continue;
    }
    const size_t offset = block - write->blocks.first;
    reply.status = FetchReply::Status::kFound;
    reply.is_former_holder = false;
    reply.batch = {
        .versions = {
            {{block, 1}, entry.position.index, false, write->get_version_checksum(offset)}}};
    reply.batch.data = write->data.get_slice(offset * kBlockSize, kBlockSize);
    reply.batch.next = {.block = block + 1};
  }
  node_.transport.send_reply(channel, reply);
}

// Tells a salvage which acknowledged entries the remaining voters may lack.
void Spare::handle_message(ChannelId channel, const ReadRequest& request) {
  const RequestHeader& header = request.header;
  if (request.kind != ReadRequest::Kind::kSalvageAllocation) {
    node_.transport.send_reply(channel, Rejection{header.group_id, header.member_id,
                                                  header.request_id, Rejection::Reason::kInvalid});
    return;
  }
  node_.transport.send_reply(
      channel,
      ReadReply{.group_id = header.group_id,
                .member_id = header.member_id,
                .request_id = header.request_id,
                .kind = request.kind,
                .lost_position = get_integrity() == SpareIntegrity::kIntact ? get_last_position()
                                                                            : kUnknownPosition});
}

PeerHeader Spare::make_header(MemberId receiver_id) const {
  return {get_group_id(), receiver_id, {stored_.get_member_id(), node_.node_id}};
}

const std::vector<Member>& Spare::get_voters() const {
  return stored_.get_applied_state().head.membership.voters;
}

LogPosition Spare::get_position(LogIndex index) const {
  const LogPosition base = get_base();
  return index == base.index ? base : get_entries().at(index - base.index - 1).position;
}

bool Spare::contains_position(LogPosition position) const {
  return position.index >= get_base().index && position.index <= get_last_index() &&
         get_position(position.index) == position;
}

LogPosition Spare::get_last_position() const {
  return get_entries().empty() ? LogPosition{} : get_entries().back().position;
}

LogPosition Spare::find_readable_position() const {
  const auto end = std::ranges::find_if_not(get_entries(), &LogEntry::is_readable);
  return end == get_entries().begin() ? LogPosition{} : std::prev(end)->position;
}

bool Spare::may_be_torn(const LogEntry& entry) const {
  return !entry.is_readable() &&
         node_.store.may_be_torn(stored_.get_member_id(), entry.position.index);
}

void Spare::release_entries(LogPosition commit_position, const std::vector<Member>& voters) {
  // A new primary can know less than its predecessor has announced.
  if (commit_position.index < get_base().index) {
    return;
  }
  if (contains_position(commit_position) && (!get_entries().empty() || voters == get_voters())) {
    while (get_base() != commit_position) {
      stored_.apply_next_entry();
    }
    return;
  }
  // The log ends below the committed one or contradicts it, so no entry can still commit.
  stored_.install_state({.head = {.position = commit_position, .membership = {.voters = voters}}},
                        stored_.get_metadata());
}

bool Spare::store_entry(LogPosition previous, LogEntry entry) {
  const LogPosition position = entry.position;
  if (position.index <= get_base().index) {
    return true;
  }
  if (!contains_position(position)) {
    if (!contains_position(previous) || are_spare_logs_full(node_) || node_.is_store_backlogged() ||
        node_.store.get_space_level() != SpaceLevel::kAvailable) {
      return false;
    }
    if (position.index <= get_last_index()) {
      count_rare_path<"replication.spare_log_truncated">();
      stored_.truncate_log(position.index);
    }
    is_log_readable_ &= entry.is_readable();
    if (!stored_.append_entry(std::move(entry))) {
      return false;
    }
  }
  const LogIndex readable_index =
      is_log_readable_ ? get_last_index() : find_readable_position().index;
  is_log_readable_ = readable_index == get_last_index();
  return readable_index >= position.index;
}

void Spare::probe_voters() {
  for (const Member& voter : get_voters()) {
    node_.transport.send_to_peer(voter.node_id, LogPositionQuery{make_header(voter.id)});
  }
}

void Spare::offer_entries(const LogPositionReply& voter_state) {
  const Member& voter = voter_state.header.sender;
  LogIndex index = contains_position(voter_state.last_position) ? voter_state.last_position.index
                                                                : get_base().index;
  for (; index < get_last_index() && node_.transport.has_send_capacity(voter.node_id); ++index) {
    node_.transport.send_to_peer(
        voter.node_id, SpareOffer{make_header(voter.id), get_last_position(), get_position(index),
                                  get_entries()[index - get_base().index]});
  }
}

void Spare::update_account_and_timer() {
  partial_copies_.update_copies();
  const size_t log_bytes = stored_.get_used_bytes() + get_entries().size() * sizeof(LogEntry);
  node_.spare_log_bytes += log_bytes - std::exchange(log_bytes_, log_bytes);
  if (get_entries().empty()) {
    is_sealed_ = false;
    probe_count_ = 0;
    probe_timer_.cancel();
  } else if (!probe_timer_.is_pending()) {
    probe_timer_.start(compute_backoff(kMinProbeInterval, probe_count_++, kMaxProbeInterval),
                       [this] {
                         probe_voters();
                         update_account_and_timer();
                       });
  }
}

}  // namespace steadydisk
