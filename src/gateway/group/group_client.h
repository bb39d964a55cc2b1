#pragma once

#include <absl/container/inlined_vector.h>

#include <map>
#include <memory>
#include <vector>

#include "client/commit_stream.h"
#include "gateway/group/gateway_context.h"
#include "gateway/group/group_cipher.h"
#include "gateway/group/partial_block_cache.h"

namespace steadydisk {

class GroupRouter;
class GroupWrite;
struct OriginGroup;

// Of a mutation that has committed, possibly as an empty one.
struct MutationOutcome {
  const Result<>& result;
  SnapshotEpoch snapshot_epoch;  // The receiver must raise the snapshot clock.
  NodeId primary_node_id;
  const CommitTrace& trace;
};
using MutationCallback = Callback<const MutationOutcome&>;

// One export's state in one group: its watermark, sequence numbers, writes and known members.
class GroupClient final : private CommitStream::Observer {
 public:
  // No method may destroy the GroupClient.
  class Owner {
   public:
    virtual void handle_fence_commit() = 0;
    virtual void handle_newer_attachment(AttachmentEpoch attachment) = 0;
    // An opening finds a newer writer by itself. Its reads are also refused by its own grant.
    virtual bool is_opening() const { return false; }
    void raise_snapshot_clock(SnapshotEpoch epoch) const {
      *snapshot_clock = std::max(*snapshot_clock, epoch);
    }

    // The Lamport clock of the consistency group. Commits and reads raise it.
    std::shared_ptr<SnapshotEpoch> snapshot_clock = std::make_shared<SnapshotEpoch>();

   protected:
    ~Owner() = default;
  };

  GroupClient(GatewayContext& context, Owner& owner, GroupId group_id);
  ~GroupClient();

  // Lets the request loop that `loop_selector` selects execute operations, if the gateway has
  // several. Call it before set_placement().
  void enable_routing(uint64_t loop_selector);
  GroupRouter* get_router() { return router_.get(); }

  GatewayContext& get_context() { return context_; }
  CommitStream& get_stream() { return stream_; }
  void set_placement(std::vector<Member> placement);

  // Null unless the volume is a clone whose copy is unfinished.
  const std::shared_ptr<OriginGroup>& get_origin() const { return origin_; }
  void set_origin(std::shared_ptr<OriginGroup> origin) { origin_ = std::move(origin); }

  // No mutation may be pending. It replaces an unfinished fence. The group refuses it if its
  // attachment is above the stream's, which becomes the fence's on commit.
  void commit_fence(const Fence& fence);
  // True if `attachment` is newer than this client's, and than its unfinished fence, except
  // during an opening. A newer one with the same grant sets GatewayContext::is_replaced.
  bool check_superseded(AttachmentEpoch attachment);
  // Raises the watermark to the group's commit position, and reports the group's attachment.
  void commit_barrier(Callback<AttachmentEpoch> on_done);
  // Commits a barrier, and reports the group's snapshot epoch.
  void query_snapshot_epoch(Callback<SnapshotEpoch> on_done);
  // Assigns the sequence number and the snapshot epoch, and computes the checksums.
  void commit_mutation(Mutation mutation, MutationCallback on_done, bool is_deferrable);
  // Pending mutations whose data is `original` use the equal `copy` from now on.
  void replace_data(const Buffer& original, const Buffer& copy);
  uint64_t get_last_sequence() const { return last_sequence_; }
  // Replaces commit_fence(). Every mutation of `attachment` must have been acknowledged.
  void continue_attachment(AttachmentEpoch attachment, uint64_t last_sequence) {
    stream_.set_attachment(attachment);
    fence_attachment_ = attachment;
    last_sequence_ = last_sequence;
  }
  // Makes sure that the group has a primary, and learns its committed membership.
  void request_barrier();
  // Drops the pending operations without calling back.
  void cancel_operations();

  // The members that are not suspect, best first. For a volume they are committed voters.
  absl::InlinedVector<Member, kReplicaCount> rank_read_members(bool is_snapshot);
  // Ranks the member last for `duration`.
  void avoid_member(MemberId member_id, Duration duration) {
    avoidance_end_times_[member_id] = context_.pool.get_time() + duration;
  }
  void raise_snapshot_clock(SnapshotEpoch epoch) { owner_.raise_snapshot_clock(epoch); }

  // GroupWrite maintains these. The writes are oldest first, and the volume's window bounds them.
  std::vector<GroupWrite*> writes;
  uint64_t next_arrival_index = 0;
  PartialBlockCache partial_blocks;

  // That of an origin changes nothing: the clone's read decrypts the origin's blocks.
  GroupCipher cipher;

 private:
  friend class GroupRouter;

  void submit_mutation(Mutation mutation, CommitStream::Completion on_done, bool is_deferrable);
  MutationOutcome describe_commit(const CommitReply& reply, const Result<>& result);
  void handle_fenced(AttachmentEpoch attachment) override;
  void handle_takeover_request() override { context_.metrics.count_takeover_request(); }
  void handle_handoff() override { context_.metrics.count_handoff(); }

  GatewayContext& context_;
  Owner& owner_;
  std::shared_ptr<OriginGroup> origin_;
  AttachmentEpoch fence_attachment_;  // Of the last commit_fence().
  CommitStream stream_;
  uint64_t last_sequence_ = 0;
  bool needs_fence_ = false;  // Cancelled mutations may still be in flight.
  std::map<MemberId, Instant> avoidance_end_times_;
  std::unique_ptr<GroupRouter> router_;
};

}  // namespace steadydisk
