#pragma once

#include <optional>

#include "replication/member/member_context.h"

namespace steadydisk {

// The receiving side of one background step: fetches versions from another member, and merges them
// under a scheduler permit. Destroying it, or starting another step, cancels the step.
class VersionTransfer {
 public:
  // Covers the wait in the source's scheduler at its floor rate.
  static constexpr Duration kDefaultTimeout = 3s;

  struct Step {
    Member source;
    VersionQuery query;
    WorkClass work_class = WorkClass::kRebuild;
    bool is_repair = false;
    // Stores a placeholder for each version that is corrupt at the source. Otherwise such a step
    // fails, unless the source reports them all as lost.
    bool accepts_placeholders = false;
    // Merges only the tombstones, even if the store has only its reserve free.
    bool is_trim_only = false;
    // For the wait in the source's FetchWindow, and again for the reply.
    Duration timeout = kDefaultTimeout;
    // If set, `source` is a member of this group, of whose snapshot the member is a clone.
    GroupId origin_group_id = 0;
    SnapshotEpoch origin_epoch = 0;
  };
  struct Outcome {
    VersionCursor next;
    LogIndex source_applied_index = 0;
    size_t data_bytes = 0;
    // Only for a repair, which has then stored nothing.
    bool is_corrupt = false;
    bool is_missing = false;        // The source does not hold the index.
    bool is_former_holder = false;  // As in FetchReply.
    bool may_undo_write = false;    // As in FetchReply.
    bool is_lost = false;           // The source has found that no member holds it intact.
  };

  explicit VersionTransfer(MemberContext& context)
      : context_(context), timer_(context.node.runtime.loop) {}

  // `on_done` receives nothing if the source refused or was silent, or the store is full. It never
  // runs inside this call, and may destroy the transfer.
  void start_step(Step step, Callback<std::optional<Outcome>> on_done);
  void cancel_step();
  bool expects_reply(const FetchReply& reply) const { return nonce_ != 0 && reply.nonce == nonce_; }
  // Ignores the reply, and leaves it unchanged, if it belongs to another step.
  void handle_reply(FetchReply& reply);

 private:
  void start_timeout(Duration timeout);
  void schedule_fetch();
  void send_fetch();
  FetchWindow& get_window() const;
  bool is_expected_reply(const FetchReply& reply) const;
  void merge_batch(VersionBatch batch, Outcome outcome, UnrepairedBlocks::Pin pin);
  void finish_step(std::optional<Outcome> outcome);

  MemberContext& context_;
  Step step_;
  uint64_t nonce_ = 0;  // Zero unless a reply is expected.
  Callback<std::optional<Outcome>> on_done_;
  Instant send_time_;
  Timer timer_;
  std::optional<FetchWindow::Slot> window_slot_;
  Lifetime lifetime_;
};

}  // namespace steadydisk
