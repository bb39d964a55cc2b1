#pragma once

#include <deque>
#include <set>
#include <vector>

#include "store/persistence/checkpointer.h"
#include "store/persistence/data_area.h"
#include "store/persistence/inline_policy.h"
#include "store/persistence/journal_format.h"

namespace steadydisk {

// Applies changes to the state and makes them durable in batches. A batch is one journal record,
// written once its data is durable, so a power loss leaves no record without its data. An inline
// batch instead copies its data into the record, and writes the slots afterwards. Batches overlap
// on the device, and complete in order.
class Journal {
 public:
  enum class Commit : uint8_t {
    kAtOnce,    // The batch is submitted after the current events, unless the device is congested.
    kOnSync,    // It is submitted by sync(), by a later change, or by the timer.
    kLazy,      // Like kOnSync, but sync() does not wait for it.
    kWithNext,  // Its record also holds the next change, which follows at once.
  };

  // Starts at the checkpointer's journal position.
  Journal(EventLoop& loop, StoreDevice& device, DataArea& data_area, StoreState& state,
          Checkpointer& checkpointer);

  // Slots for the data of the next change, if possible adjacent to the open batch's other data.
  SlotList allocate_slots(size_t count);
  // `change` must be valid. The slots that it releases are freed once it is durable.
  void commit_change(Change change, Commit commit);
  // Frees `slots` once every change so far is durable.
  void release_slots(std::vector<Slot> slots);
  // Submits the open batch after the current events.
  void request_submission();
  void sync(Callback<> on_durable);
  // Stores `version`, which is above the superblock's, with a checkpoint.
  void raise_format_version(FormatVersion version);

  uint64_t get_durable_position() const { return durable_position_; }
  // No record has been written at or above it.
  uint64_t get_end_position() const { return open_batch_.position; }
  size_t get_pending_bytes() const { return pending_bytes_; }
  // How long the next batch has been waiting for a checkpoint, without any progress.
  Duration get_blocked_duration() const {
    return blocked_time_ ? loop_.get_time() - *blocked_time_ : 0ns;
  }
  void collect_pending_slots(std::vector<Slot>& slots) const;

 private:
  struct Batch {
    std::vector<std::byte> payload;
    std::vector<BlockWrite> data_writes;
    size_t slot_count = 0;  // Of `data_writes`.
    size_t bulk_slot_count = 0;
    std::vector<Slot> released_slots;
    size_t pending_bytes = 0;
    uint64_t position = 0;
    uint64_t padding_block_count = 0;  // Empty records, between `position` and the record.
    uint64_t end_position = 0;
    FormatVersion version = kOldestVersion;
    bool is_inline = false;
    // Recovery replays an inline record whose data is torn, and a copy may replace an intact one.
    bool has_partial_copy = false;
    bool is_written = false;
    Instant submit_time;
  };
  struct Waiter {
    uint64_t position;
    Callback<> on_durable;
  };

  bool decide_inlining(const Batch& batch);
  void seal_batch();
  bool should_hold_open_batch() const;
  void submit_batches();
  void write_batch(Batch& batch);
  void write_record(Batch& batch);
  void finish_batch(Batch& batch);
  void write_back_data(Batch& batch);
  bool is_waiting_for_space() const {
    return !is_submission_deferred_ && submitted_count_ < sealed_batches_.size();
  }
  void report_progress(bool is_blocked);
  void notify_waiters();

  EventLoop& loop_;
  StoreDevice& device_;
  DataArea& data_area_;
  StoreState& state_;
  Checkpointer& checkpointer_;
  const JournalIdentity identity_;
  const BlockRing ring_;
  const size_t max_batch_bytes_;

  // Above the store's format version while the batches wait for the checkpoint that raises it.
  FormatVersion min_record_version_ = kOldestVersion;
  Batch open_batch_;
  bool is_open_batch_requested_ = false;
  size_t previous_slot_count_ = 0;  // Of the last sealed batch with data.
  std::deque<Batch> sealed_batches_;
  size_t submitted_count_ = 0;  // A prefix of `sealed_batches_`. The others wait for space.
  std::optional<Instant> blocked_time_;
  uint64_t durable_position_;
  InlinePolicy inline_policy_;
  // Of the inline batches whose slots are being written. No checkpoint may release those records.
  std::set<uint64_t> write_back_positions_;
  uint64_t sync_position_;  // What sync() waits for.
  size_t pending_bytes_ = 0;
  std::deque<Waiter> waiters_;
  bool is_submission_deferred_ = false;
  bool is_notification_deferred_ = false;
  Timer notification_timer_{loop_};  // Pending while durable waiters remain.
  Timer lazy_timer_;
};

}  // namespace steadydisk
