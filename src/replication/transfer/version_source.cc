#include "replication/transfer/version_source.h"

#include <algorithm>
#include <limits>

#include "base/rare_path.h"
#include "replication/member/doubt_evidence.h"
#include "replication/transfer/base_copier.h"

namespace steadydisk {
namespace {

using Permit = BackgroundScheduler::Permit;

constexpr size_t kMaxQueuedFetchCount = 1024;  // For the whole node.

bool is_valid_query(const VersionQuery& query) {
  return !query.indexes.empty() && query.indexes.is_valid() && query.max_data_blocks > 0 &&
         query.start.block < query.end_block && query.end_block <= kBlocksPerGroup;
}

// `reply` has found the version with `index` corrupt or missing.
void add_write_evidence(const MemberContext& context, LogIndex index, FetchReply& reply) {
  reply.may_undo_write = may_undo_without_denial(context, index, reply.header.receiver_id);
  const WriteEvidence evidence = find_committed_write_evidence(context, index);
  if (evidence == WriteEvidence::kMaybeStored) {
    reply.is_former_holder = true;
  } else if (evidence == WriteEvidence::kUnverified &&
             reply.status == FetchReply::Status::kMissing) {
    reply.status = FetchReply::Status::kBusy;
  }
}

// A repair that finds the version corrupt on every member undoes it or counts it as lost, so a
// member that may yet restore it answers as busy.
bool awaits_own_copy(const MemberContext& context, const VersionData& versions) {
  return std::ranges::any_of(versions.corrupt_versions, [&](const BlockVersion& version) {
    return context.partial_copies.has_intact_original(version.index);
  });
}

}  // namespace

VersionSource::~VersionSource() { context_.node.queued_fetch_count -= queued_fetch_count_; }

void VersionSource::handle_fetch(ChannelId channel, FetchRequest&& request) {
  NodeContext& node = context_.node;
  FetchReply reply{.header = context_.make_header(request.header.sender.id),
                   .nonce = request.nonce};
  WorkClass work_class = request.is_critical ? WorkClass::kCriticalRebuild : WorkClass::kRebuild;
  size_t max_queued_count = kMaxQueuedFetchCount;
  if (request.origin) {
    reply.header.group_id = request.origin->clone_group_id;
    work_class = WorkClass::kSnapshotCopy;
    max_queued_count /= 2;  // The rest is for rebuilds.
  }
  if (!is_valid_query(request.query) || node.queued_fetch_count >= max_queued_count) {
    node.transport.send_reply(channel, reply);
    return;
  }
  ++queued_fetch_count_;
  ++node.queued_fetch_count;
  node.scheduler.submit_step(
      work_class, node.scheduler.get_step_bytes(),
      lifetime_.bind([this, channel, arrival_time = node.get_time(), reply = std::move(reply),
                      origin = request.origin,
                      query = std::move(request.query)](std::unique_ptr<Permit> permit) mutable {
        --queued_fetch_count_;
        --context_.node.queued_fetch_count;
        if (!origin) {
          reply.applied_position = context_.log.get_applied_state().head.position;
        }
        if (!resolve_query(query, origin)) {
          reply.status = FetchReply::Status::kMissing;
          add_write_evidence(context_, query.start.index, reply);
          context_.node.transport.send_reply(channel, reply);
          return;
        }
        const bool is_single_block = query.end_block == query.start.block + 1;
        std::optional<LogIndex> snapshot_index;
        if (origin) {
          snapshot_index = context_.log.get_applied_state().find_snapshot(origin->snapshot_epoch);
        }
        read_step(std::move(query), snapshot_index, std::move(permit),
                  [this, channel, arrival_time, origin, is_single_block,
                   reply = std::move(reply)](VersionData versions) mutable {
                    if (is_single_block && awaits_own_copy(context_, versions)) {
                      count_rare_path<"replication.fetch_awaits_own_copy">();
                    } else {
                      fill_reply(std::move(versions), origin, reply);
                    }
                    send_versions(channel, std::move(reply), arrival_time);
                  });
      }));
}

// Encrypting and sending the data takes the thread longer than reading it did.
void VersionSource::send_versions(ChannelId channel, FetchReply reply, Instant arrival_time) {
  NodeContext& node = context_.node;
  node.scheduler.continue_step(
      lifetime_.bind([&node, channel, arrival_time, reply = std::move(reply)]() mutable {
        reply.service_time_us = static_cast<uint32_t>((node.get_time() - arrival_time) / 1us);
        reply.device_delay_us = node.get_device_delay_us();
        node.transport.send_reply(channel, std::move(reply));
      }));
}

void VersionSource::scrub_versions(VersionCursor start, Callback<VersionCursor, size_t> on_done) {
  BackgroundScheduler& scheduler = context_.node.scheduler;
  scheduler.submit_step(
      WorkClass::kScrub, scheduler.get_step_bytes(),
      lifetime_.bind(
          [this, start, on_done = std::move(on_done)](std::unique_ptr<Permit> permit) mutable {
            read_step({.indexes = {{1, std::numeric_limits<LogIndex>::max()}}, .start = start},
                      std::nullopt, std::move(permit),
                      [on_done = std::move(on_done)](const VersionData& versions) mutable {
                        on_done(versions.batch.next, versions.batch.data.size());
                      });
          }));
}

bool VersionSource::resolve_query(VersionQuery& query,
                                  const std::optional<OriginFetch>& origin) const {
  if (origin) {
    const std::optional<LogIndex> index =
        context_.log.get_applied_state().find_snapshot(origin->snapshot_epoch);
    if (!index) {
      return false;
    }
    query.indexes = {{kBaseIndex, *index + 1}};
  }
  return holds_indexes(query.indexes) &&
         (!query.indexes.contains(kBaseIndex) || query.end_block <= get_base_end(context_));
}

void VersionSource::fill_reply(VersionData versions, const std::optional<OriginFetch>& origin,
                               FetchReply& reply) const {
  if (origin) {
    if (!context_.log.get_applied_state().find_snapshot(origin->snapshot_epoch)) {
      return;
    }
    for (BlockVersion& version : versions.batch.versions) {
      version.index = kBaseIndex;
    }
  }
  reply.status = FetchReply::Status::kFound;
  reply.batch = std::move(versions.batch);
  reply.are_all_lost = context_.unrepaired.are_all_lost(versions.corrupt_versions);
  for (const BlockVersion& version : versions.corrupt_versions) {
    reply.corrupt_versions.push_back(
        {version.blocks, origin ? kBaseIndex : version.index, false, version.checksum});
  }
  if (!reply.corrupt_versions.empty()) {
    add_write_evidence(context_, reply.corrupt_versions.front().index, reply);
  }
}

bool VersionSource::holds_indexes(const IntervalSet& indexes) const {
  return indexes.get_intervals().back().end <= context_.log.get_applied_index() + 1 &&
         indexes.get_intersection(context_.get_metadata().gaps).empty();
}

void VersionSource::read_step(VersionQuery query, std::optional<LogIndex> snapshot_index,
                              std::unique_ptr<Permit> permit, Callback<VersionData> on_done) {
  query.max_data_blocks = std::min<size_t>(query.max_data_blocks,
                                           context_.node.scheduler.get_step_bytes() / kBlockSize);
  const std::shared_ptr<Permit> shared_permit = std::move(permit);
  Callback<VersionData> on_read = lifetime_.bind(
      [this, shared_permit, on_done = std::move(on_done)](VersionData versions) mutable {
        shared_permit->set_data_bytes(versions.batch.data.size());
        repairer_.repair_versions(versions.corrupt_versions);
        on_done(std::move(versions));
      });
  StoredReplica& stored = context_.stored;
  shared_permit->set_cost(
      snapshot_index ? stored.read_snapshot_versions(query, *snapshot_index, std::move(on_read))
                     : stored.read_versions(query, std::move(on_read)));
}

}  // namespace steadydisk
