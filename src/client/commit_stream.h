#pragma once

#include <cstdint>
#include <deque>
#include <optional>

#include "client/commit_trace.h"
#include "client/node_pool.h"
#include "client/primary_locator.h"

namespace steadydisk {

// Drives a group's operations to commit, in order, through any number of failovers. Mutations are
// pipelined and resent go-back-N. Any other operation is in flight alone.
class CommitStream : private Exchange::Observer {
 public:
  // The result is kNoSpace for a mutation that has committed as an empty one. The callback of any
  // other operation may destroy the stream.
  using Completion = Callback<const CommitReply&, const Result<>&>;

  // Unless it says so, no method runs inside submit() or clear().
  class Observer {
   public:
    // The group's `attachment` has superseded the operations, and the stream has dropped them all.
    // May destroy the stream.
    virtual void handle_fenced(AttachmentEpoch attachment) = 0;
    // Runs before a repeated attempt. It returns false if it has cleared or destroyed the stream.
    virtual bool permit_retry() { return true; }
    // An attempt goes to a member other than the last primary. Can run inside submit().
    virtual void handle_takeover_request() {}
    // The stream leaves a primary whose node is slow. Can run inside submit().
    virtual void handle_handoff() {}

   protected:
    ~Observer() = default;
  };

  // A primary that answers pings is replaced only after `commit_timeout` without any commit. It
  // probably waits for two slow devices, which a takeover would have to wait for as well.
  CommitStream(NodePool& pool, GroupId group_id, std::vector<Member> placement,
               Duration commit_timeout, Observer& observer);

  // The caller numbers mutations contiguously, and bounds the number of pending operations.
  // `is_deferrable` sets kDeferrableRequestFlag, except in a retry.
  void submit(Operation operation, Completion on_done, bool is_deferrable = false);
  // Drops every pending operation. They may still commit.
  void clear();

  // Pending mutations whose data is `original` use the equal `copy` from now on.
  void replace_data(const Buffer& original, const Buffer& copy);

  bool has_pending_barrier() const;
  GroupId get_group_id() const { return group_id_; }
  PrimaryLocator& get_locator() { return locator_; }
  // Describes the reply that a Completion is receiving.
  const CommitTrace& get_trace() const { return trace_; }
  AttachmentEpoch get_attachment() const { return attachment_; }
  void set_attachment(AttachmentEpoch attachment) { attachment_ = attachment; }
  LogPosition get_watermark() const { return watermark_; }
  // The highest position that was acknowledged before its commit. Reads must include it too.
  LogPosition get_secured_position() const { return secured_position_; }
  void set_secured_position(LogPosition position) { secured_position_ = position; }
  void raise_watermark(LogPosition position) {
    watermark_ = std::max(watermark_, position);
    is_watermark_missing_ = false;
  }
  void record_missing_watermark(MemberId member_id);
  // True from a kWatermarkMissing until the next successful read or commit.
  bool is_watermark_missing() const { return is_watermark_missing_; }

 private:
  // Far below the range of a tag, so that the tag of a committed operation is never ambiguous.
  static constexpr size_t kMaxWindowSize = 4096;

  struct PendingOperation {
    Operation operation;
    Completion on_done;
    bool is_deferrable = false;
    Result<> result;

    Mutation* get_mutation() { return std::get_if<Mutation>(&operation); }
  };

  void handle_reply(uint16_t tag, Message&& message) override;
  void handle_suspicion(bool is_connection_lost) override;
  void handle_commit(const CommitReply& reply, size_t index);
  void handle_rejection(const Rejection& rejection, size_t index);
  void check_invariants() const;
  void check_timeout(bool is_extended = false);
  bool is_superseded(const Rejection& rejection, const Operation& operation) const;
  void start_attempt();
  void send_operations();
  void schedule_retry(RetryCause cause);
  void delay_takeover();
  bool leave_slow_primary();
  void leave_refusing_primary();

  NodePool& pool_;
  GroupId group_id_;
  Observer& observer_;
  PrimaryLocator locator_;
  Exchange exchange_;
  Timer timer_;
  AttachmentEpoch attachment_;
  LogPosition watermark_;
  LogPosition secured_position_;
  bool is_watermark_missing_ = false;

  std::deque<PendingOperation> operations_;
  uint16_t first_tag_ = 0;  // Of operations_.front().
  size_t sent_count_ = 0;   // In the current attempt.
  // Limits sent_count_. Backpressure closes it, and it doubles with each round trip that commits.
  size_t window_size_ = kMaxWindowSize;
  Member target_;
  MemberId primary_id_ = 0;  // The sender of the last CommitReply.
  Term replaced_term_ = 0;
  // The attempt has ended. Its commits still count, until `timer_` starts the next one.
  bool is_retry_scheduled_ = false;
  uint32_t retry_count_ = 0;
  Duration minimum_timeout_;
  Duration timeout_;
  Instant progress_time_;
  std::optional<Instant> first_busy_time_;  // Since the last commit or change of `target_`.
  CommitTrace trace_;
};

}  // namespace steadydisk
