#include "replication/read_server.h"

#include "base/rare_path.h"
#include "replication/change_query.h"
#include "replication/member/log_reader.h"
#include "replication/transfer/base_copier.h"

namespace steadydisk {
namespace {

using Kind = ReadRequest::Kind;
using Reason = Rejection::Reason;

// Bounds the memory of reads that wait for a hung device.
constexpr size_t kMaxPendingReadCount = 512;
constexpr size_t kMaxBackgroundReadCount = 128;
constexpr size_t kChangeScanCost = 32 << 10;

bool is_valid_request(const ReadRequest& request) {
  switch (request.kind) {
    case Kind::kData:
    case Kind::kSalvageData:
      return request.blocks.is_valid(kMaxTransferBlocks);
    case Kind::kAllocation:
    case Kind::kSalvageAllocation:
    case Kind::kSalvageGaps:
      return request.blocks.is_valid(kBlocksPerExtent);
    case Kind::kConfirm:
      return request.snapshot_epoch == 0;
    case Kind::kChanges:
    case Kind::kExclusiveVersions:
      return is_valid_change_request(request);
  }
  return false;
}

}  // namespace

void ReadServer::handle_request(ChannelId channel, const ReadRequest& request, bool is_verified) {
  const GroupHead& head = context_.log.get_head();
  const auto reject = [&](Reason reason) {
    context_.reject_request(channel, request.header.request_id, reason);
  };
  if (!is_valid_request(request)) {
    reject(Reason::kInvalid);
  } else if (request.kind != Kind::kConfirm &&
             waiting_reads_.size() + device_read_count_ >= kMaxPendingReadCount) {
    reject(Reason::kBusy);
  } else if (request.is_salvage()) {
    salvage_server_.handle_request(channel, request);
  } else if (request.snapshot_epoch != 0) {
    read_snapshot(channel, request);
  } else if (head.fence.attachment > request.attachment) {
    count_rare_path<"replication.read_fenced">();
    reject(Reason::kFenced);
  } else if (!is_verified) {
    reject(Reason::kUnavailable);
  } else if (head.membership.get_version() > request.membership_version) {
    reject(Reason::kStaleMembership);
  } else {
    read_volume(channel, request);
  }
}

void ReadServer::read_volume(ChannelId channel, const ReadRequest& request) {
  ReplicaLog& log = context_.log;
  const LogPosition watermark = request.header.watermark;
  if (request.kind == Kind::kConfirm) {
    context_.node.transport.send_reply(channel, make_reply(request));
    return;
  }
  if (!log.contains_position(watermark)) {
    context_.reject_request(
        channel, request.header.request_id,
        watermark.index <= log.get_commit_index() ? Reason::kWatermarkMissing : Reason::kBehind);
    return;
  }
  log.commit_through(watermark.index);
  if (const LogIndex required_index = find_required_index(request); required_index != 0) {
    count_rare_path<"replication.read_waited_for_apply">();
    waiting_reads_.push_back({required_index, channel, request});
    return;
  }
  read_as_of(channel, request, log.get_applied_index());
}

void ReadServer::read_snapshot(ChannelId channel, const ReadRequest& request,
                               const Permit& permit) {
  const GroupState& state = context_.log.get_applied_state();
  if (const std::optional<LogIndex> index = state.find_snapshot(request.snapshot_epoch)) {
    read_as_of(channel, request, *index, permit);
    return;
  }
  context_.reject_request(
      channel, request.header.request_id,
      state.head.snapshot_epoch < request.snapshot_epoch ? Reason::kBehind : Reason::kNoSnapshot);
}

LogIndex ReadServer::find_required_index(const ReadRequest& request) const {
  const ReplicaLog& log = context_.log;
  for (LogIndex index = request.header.watermark.index; index > log.get_applied_index(); --index) {
    const Mutation* mutation = log.get_entry(index).get_mutation();
    if (mutation != nullptr && mutation->blocks.overlaps(request.blocks)) {
      return index;
    }
  }
  return 0;
}

std::optional<std::vector<Mutation>> ReadServer::list_secured_mutations(
    const ReadRequest& request) const {
  if (request.snapshot_epoch != 0 || request.secured_position <= request.header.watermark) {
    return std::vector<Mutation>{};
  }
  if (!context_.log.contains_position(request.secured_position)) {
    return std::nullopt;
  }
  std::vector<Mutation> mutations =
      list_unapplied_mutations(context_.log, request.blocks, request.secured_position.index);
  for (const Mutation& mutation : mutations) {
    count_rare_path<"replication.read_of_secured_write">();
    if (request.is_change_query() || mutation.uncorrectable_mask != 0) {
      return std::nullopt;
    }
  }
  return mutations;
}

void ReadServer::resume_waiting_reads() {
  const LogIndex applied_index = context_.log.get_applied_index();
  std::erase_if(waiting_reads_, [&](const WaitingRead& read) {
    if (read.required_index <= applied_index) {
      read_as_of(read.channel, read.request, applied_index);
    }
    return read.required_index <= applied_index;
  });
}

void ReadServer::read_as_of(ChannelId channel, const ReadRequest& request, LogIndex as_of_index,
                            const Permit& permit) {
  if (request.is_background && !permit) {
    queue_background_read(channel, request);
    return;
  }
  // The read may have waited. Its reply would show a later attachment's data and snapshot epoch.
  if (request.snapshot_epoch == 0 &&
      context_.log.get_head().fence.attachment > request.attachment) {
    context_.reject_request(channel, request.header.request_id, Reason::kFenced);
    return;
  }
  std::optional<std::vector<Mutation>> secured_mutations = list_secured_mutations(request);
  if (!secured_mutations) {
    context_.reject_request(channel, request.header.request_id, Reason::kBehind);
    return;
  }
  if (request.is_change_query()) {
    send_changes(channel, request, as_of_index);
    return;
  }
  StoredReplica& stored = context_.stored;
  const IntervalSet& gaps = context_.get_metadata().gaps;
  if (!gaps.empty() &&
      gaps.intersects(
          {stored.get_oldest_version_index(request.blocks, as_of_index) + 1, as_of_index + 1})) {
    count_rare_path<"replication.read_in_gap">();
    context_.reject_request(channel, request.header.request_id, Reason::kIncomplete);
    return;
  }
  ReadReply reply = make_reply(request);
  reply.uncopied_blocks = list_uncopied_blocks(context_, request.blocks, as_of_index);
  if (request.kind == Kind::kAllocation) {
    reply.allocated_blocks = stored.list_allocated_blocks(request.blocks, as_of_index);
    overlay_mutations(*secured_mutations, request.blocks, reply);
    context_.node.transport.send_reply(channel, std::move(reply));
    return;
  }
  ++device_read_count_;
  const auto read_blocks =
      permit ? &StoredReplica::read_blocks_in_background : &StoredReplica::read_blocks;
  (stored.*read_blocks)(
      request.blocks, as_of_index,
      lifetime_.bind([this, channel, permit, reply = std::move(reply), range = request.blocks,
                      mutations = *std::move(secured_mutations)](BlockData blocks) mutable {
        --device_read_count_;
        if (!blocks.corrupt_versions.empty()) {
          repairer_.repair_versions(blocks.corrupt_versions);
          const Reason reason = context_.unrepaired.may_await_repair(blocks.corrupt_versions)
                                    ? Reason::kIncomplete
                                    : Reason::kCorrupt;
          // A secured mutation may have replaced the corrupt version.
          context_.reject_request(channel, reply.request_id,
                                  mutations.empty() ? reason : Reason::kBehind);
          return;
        }
        reply.device_delay_us = context_.node.get_device_delay_us();
        reply.checksums = std::move(blocks.checksums);
        reply.data = std::move(blocks.data);
        overlay_mutations(mutations, range, reply);
        context_.node.transport.send_reply(channel, std::move(reply));
      }));
}

void ReadServer::queue_background_read(ChannelId channel, const ReadRequest& request) {
  if (background_read_count_ >= kMaxBackgroundReadCount) {
    context_.reject_request(channel, request.header.request_id, Reason::kBusy);
    return;
  }
  ++background_read_count_;
  const bool is_data_read = request.kind == Kind::kData;
  const size_t cost_bytes = is_data_read ? size_t{request.blocks.count} * kBlockSize +
                                               BackgroundScheduler::kOperationCostBytes
                                         : kChangeScanCost;
  context_.node.scheduler.submit_step(
      is_data_read ? WorkClass::kBackupRead : WorkClass::kSnapshotCopy, cost_bytes,
      lifetime_.bind([this, channel, request](const Permit& permit) {
        --background_read_count_;
        if (request.snapshot_epoch != 0) {
          read_snapshot(channel, request, permit);
        } else {
          read_as_of(channel, request, context_.log.get_applied_index(), permit);
        }
      }));
}

void ReadServer::send_changes(ChannelId channel, const ReadRequest& request, LogIndex as_of_index) {
  const auto query = make_change_query(request, as_of_index, context_.log.get_applied_state(),
                                       context_.get_metadata().gaps, get_base_end(context_));
  if (!query) {
    context_.reject_request(channel, request.header.request_id, query.error());
    return;
  }
  ReadReply reply = make_reply(request);
  reply.changes = context_.stored.list_changes(*query);
  context_.node.transport.send_reply(channel, std::move(reply));
}

ReadReply ReadServer::make_reply(const ReadRequest& request) const {
  return {.group_id = context_.group_id,
          .member_id = context_.self.id,
          .request_id = request.header.request_id,
          .kind = request.kind,
          .position = context_.log.get_applied_state().head.position,
          .snapshot_epoch = context_.log.get_head().snapshot_epoch,
          .device_delay_us = context_.node.get_device_delay_us()};
}

}  // namespace steadydisk
