#pragma once

#include <deque>
#include <optional>
#include <span>
#include <vector>

#include "store/persistence/checkpoint_space.h"
#include "store/persistence/replay_starts.h"

namespace steadydisk {

// Copies journal payloads densely into the checkpoint log, which releases their journal blocks.
//
// Between the payloads it inserts pieces of a pass over the whole state, at a fixed ratio to their
// size. A replica's new image releases the log up to its previous one. Because the ratio holds in
// log order, not in time, the log always has room for the next frame however late the writes are.
// Only a state above the metadata capacity can make it overflow its ring.
class Checkpointer {
 public:
  // `superblock` is durable in both copies, and `state` reflects its checkpoint log.
  Checkpointer(StoreDevice& device, BackgroundScheduler& scheduler, CheckpointSpace& space,
               const StoreState& state, const Superblock& superblock, ReplayStarts replay_starts);

  // The size of the queued frames at which batches wait.
  static uint64_t get_max_queue_bytes(const Geometry& geometry);

  // Runs after each checkpoint. The next one waits for a call of set_journal_progress().
  void set_checkpoint_handler(Callback<> handler) { on_checkpoint_ = std::move(handler); }

  // Runs first, after each checkpoint that leaves pages outside the ring.
  void set_overflow_handler(Callback<> handler) { on_overflow_ = std::move(handler); }

  // Runs after each checkpoint, before its handler.
  void set_checkpoint_observer(Callback<> observer) { on_finished_ = std::move(observer); }
  // The first checkpoint from kPagedMapVersion on whose log fits half of the ring splits it.
  void request_log_split() { is_split_requested_ = true; }

  // Queues the payload of the record that ends at `journal_end`. The state must reflect exactly
  // the payloads added so far.
  void add_payload(std::span<const std::byte> payload, uint64_t journal_end);
  // The checkpoint that includes the last added payload starts this journal generation.
  void start_generation(uint64_t generation) { frames_.back().generation = generation; }
  // Durably starts `generation` without a checkpoint. Every payload must be checkpointed.
  void replace_generation(uint64_t generation, Callback<> on_done);
  // Payloads up to `durable_position` may be checkpointed. With `is_blocking`, foreground work
  // waits for that, so it is not paced.
  void set_journal_progress(uint64_t durable_position, bool is_blocking);
  // The data of the record that ends at `journal_end` is written to its slots without a flush.
  void require_flush(uint64_t journal_end) { flush_position_ = journal_end; }
  // The next payload continues the pass even if the ratio does not require that, unless enough
  // frames are queued.
  void request_images();
  // The next checkpoint is due as soon as a payload is durable.
  void request_checkpoint() { is_checkpoint_requested_ = true; }
  // Applies from the next checkpoint that starts.
  void set_format_version(FormatVersion version) { format_version_ = version; }
  // Applies from the checkpoint that reaches `journal_position`, which is the end of a queued
  // payload. Until that checkpoint is durable, the journal's limit is at most that position.
  void set_format_version_at(FormatVersion version, uint64_t journal_position) {
    version_rise_ = {version, journal_position};
  }

  // The journal may write the records that end at or before this position.
  uint64_t get_journal_limit() const;
  const Superblock& get_superblock() const { return superblock_; }
  const CheckpointSpace& get_space() const { return space_; }
  bool is_state_above_capacity() const {
    return state_.get_image_bytes() > geometry_.get_max_image_bytes();
  }
  uint64_t get_checkpoint_count() const { return checkpoint_count_; }

 private:
  enum class Urgency : uint8_t { kNone, kDue, kOverdue, kBlocking };

  struct Frame {
    std::vector<std::byte> bytes;
    uint64_t journal_end = 0;
    uint64_t generation = 0;
    PassCursor pass_cursor;
  };

  struct VersionRise {
    FormatVersion version = kOldestVersion;
    uint64_t journal_position = 0;
  };

  // A checkpoint in progress. It takes frames from the queue as it writes.
  struct Checkpoint {
    Superblock superblock;
    size_t remaining_frame_count = 0;
    std::vector<std::byte> unwritten_bytes;
  };

  Urgency get_urgency() const;
  void schedule_step();
  void run_step(std::unique_ptr<BackgroundScheduler::Permit> permit);
  bool start_checkpoint();
  void take_frame();
  void commit_checkpoint(std::unique_ptr<BackgroundScheduler::Permit> permit);
  bool can_split_log(const Superblock& next) const;
  void finish_checkpoint();
  void report_exhaustion();

  StoreDevice& device_;
  BackgroundScheduler& scheduler_;
  CheckpointSpace& space_;
  const StoreState& state_;
  Superblock superblock_;
  FormatVersion format_version_ = superblock_.format_version;
  VersionRise version_rise_{};  // Pending while its version is above that of `superblock_`.
  const Geometry geometry_;
  const size_t max_checkpoint_bytes_;
  Callback<> on_checkpoint_;
  Callback<> on_overflow_ = [] {};
  Callback<> on_finished_ = [] {};
  bool is_split_requested_ = false;
  ReplayStarts replay_starts_;

  std::deque<Frame> frames_;
  size_t queued_bytes_ = 0;
  PassCursor pass_cursor_;
  int64_t image_debt_bytes_;  // A pass continues while this is positive.

  uint64_t durable_position_;
  uint64_t flush_position_ = 0;  // A checkpoint of records below it needs a flush.
  bool is_blocking_ = false;
  bool is_checkpoint_requested_ = false;
  std::optional<Checkpoint> checkpoint_;
  bool is_writing_ = false;
  bool is_due_step_queued_ = false;
  bool is_overdue_step_queued_ = false;
  uint64_t checkpoint_count_ = 0;
};

}  // namespace steadydisk
