#include "replication/consensus/backup.h"

#include <algorithm>

#include "base/check.h"
#include "base/rare_path.h"
#include "group/replica_cost.h"
#include "replication/member/doubt_evidence.h"
#include "replication/member/suspended_tail.h"
#include "replication/spare/hedged_position.h"

namespace steadydisk {

using Status = AppendReply::Status;

namespace {

// The gaps are part of each metadata record and probe reply. Merging some would disown acknowledged
// entries, so a member at the limit lags until its fill has ended, or the manager replaces it. A
// finished scan needs one more install before it can close its gaps.
bool may_add_gap(const ReplicaMetadata& metadata) {
  constexpr size_t kMaxGapCount = 1024;
  return metadata.gaps.get_intervals().size() < kMaxGapCount ||
         metadata.fill.cursor.block >= kBlocksPerGroup;
}

// Unlike an entry, an installed state can be refused without blocking the group's log.
bool has_metadata_space(const BlockStore& store, const GroupState& current_state,
                        const GroupState& next_state) {
  const StoreStatistics statistics = store.get_statistics();
  return next_state.snapshots.size() <= current_state.snapshots.size() ||
         statistics.metadata_bytes + get_history_bytes(next_state) <=
             statistics.metadata_capacity_bytes + get_history_bytes(current_state);
}

// An exhausted store refuses fills, so a trim that it skipped would never free its space.
bool may_use_space(const MemberContext& context, const Mutation& mutation) {
  return mutation.kind != Mutation::Kind::kTrim ||
         context.stored.is_trim_retaining(mutation.blocks);
}

// Call before the member installs `state`. Its applied entries are the group's only if the history
// of `state` has the term of its commit position.
void disown_unverified_versions(MemberContext& context, const GroupState& state) {
  ReplicaLog& log = context.log;
  const std::vector<LogPosition> terms = state.list_known_terms();
  log.learn_history(terms, state.head.position.index);
  if (log.get_applied_index() <= kBaseIndex || find_term(terms, log.get_commit_index()) ||
      context.node.runtime.versions.get_cluster_version() <= kRelease02Version) {
    return;
  }
  context.update_metadata([&](ReplicaMetadata& metadata) {
    metadata.has_unverified_history = true;
    metadata.gaps.insert({kBaseIndex + 1, log.get_applied_index() + 1});
  });
}

// Entries accumulate behind a hung device. A member takes them while its group hedges, or while it
// has ample metadata space, because it can confirm the hedge of a later write only after them.
bool may_entry_fill_metadata(const MemberContext& context) {
  constexpr Duration kMinHangDuration = 500ms;
  if (context.log.get_durable_index() >= context.log.get_last_index() ||
      context.node.store.get_device_delay() < kMinHangDuration ||
      get_hedged_position(context).index > context.log.get_commit_index()) {
    return false;
  }
  // Each idle member still takes one entry, which needs the last quarter.
  const StoreStatistics statistics = context.node.store.get_statistics();
  return statistics.metadata_bytes > statistics.metadata_limit_bytes / 4 * 3 ||
         statistics.memory_bytes > statistics.memory_limit_bytes / 4 * 3;
}

}  // namespace

void Backup::handle_append(ChannelId channel, AppendRequest&& request) {
  ReplicaLog& log = context_.log;
  select_stream({channel, request.header.sender.id, request.term, request.stream_id});
  const LogPosition previous = request.previous;
  if (!log.contains_position(previous)) {
    send_reply(Status::kMismatch, previous.index > log.get_last_index() ? log.get_last_index()
                                                                        : log.get_commit_index());
    return;
  }
  // The primary may have the original write, which must not commit with a substitute as a copy.
  if (const auto index = find_unmatched_doubt(); index && *index <= previous.index) {
    send_reply(Status::kMismatch, *index - 1);
    return;
  }
  match_index_ = std::max(match_index_, previous.index);

  // Control entries are few and small, and a takeover or a replacement may be waiting for them.
  const bool is_control = request.entry && request.entry->get_mutation() == nullptr;
  bool is_refused = is_control ? !log.contains_position(request.entry->position) &&
                                     may_entry_fill_metadata(context_)
                               : request.needs_reply && context_.node.is_store_backlogged();
  // The reserve is for entries that wait for this member. It skips others once they have committed.
  if (request.entry && !is_control && !request.may_use_reserve &&
      !log.contains_position(request.entry->position) &&
      needs_reserve(*request.entry->get_mutation(), context_.node.store.get_space_level()) &&
      may_use_space(context_, *request.entry->get_mutation())) {
    count_rare_path<"replication.reserve_withheld">();
    is_refused = true;
  }
  if (request.entry && !is_refused) {
    const LogPosition position = request.entry->position;
    is_refused = !store_entry(std::move(*request.entry));
    if (!is_refused) {
      match_index_ = std::max(match_index_, position.index);
    }
  }
  log.release_through(request.release_index);
  log.commit_through(std::min(request.commit_index, match_index_));

  if (is_refused) {
    count_rare_path<"replication.backup_refused_entry">();
    send_reply(Status::kRefused, 0);
  } else if (!request.entry && request.needs_reply) {
    send_acknowledgement();
  } else if (log.get_durable_index() >= match_index_) {
    acknowledge_durable_entries();
  }
}

std::optional<LogIndex> Backup::find_unmatched_doubt() const {
  for (const DoubtfulWrite& write : context_.log.get_head().doubtful_writes) {
    if (write.position.index > std::max(match_index_, context_.log.get_commit_index())) {
      return write.position.index;
    }
  }
  return std::nullopt;
}

bool Backup::store_entry(LogEntry entry) {
  ReplicaLog& log = context_.log;
  const LogIndex index = entry.position.index;
  if (!log.contains_position(entry.position)) {
    return index > log.get_commit_index() &&
           (!entry.is_doubtful() ||
            add_write_evidence(context_, entry.position,
                               *std::get<Mutation>(entry.operation).doubt)) &&
           log.append_entry(std::move(entry));
  }
  const bool replaces_substitute =
      index > log.get_commit_index() && log.get_entry(index).is_doubtful() && !entry.is_doubtful();
  return !replaces_substitute || log.replace_entry(std::move(entry));
}

void Backup::handle_install(ChannelId channel, InstallRequest&& request) {
  ReplicaLog& log = context_.log;
  select_stream({channel, request.header.sender.id, request.term, request.stream_id});
  const LogPosition position = request.state.head.position;
  const LogPosition committed = log.get_position(log.get_commit_index());
  // The group has dropped an entry that this member committed before it was reported as lost. A
  // fill cannot undo that entry, so the member lags until the manager replaces it.
  if (committed.index > 0 &&
      request.state.find_term(committed.index).value_or(committed.term) != committed.term) {
    count_rare_path<"replication.diverged_member">();
    send_reply(Status::kRefused, 0);
    return;
  }
  if (log.contains_position(position)) {
    log.commit_through(position.index);
  } else if (position.index > log.get_commit_index() && !context_.node.is_store_backlogged() &&
             may_add_gap(context_.get_metadata()) &&
             has_metadata_space(context_.node.store, context_.stored.get_applied_state(),
                                request.state) &&
             std::ranges::all_of(request.state.head.doubtful_writes,
                                 [&](DoubtfulWrite& write) {
                                   return add_write_evidence(context_, write.position, write.doubt);
                                 }) &&
             prepare_tail_for_install(context_, request.state)) {
    count_rare_path<"replication.state_installed">();
    disown_unverified_versions(context_, request.state);
    log.install_state(std::move(request.state));
  } else {
    send_reply(Status::kRefused, 0);
    return;
  }
  match_index_ = std::max(match_index_, position.index);
  acknowledge_durable_entries();
}

void Backup::handle_hedge(ChannelId channel, const HedgeRequest& request) {
  const LogIndex index = std::min(request.index, match_index_);
  if (request.term != stream_.term || request.term != context_.get_promised_term() ||
      index <= context_.log.get_commit_index()) {
    return;
  }
  HedgeReply reply{context_.make_header(request.header.sender.id), request.term, request.round,
                   HedgeReply::Status::kReceived, index};
  // After a restart, the member must know which spare to seal, and above which term.
  if (context_.is_promise_recoverable(request.header.sender) &&
      context_.log.is_membership_durable()) {
    context_.node.transport.send_reply(channel, reply);
  }
  reply.status = HedgeReply::Status::kDurable;
  record_hedged_position(context_, index,
                         lifetime_.bind([this, channel, reply](uint32_t device_us) mutable {
                           reply.device_us = device_us;
                           context_.node.transport.send_reply(channel, reply);
                         }));
}

void Backup::acknowledge_durable_entries() {
  // After a promise to another candidate, an acknowledgement could commit an entry that the
  // candidate's log lacks.
  if (stream_.term == context_.get_promised_term() &&
      (std::min(match_index_, context_.log.get_durable_index()) > acknowledged_index_ ||
       context_.log.get_synced_update_index() > acknowledged_update_index_)) {
    send_acknowledgement();
  }
}

void Backup::refuse_request(ChannelId channel, const PeerHeader& header, uint32_t stream_id) const {
  context_.node.transport.send_reply(
      channel, AppendReply{context_.make_header(header.sender.id), context_.get_promised_term(),
                           stream_id, Status::kRefused, 0});
}

void Backup::select_stream(Stream stream) {
  if (stream != stream_) {
    match_index_ = stream.term == stream_.term ? match_index_ : 0;
    acknowledged_index_ = 0;
    stream_ = stream;
  }
}

void Backup::send_acknowledgement() {
  STEADYDISK_CHECK(stream_.term == context_.get_promised_term(), "stream_term={} promised_term={}",
                   stream_.term, context_.get_promised_term());
  acknowledged_index_ = std::min(match_index_, context_.log.get_durable_index());
  acknowledged_update_index_ = context_.log.get_synced_update_index();
  send_reply(Status::kDurable, acknowledged_index_);
}

void Backup::send_reply(Status status, LogIndex index) const {
  context_.node.transport.send_reply(
      stream_.channel,
      AppendReply{context_.make_header(stream_.primary_id), stream_.term, stream_.id, status, index,
                  context_.log.get_reported_commit_index(), context_.log.get_device_us()});
}

}  // namespace steadydisk
