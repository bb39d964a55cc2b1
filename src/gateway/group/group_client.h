#pragma once

#include <absl/container/inlined_vector.h>

#include <deque>
#include <memory>
#include <vector>

#include "client/commit_stream.h"
#include "gateway/group/gateway_context.h"
#include "gateway/group/partial_block_cache.h"
#include "gateway/group/range_lock.h"

namespace steadydisk {

class OriginGroup;

// One export's state in one group: its watermark, sequence numbers, locks and known members.
class GroupClient final : private CommitStream::Observer {
 public:
  // No method may destroy the GroupClient.
  class Owner {
   public:
    virtual void handle_fence_commit() = 0;
    virtual void handle_newer_attachment(AttachmentEpoch attachment) = 0;
    void raise_snapshot_clock(SnapshotEpoch epoch) const {
      *snapshot_clock = std::max(*snapshot_clock, epoch);
    }

    // The Lamport clock of the consistency group. Commits and reads raise it.
    std::shared_ptr<SnapshotEpoch> snapshot_clock = std::make_shared<SnapshotEpoch>();

   protected:
    ~Owner() = default;
  };

  GroupClient(GatewayContext& context, Owner& owner, GroupId group_id);

  GatewayContext& get_context() { return context_; }
  CommitStream& get_stream() { return stream_; }
  RangeLock::Table& get_lock_table() { return lock_table_; }
  PartialBlockCache& get_cache() { return cache_; }
  void set_placement(std::vector<Member> placement);

  // Null unless the volume is a clone whose copy is unfinished.
  const std::shared_ptr<OriginGroup>& get_origin() const { return origin_; }
  void set_origin(std::shared_ptr<OriginGroup> origin) { origin_ = std::move(origin); }

  // No mutation may be pending. It replaces an unfinished fence. The group refuses it if its
  // attachment is above the stream's, which becomes the fence's on commit.
  void commit_fence(const Fence& fence);
  // True if `attachment` is newer than this client's, and than its unfinished fence.
  // A newer one with the same grant sets GatewayContext::is_replaced.
  bool check_superseded(AttachmentEpoch attachment);
  // Raises the watermark to the group's commit position, and reports the group's attachment.
  void commit_barrier(Callback<AttachmentEpoch> on_done);
  // Assigns the sequence number and the snapshot epoch. The only error is kNoSpace.
  void commit_mutation(Mutation mutation, Callback<Result<>> on_done);
  // Makes sure that the group has a primary, and learns its committed membership.
  void request_barrier();
  // Drops the pending operations without calling back.
  void cancel_operations();

  // Up to three members to read from, best first. For a volume they are the committed voters.
  absl::InlinedVector<Member, kReplicaCount> rank_read_members(bool is_snapshot);
  // Ranks the member last for `duration`.
  void avoid_member(MemberId member_id, Duration duration);
  void record_read(const ReadReply& reply);
  // The highest position that was acknowledged before its commit. Reads must include it too.
  LogPosition get_secured_position() const { return secured_position_; }
  void record_missing_watermark(MemberId member_id);
  // True from a kWatermarkMissing until the next successful read or commit.
  bool is_watermark_missing() const { return is_watermark_missing_; }

 private:
  struct PendingOperation {
    Callback<Result<>> on_done;  // Null for a barrier.
    bool is_emptied = false;
    Callback<AttachmentEpoch> on_barrier;
  };
  struct AvoidedMember {
    MemberId member_id;
    Instant end_time;
  };

  void handle_commit(const CommitReply& reply, size_t operation_count) override;
  void handle_fenced(AttachmentEpoch attachment) override;
  void handle_retry(const Rejection* rejection) override;
  void handle_no_space(size_t index) override;
  void handle_takeover_request() override;
  void handle_handoff() override;
  void handle_idle_primary_failure() override { request_barrier(); }

  GatewayContext& context_;
  Owner& owner_;
  std::shared_ptr<OriginGroup> origin_;
  AttachmentEpoch fence_attachment_;  // Of the last commit_fence().
  CommitStream stream_;
  std::deque<PendingOperation> pending_operations_;  // Parallel to the stream's queue.
  uint64_t last_sequence_ = 0;
  RangeLock::Table lock_table_;
  PartialBlockCache cache_;
  std::vector<AvoidedMember> avoided_members_;
  LogPosition secured_position_;
  bool is_watermark_missing_ = false;
};

}  // namespace steadydisk
