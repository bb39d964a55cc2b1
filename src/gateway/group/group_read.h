#pragma once

#include <array>
#include <optional>
#include <vector>

#include "gateway/group/group_client.h"
#include "gateway/group/loop_link.h"

namespace steadydisk {

// Reads the data, the allocation or the changes of a group's blocks, with hedging and unlimited
// retries. It proceeds in rounds. A round names one committed membership, and only replies to
// requests with that membership count.
class GroupRead {
 public:
  struct Options {
    bool is_background;        // It may wait in a node's scheduler, so it is hedged much later.
    SnapshotEpoch base_epoch;  // For ReadRequest::Kind::kChanges.
    // Only a member that has applied the group's watermark may answer, also for a snapshot.
    bool needs_applied_watermark;
    bool starts_with_barrier;  // Which raises the watermark to the group's commit position.
    bool keeps_ciphertext;     // For a part of another read, which decrypts the whole.
    bool is_deferrable;        // See kDeferrableRequestFlag. It does not apply to confirmations.
  };

  // `snapshot_epoch` is zero for the volume itself. A successful kData reply has verified data for
  // every block. Errors are kFenced, kNotFound and kCorruption. `on_done` never runs inside the
  // constructor, and must destroy the read. The reply has no data if `destination` has received it.
  GroupRead(GroupClient& group, ReadRequest::Kind kind, BlockRange blocks,
            SnapshotEpoch snapshot_epoch, Callback<Result<ReadReply>> on_done, Options options = {},
            ReadDestination destination = {});
  ~GroupRead();

  // True if the read has lasted, because no reachable member has an intact copy of some block.
  bool is_waiting_for_repair() const;
  ReadTrace get_trace() const {
    return {group_.get_stream().get_group_id(), start_time_, round_start_time_,
            sources_[0].member.node_id};
  }

 private:
  enum class Progress : uint8_t { kUnsent, kPending, kEnded };

  // The round's requests to one member.
  struct Source final : Exchange::Observer {
    explicit Source(GroupRead& owner) : read(owner), exchange(owner.pool_, *this) {}
    void handle_reply(uint16_t tag, Message&& message) override;
    void handle_suspicion(bool is_connection_lost) override;
    void update_digest();
    bool is_pending() const { return data == Progress::kPending || confirm == Progress::kPending; }

    GroupRead& read;
    Exchange exchange;
    Member member;
    std::shared_ptr<const DirectoryDigest>
        digest;  // Of the process that has confirmed, if any has.
    Progress data = Progress::kEnded;
    Progress confirm = Progress::kEnded;
    bool is_suspect = false;
    bool has_confirmed = false;
    bool is_corrupt = false;
  };

  bool is_snapshot() const { return snapshot_epoch_ != 0; }
  HedgeDelay& get_hedge_delay() const;
  bool try_start_remote_read(ReadDestination destination);
  void handle_remote_read(LoopLink::Read& read);
  void start_round();
  void end_round();
  void send_missing_requests();
  void send_request(Source& source, ReadRequest::Kind kind);
  bool request_data_from_next_source();
  void hedge_requests();
  void retry_round();
  void handle_read_reply(Source& source, bool is_confirm, ReadReply&& reply);
  void handle_rejection(Source& source, const Rejection& rejection);
  bool is_reply_valid(const ReadReply& reply) const;
  bool is_data_source_stalled(const Source& alternative) const;
  template <typename Predicate>
  bool has_quorum(Predicate is_counted) const;
  bool is_confirmed() const;
  void advance_round();
  void deliver_reply();
  void read_blocks_separately();
  void handle_block_reply(uint32_t index, Result<ReadReply> reply);
  void read_origin(const std::vector<BlockRange>& ranges);
  void handle_origin_reply(size_t index, BlockRange origin_blocks, Result<ReadReply> reply);
  void abandon_origin_read();

  GroupClient& group_;
  NodePool& pool_;
  ReadRequest::Kind kind_;
  BlockRange blocks_;
  SnapshotEpoch snapshot_epoch_;
  Options options_;
  Callback<Result<ReadReply>> on_done_;
  // Fixed at the start, so that a member that trails a stream of writes can still answer.
  LogPosition watermark_;
  LogPosition secured_position_;
  Instant start_time_;
  Instant round_start_time_;
  Timer timer_;
  uint32_t round_count_ = 0;
  // Spans the rounds in which every member has reported a corrupt copy.
  struct Corruption {
    Instant start_time;
    Instant latest_time;
  };
  std::optional<Corruption> corruption_;
  bool is_every_copy_corrupt_ = false;  // In the last round.

  bool is_round_ended_ = false;
  uint64_t membership_version_ = 0;
  std::array<Source, kReplicaCount> sources_;
  std::optional<ReadReply> data_reply_;
  MemberId data_member_id_ = 0;
  std::shared_ptr<OriginGroup> origin_;
  std::vector<std::unique_ptr<GroupRead>> origin_reads_;  // Null once finished.
  std::vector<std::unique_ptr<GroupRead>> block_reads_;   // Null once finished.
  bool has_met_missing_copy_ = false;
  bool is_hedged_ = false;
  bool needs_barrier_ = false;
  std::optional<Lifetime> barrier_lifetime_;
  LoopLink::Read* remote_read_ = nullptr;  // While a request loop executes the read.
};

}  // namespace steadydisk
