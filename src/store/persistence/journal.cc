#include "store/persistence/journal.h"

#include <algorithm>

#include "base/check.h"
#include "base/rare_path.h"

namespace steadydisk {
namespace {

constexpr Duration kLazyCommitDelay = 200ms;
// Bounds the time to seal a batch, which encodes a multiple of its size for the checkpointer.
constexpr size_t kMaxBatchBytes = size_t{15} << 10;
// A congested device gets about this many batches at a time. Both values count the two writes of a
// batch in sequence, and so are twice those of journal/data-path.md.
constexpr size_t kCongestedBatchCount = 8;
constexpr Duration kUncongestedLatency = 1ms;

Buffer concatenate_data(const std::vector<BlockWrite>& writes) {
  if (writes.size() == 1 && writes.front().buffers.size() == 1) {
    return writes.front().buffers.front();
  }
  size_t block_count = 0;
  for (const BlockWrite& write : writes) {
    block_count += write.block_count;
  }
  Buffer data = Buffer::allocate(block_count * kBlockSize);
  std::byte* end = data.data();
  for (const BlockWrite& write : writes) {
    for (const Buffer& buffer : write.buffers) {
      end = std::copy_n(buffer.data(), buffer.size(), end);
    }
  }
  return data;
}

}  // namespace

Journal::Journal(EventLoop& loop, StoreDevice& device, DataArea& data_area, StoreState& state,
                 Checkpointer& checkpointer)
    : loop_(loop),
      device_(device),
      data_area_(data_area),
      state_(state),
      checkpointer_(checkpointer),
      identity_{checkpointer.get_superblock().store_id, checkpointer.get_superblock().generation},
      ring_(Geometry(checkpointer.get_superblock().block_count).journal),
      max_batch_bytes_(std::min(ring_.block_count * kBlockSize / 48, kMaxBatchBytes)),
      durable_position_(checkpointer.get_superblock().journal_start),
      sync_position_(durable_position_),
      lazy_timer_(loop) {
  open_batch_.position = durable_position_;
  checkpointer_.set_checkpoint_handler([this] {
    state_.set_format_version(checkpointer_.get_superblock().format_version);
    submit_batches();
  });
}

SlotList Journal::allocate_slots(size_t count) {
  AllocationHint hint{.expected_count =
                          std::max(previous_slot_count_, open_batch_.slot_count + count)};
  if (!open_batch_.data_writes.empty()) {
    const BlockWrite& last_write = open_batch_.data_writes.back();
    hint.next_slot = last_write.first_block + last_write.block_count;
  }
  return data_area_.allocate_slots(count, hint);
}

void Journal::commit_change(Change change, Commit commit) {
  Batch& batch = open_batch_;
  const size_t old_size = batch.payload.size();
  Encoder encoder(batch.payload);
  encoder.encode(change);
  size_t size = batch.payload.size() - old_size;
  if (const std::span<const Slot> slots = get_payload_slots(change); !slots.empty()) {
    append_slot_writes(slots, *encoder.get_payload(), batch.data_writes);
    batch.slot_count += slots.size();
    batch.bulk_slot_count += slots.size() > InlinePolicy::kMaxSmallEntryBlocks ? slots.size() : 0;
    batch.has_partial_copy |= std::holds_alternative<change::SavePartialCopy>(change);
    size += slots.size() * kBlockSize;
  }
  STEADYDISK_CHECK(state_.apply_change(change, batch.released_slots), "change_type={}",
                   change.index());
  if (device_.has_failed()) {
    batch.payload.clear();
    batch.data_writes.clear();
    return;
  }

  if (commit == Commit::kWithNext) {
    return;
  }
  if (commit != Commit::kLazy) {
    sync_position_ = batch.position + 1;
    batch.pending_bytes += size;
    pending_bytes_ += size;
  }
  const bool is_full = batch.payload.size() >= max_batch_bytes_;
  if (is_full) {
    seal_batch();
  }
  if (is_full || commit == Commit::kAtOnce) {
    request_submission();
  } else if (!lazy_timer_.is_pending()) {
    lazy_timer_.start(kLazyCommitDelay, [this] { request_submission(); });
  }
}

void Journal::release_slots(std::vector<Slot> slots) {
  if (open_batch_.payload.empty() && sealed_batches_.empty()) {
    data_area_.free_slots(std::move(slots));
    return;
  }
  Batch& batch = open_batch_.payload.empty() ? sealed_batches_.back() : open_batch_;
  batch.released_slots.insert(batch.released_slots.end(), slots.begin(), slots.end());
}

void Journal::request_submission() {
  is_open_batch_requested_ = !open_batch_.payload.empty();
  if (!std::exchange(is_submission_deferred_, true)) {
    device_.defer_callback([this] {
      is_submission_deferred_ = false;
      submit_batches();
    });
  }
}

void Journal::sync(Callback<> on_durable) {
  if (device_.has_failed()) {
    return;
  }
  waiters_.push_back({sync_position_, std::move(on_durable)});
  if (sync_position_ > open_batch_.position) {
    request_submission();
  } else if (sync_position_ <= durable_position_ &&
             !std::exchange(is_notification_deferred_, true)) {
    device_.defer_callback([this] {
      is_notification_deferred_ = false;
      notify_waiters();
    });
  }
}

void Journal::raise_format_version(FormatVersion version) {
  checkpointer_.request_checkpoint();
  if (version < kJournalBlockParityVersion) {
    commit_change(change::Padding{}, Commit::kAtOnce);
    checkpointer_.set_format_version(version);
    return;
  }
  // Recovery must know the layout of a record that has lost its first block. So the checkpoint that
  // stores `version` releases every older record, and precedes every newer one.
  if (!open_batch_.payload.empty()) {
    seal_batch();
  }
  // The checkpoint needs a payload. A record for it would lack block parity, on all nodes at once.
  checkpointer_.add_payload({}, open_batch_.position);
  request_submission();
  min_record_version_ = version;
  checkpointer_.set_format_version_at(version, open_batch_.position);
}

void Journal::collect_pending_slots(std::vector<Slot>& slots) const {
  slots.insert(slots.end(), open_batch_.released_slots.begin(), open_batch_.released_slots.end());
  for (const Batch& batch : sealed_batches_) {
    slots.insert(slots.end(), batch.released_slots.begin(), batch.released_slots.end());
  }
}

bool Journal::decide_inlining(const Batch& batch) {
  inline_policy_.record_utilization(loop_.get_time(),
                                    loop_.get_stall_detector().get_load().utilization);
  // Ordinary records fill the last quarter more slowly, so that no batch waits for a checkpoint.
  const uint64_t block_count =
      count_journal_blocks(batch.payload.size(), batch.slot_count, batch.version);
  const uint64_t required_position = batch.position + block_count + ring_.block_count / 4;
  // A larger record can wrap, and each of its two writes could then lose a block.
  const bool is_one_write =
      batch.version < kJournalBlockParityVersion || block_count <= ring_.block_count / 2;
  return inline_policy_.decide_batch(loop_.get_time(), batch.slot_count, batch.bulk_slot_count) &&
         required_position <= checkpointer_.get_journal_limit() && !batch.has_partial_copy &&
         batch.version >= kJournalParityVersion && is_one_write;
}

void Journal::seal_batch() {
  open_batch_.version = std::max(state_.get_format_version(), min_record_version_);
  if (open_batch_.slot_count > 0) {
    previous_slot_count_ = open_batch_.slot_count;
    open_batch_.is_inline = decide_inlining(open_batch_);
  }
  const uint64_t block_count =
      count_journal_blocks(open_batch_.payload.size(),
                           open_batch_.is_inline ? open_batch_.slot_count : 0, open_batch_.version);
  // Parity covers one damaged block, and each device write can have one. So a record wraps only if
  // it does not fit the ring together with its padding.
  const uint64_t remaining_count = ring_.count_blocks_before_wrap(open_batch_.position);
  const bool must_pad = remaining_count == 1 && open_batch_.version >= kJournalBlockParityVersion;
  if (must_pad ||
      (remaining_count < block_count && remaining_count + block_count <= ring_.block_count)) {
    open_batch_.padding_block_count = remaining_count;
  }
  if (open_batch_.padding_block_count + block_count > ring_.block_count) {
    device_.report_failure(make_error(ErrorCode::kNoSpace,
                                      "a change of size_bytes={} exceeds journal_bytes={}",
                                      open_batch_.payload.size(), ring_.block_count * kBlockSize)
                               .value());
    return;
  }
  const uint64_t end_position =
      open_batch_.position + open_batch_.padding_block_count + block_count;
  open_batch_.end_position = end_position;
  if (open_batch_.is_inline) {
    checkpointer_.require_flush(end_position);
  }
  checkpointer_.add_payload(open_batch_.payload, end_position);
  sealed_batches_.push_back(std::exchange(open_batch_, {.position = end_position}));
  open_batch_.payload.reserve(512);
  is_open_batch_requested_ = false;
}

// On a device that is limited by operations, more batches only lengthen its queue, whereas larger
// ones raise its throughput. Spacing them by a fraction of the latency bounds the added wait on a
// device that is merely slow. The next change or completion checks again.
bool Journal::should_hold_open_batch() const {
  if (submitted_count_ < kCongestedBatchCount) {
    return false;
  }
  const Instant now = loop_.get_time();
  const Duration queueing_delay = now - sealed_batches_.front().submit_time - kUncongestedLatency;
  return (now - sealed_batches_.back().submit_time) * int64_t{kCongestedBatchCount} <
         queueing_delay;
}

void Journal::submit_batches() {
  const uint64_t position_limit = checkpointer_.get_journal_limit();
  bool is_blocked = false;
  while (!is_blocked) {
    // While the journal is full, the open batch keeps growing, which saves journal blocks.
    if (submitted_count_ == sealed_batches_.size() && is_open_batch_requested_ &&
        !should_hold_open_batch()) {
      seal_batch();
    }
    if (submitted_count_ == sealed_batches_.size()) {
      break;
    }
    is_blocked = sealed_batches_[submitted_count_].end_position > position_limit;
    if (is_blocked) {
      count_rare_path<"store.journal_full">();
      blocked_time_ = blocked_time_.value_or(loop_.get_time());
    } else {
      blocked_time_.reset();
      write_batch(sealed_batches_[submitted_count_++]);
    }
  }
  report_progress(is_blocked);
}

void Journal::write_batch(Batch& batch) {
  batch.submit_time = loop_.get_time();
  if (batch.is_inline || batch.data_writes.empty()) {
    write_record(batch);
    return;
  }
  // A deque keeps `batch` at its address until it is popped, after its last write.
  device_.write_scattered_blocks(std::exchange(batch.data_writes, {}), IoClass::kForeground,
                                 [this, &batch] { write_record(batch); });
}

void Journal::write_record(Batch& batch) {
  const IoClass io_class = batch.slot_count == 0 ? IoClass::kMetadata : IoClass::kForeground;
  const Buffer inline_data = concatenate_data(batch.data_writes);
  std::vector<BlockWrite> writes;
  const uint64_t record_position = batch.position + batch.padding_block_count;
  if (batch.padding_block_count > 0) {
    writes.push_back({ring_.get_block(batch.position),
                      batch.padding_block_count,
                      {encode_journal_padding(identity_, batch.position, durable_position_,
                                              batch.padding_block_count, batch.version)}});
  }
  const Buffer record =
      encode_journal_record(identity_, record_position, durable_position_, batch.payload,
                            inline_data.get_bytes(), batch.version);
  for (uint64_t position = record_position; position < batch.end_position;) {
    const uint64_t count =
        std::min(batch.end_position - position, ring_.count_blocks_before_wrap(position));
    writes.push_back(
        {ring_.get_block(position),
         count,
         {record.get_slice((position - record_position) * kBlockSize, count * kBlockSize)}});
    position += count;
  }
  device_.write_scattered_blocks(std::move(writes), io_class,
                                 [this, &batch, start_time = loop_.get_time()] {
                                   if (batch.slot_count > 0) {
                                     inline_policy_.record_latency(loop_.get_time() - start_time);
                                   }
                                   finish_batch(batch);
                                 });
}

void Journal::finish_batch(Batch& batch) {
  batch.is_written = true;
  if (batch.is_inline) {
    write_back_data(batch);
  }
  if (&batch != &sealed_batches_.front()) {
    return;
  }
  for (; submitted_count_ > 0 && sealed_batches_.front().is_written; --submitted_count_) {
    Batch& durable_batch = sealed_batches_.front();
    durable_position_ = durable_batch.end_position;
    pending_bytes_ -= durable_batch.pending_bytes;
    data_area_.free_slots(std::move(durable_batch.released_slots));
    sealed_batches_.pop_front();
  }
  report_progress(is_waiting_for_space());
  if (is_open_batch_requested_) {
    request_submission();
  }
  notify_waiters();
}

// It starts after the record's write, which it would otherwise delay.
void Journal::write_back_data(Batch& batch) {
  write_back_positions_.insert(batch.position);
  data_area_.write_back_slots(std::move(batch.data_writes), [this, position = batch.position] {
    write_back_positions_.erase(position);
    report_progress(is_waiting_for_space());
  });
}

void Journal::report_progress(bool is_blocked) {
  checkpointer_.set_journal_progress(
      write_back_positions_.empty() ? durable_position_
                                    : std::min(durable_position_, *write_back_positions_.begin()),
      is_blocked);
}

// After a stall of the device, thousands of waiters become durable at once. The fraction keeps the
// steps ahead of new waiters at any load.
void Journal::notify_waiters() {
  constexpr size_t kMinWaitersPerStep = 128;
  if (notification_timer_.is_pending()) {
    return;
  }
  const size_t step_count = std::min(waiters_.size(), kMinWaitersPerStep + waiters_.size() / 32);
  if (step_count < waiters_.size() && waiters_[step_count].position <= durable_position_) {
    notification_timer_.start(0ns, device_.bind_callback([this] { notify_waiters(); }));
  }
  // A callback may destroy the store, after which the bound function does nothing.
  bool has_progress = true;
  auto notify_first = device_.bind_callback([this, &has_progress] {
    if (waiters_.front().position <= durable_position_) {
      has_progress = true;
      Callback<> on_durable = std::move(waiters_.front().on_durable);
      waiters_.pop_front();
      on_durable();
    }
  });
  for (size_t count = step_count; count > 0 && std::exchange(has_progress, false); --count) {
    notify_first();
  }
}

}  // namespace steadydisk
