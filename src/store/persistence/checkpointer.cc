#include "store/persistence/checkpointer.h"

#include <algorithm>
#include <cstring>

#include "base/rare_path.h"
#include "store/persistence/checkpoint_format.h"

namespace steadydisk {
namespace {

// A higher ratio shortens the log and the restart, and costs device writes.
constexpr int64_t kImageBytesPerChangeByte = 6;
// A checkpoint pads its last page. That uses the log as changes do.
constexpr int64_t kPaddingDebtBytes = kImageBytesPerChangeByte * kBlockSize;
constexpr size_t kMaxCheckpointBytes = size_t{4} << 20;
// Thresholds of the queued frames, in multiples of the largest checkpoint.
constexpr size_t kOverdueQueueCheckpoints = 4;
constexpr size_t kUnpacedQueueCheckpoints = 10;
constexpr size_t kFullQueueCheckpoints = 16;
constexpr size_t kUnpacedStepBytes = size_t{128} << 10;

size_t get_max_checkpoint_bytes(const Geometry& geometry) {
  return std::min(geometry.checkpoint_log.block_count * kBlockSize / 32, kMaxCheckpointBytes);
}

}  // namespace

Checkpointer::Checkpointer(StoreDevice& device, BackgroundScheduler& scheduler,
                           CheckpointSpace& space, const StoreState& state,
                           const Superblock& superblock, ReplayStarts replay_starts)
    : device_(device),
      scheduler_(scheduler),
      space_(space),
      state_(state),
      superblock_(superblock),
      geometry_(superblock.block_count),
      max_checkpoint_bytes_(get_max_checkpoint_bytes(geometry_)),
      replay_starts_(std::move(replay_starts)),
      pass_cursor_(superblock.pass_cursor),
      image_debt_bytes_(kPaddingDebtBytes),
      durable_position_(superblock.journal_start) {}

uint64_t Checkpointer::get_max_queue_bytes(const Geometry& geometry) {
  return kFullQueueCheckpoints * get_max_checkpoint_bytes(geometry);
}

void Checkpointer::add_payload(std::span<const std::byte> payload, uint64_t journal_end) {
  Frame& frame = frames_.emplace_back();
  frame.journal_end = journal_end;
  frame.generation = superblock_.generation;
  frame.bytes.resize(sizeof(FrameSize) + payload.size());
  std::ranges::copy(payload, frame.bytes.begin() + sizeof(FrameSize));

  image_debt_bytes_ += kImageBytesPerChangeByte * std::ssize(frame.bytes);
  Encoder encoder(frame.bytes);
  while (image_debt_bytes_ > 0) {
    image_debt_bytes_ += std::ssize(frame.bytes);
    state_.encode_next_image(pass_cursor_, encoder);
    image_debt_bytes_ -= std::ssize(frame.bytes);
    if (!pass_cursor_.is_active) {
      // The pause keeps a small state from being rewritten with every record.
      image_debt_bytes_ = -kImageBytesPerChangeByte * static_cast<int64_t>(max_checkpoint_bytes_);
    }
  }
  frame.pass_cursor = pass_cursor_;
  const FrameSize size = frame.bytes.size() - sizeof(FrameSize);
  std::memcpy(frame.bytes.data(), &size, sizeof(size));
  queued_bytes_ += frame.bytes.size();
}

void Checkpointer::replace_generation(uint64_t generation, Callback<> on_done) {
  superblock_.generation = generation;
  ++superblock_.write_count;
  write_superblocks(device_, superblock_, std::move(on_done));
}

void Checkpointer::set_journal_progress(uint64_t durable_position, bool is_blocking) {
  durable_position_ = durable_position;
  is_blocking_ = is_blocking;
  schedule_step();
}

uint64_t Checkpointer::get_journal_limit() const {
  // A journal of full records would otherwise queue several times its size in memory.
  const bool is_queue_full = queued_bytes_ >= kFullQueueCheckpoints * max_checkpoint_bytes_ &&
                             durable_position_ > superblock_.journal_start;
  const uint64_t limit =
      superblock_.journal_start + (is_queue_full ? 0 : geometry_.journal.block_count);
  return superblock_.format_version < version_rise_.version
             ? std::min(limit, version_rise_.journal_position)
             : limit;
}

void Checkpointer::request_images() {
  if (queued_bytes_ < max_checkpoint_bytes_) {
    const size_t size = std::min(scheduler_.get_step_bytes(), max_checkpoint_bytes_ / 2);
    image_debt_bytes_ = std::max(image_debt_bytes_, static_cast<int64_t>(size));
  }
}

Checkpointer::Urgency Checkpointer::get_urgency() const {
  if (!checkpoint_ && (frames_.empty() || frames_.front().journal_end > durable_position_)) {
    return Urgency::kNone;
  }
  // Pacing ends well before the journal is too full for inline records.
  const uint64_t used_eighths =
      8 * (durable_position_ - superblock_.journal_start) / geometry_.journal.block_count;
  if (is_blocking_ || used_eighths >= 4 ||
      queued_bytes_ >= kUnpacedQueueCheckpoints * max_checkpoint_bytes_) {
    return Urgency::kBlocking;
  }
  if (used_eighths == 3 || queued_bytes_ >= kOverdueQueueCheckpoints * max_checkpoint_bytes_) {
    return Urgency::kOverdue;
  }
  return checkpoint_ || is_checkpoint_requested_ || used_eighths == 2 ||
                 queued_bytes_ >= max_checkpoint_bytes_
             ? Urgency::kDue
             : Urgency::kNone;
}

void Checkpointer::schedule_step() {
  const Urgency urgency = is_writing_ ? Urgency::kNone : get_urgency();
  if (urgency == Urgency::kNone) {
    return;
  }
  if (urgency == Urgency::kBlocking) {
    run_step(nullptr);
    return;
  }
  const bool is_overdue = urgency == Urgency::kOverdue;
  bool& is_queued = is_overdue ? is_overdue_step_queued_ : is_due_step_queued_;
  if (std::exchange(is_queued, true)) {
    return;
  }
  scheduler_.submit_step(
      is_overdue ? WorkClass::kCriticalRebuild : WorkClass::kMaintenance,
      scheduler_.get_step_bytes() + BackgroundScheduler::kOperationCostBytes,
      device_.bind_callback(
          [this, &is_queued](std::unique_ptr<BackgroundScheduler::Permit> permit) {
            is_queued = false;
            permit->set_cost(0);
            if (!is_writing_ && get_urgency() != Urgency::kNone) {
              run_step(std::move(permit));
            }
          }));
}

void Checkpointer::run_step(std::unique_ptr<BackgroundScheduler::Permit> permit) {
  if (!checkpoint_ && !start_checkpoint()) {
    return;
  }
  is_writing_ = true;
  Superblock& next = checkpoint_->superblock;
  std::vector<std::byte>& bytes = checkpoint_->unwritten_bytes;
  const PageRun run = space_.locate_pages(
      next.log_end, (permit ? scheduler_.get_step_bytes() : kUnpacedStepBytes) / kBlockSize);
  const size_t max_size = kPagePayloadSize * run.block_count;
  while (bytes.size() < max_size && checkpoint_->remaining_frame_count > 0) {
    take_frame();
  }
  const size_t size = std::min(bytes.size(), max_size);
  std::optional<PassMark> start_mark;
  if (next.log_end == superblock_.log_end) {
    start_mark = PassMark::make_from_cursor(superblock_.pass_cursor);
    replay_starts_.add_checkpoint(next.log_end, *start_mark);
  }
  next.log_start = replay_starts_.advance_start(next.pass_cursor).value_or(next.log_start);
  const Buffer pages = encode_pages(std::span(bytes).first(size), start_mark, next.last_page_hash);
  bytes.erase(bytes.begin(), bytes.begin() + static_cast<ptrdiff_t>(size));
  replay_starts_.add_pages(next.log_end, pages.get_bytes());
  next.log_end += pages.size() / kBlockSize;

  const bool is_last = bytes.empty() && checkpoint_->remaining_frame_count == 0;
  std::vector<BlockWrite> writes{{run.first_block, pages.size() / kBlockSize, {pages}}};
  if (is_last && next.format_version >= kLogParityVersion) {
    const Buffer parity = Buffer::copy_from(replay_starts_.get_parity().get_bytes());
    next.log_parity = {LogParity::get_next_first_block(superblock_),
                       compute_hash(parity.get_bytes())};
    writes.push_back({next.log_parity.block, LogParity::kBlockCount, {parity}});
  }
  if (permit) {
    constexpr size_t kOperationCost = BackgroundScheduler::kOperationCostBytes;
    size_t cost = is_last ? kSuperblockCopyCount * (kBlockSize + kOperationCost) : 0;
    for (const BlockWrite& write : writes) {
      cost += write.block_count * kBlockSize + kOperationCost;
    }
    permit->set_cost(cost);
  }
  device_.write_scattered_blocks(std::move(writes), IoClass::kBackground,
                                 [this, is_last, permit = std::move(permit)]() mutable {
                                   if (is_last) {
                                     commit_checkpoint(std::move(permit));
                                     return;
                                   }
                                   permit.reset();
                                   is_writing_ = false;
                                   schedule_step();
                                 });
}

bool Checkpointer::start_checkpoint() {
  const uint64_t used_pages = superblock_.log_end - superblock_.log_start;
  const auto fits_ring = [&](size_t size_bytes) {
    return used_pages + count_pages(size_bytes) <= space_.get_ring().get_block_count();
  };
  // A shorter checkpoint may release enough of the ring for the other frames.
  const bool must_fit_ring = fits_ring(frames_.front().bytes.size());
  size_t frame_count = 0;
  size_t size = 0;
  for (const Frame& frame : frames_) {
    if (frame.journal_end > durable_position_ || size >= max_checkpoint_bytes_ ||
        (must_fit_ring && !fits_ring(size + frame.bytes.size()))) {
      break;
    }
    size += frame.bytes.size();
    ++frame_count;
  }
  if (frames_[frame_count - 1].journal_end >= version_rise_.journal_position) {
    format_version_ = std::max(format_version_, version_rise_.version);
  }
  if (!space_.allocate_pages(superblock_, count_pages(size))) {
    report_exhaustion();
    return false;
  }
  checkpoint_ = {superblock_, frame_count};
  is_checkpoint_requested_ = format_version_ < version_rise_.version;
  checkpoint_->superblock.write_count += 1;
  checkpoint_->superblock.format_version = format_version_;
  image_debt_bytes_ += kPaddingDebtBytes;
  return true;
}

void Checkpointer::take_frame() {
  const Frame& frame = frames_.front();
  Superblock& next = checkpoint_->superblock;
  next.pass_cursor = frame.pass_cursor;
  next.journal_start = frame.journal_end;
  next.generation = frame.generation;
  std::vector<std::byte>& bytes = checkpoint_->unwritten_bytes;
  bytes.insert(bytes.end(), frame.bytes.begin(), frame.bytes.end());
  queued_bytes_ -= frame.bytes.size();
  --checkpoint_->remaining_frame_count;
  frames_.pop_front();
}

void Checkpointer::commit_checkpoint(std::unique_ptr<BackgroundScheduler::Permit> permit) {
  if (Superblock& next = checkpoint_->superblock; can_split_log(next)) {
    next.log_split_position = next.log_start;
  }
  std::optional<std::vector<BlockWrite>> index_writes =
      space_.prepare_index(checkpoint_->superblock);
  if (!index_writes) {
    report_exhaustion();
    return;
  }
  auto write_copies = [this, permit = std::move(permit)]() mutable {
    write_superblocks(device_, checkpoint_->superblock,
                      [this, permit = std::move(permit)]() mutable {
                        permit.reset();
                        finish_checkpoint();
                      });
  };
  if (!index_writes->empty()) {
    device_.write_volatile_blocks(std::move(*index_writes),
                                  [this, write_copies = std::move(write_copies)]() mutable {
                                    device_.flush_writes(std::move(write_copies));
                                  });
  } else if (superblock_.journal_start < flush_position_) {
    // The superblock releases the records, which hold the only durable copy of their inline data.
    device_.flush_writes(std::move(write_copies));
  } else {
    write_copies();
  }
}

bool Checkpointer::can_split_log(const Superblock& next) const {
  return is_split_requested_ && !next.log_split_position &&
         next.format_version >= kPagedMapVersion && space_.get_overflow_end() == 0 &&
         !is_state_above_capacity() &&
         next.log_end - next.log_start <= LogRing::count_split_blocks(geometry_.checkpoint_log);
}

void Checkpointer::finish_checkpoint() {
  if (checkpoint_->superblock.log_end / geometry_.checkpoint_log.block_count !=
      superblock_.log_end / geometry_.checkpoint_log.block_count) {
    count_rare_path<"store.checkpoint_log_wrapped">();
  }
  superblock_ = checkpoint_->superblock;
  checkpoint_.reset();
  is_writing_ = false;
  ++checkpoint_count_;
  space_.release_blocks(superblock_);
  if (space_.get_overflow_end() != 0) {
    on_overflow_();
  }
  on_finished_();
  on_checkpoint_();
}

void Checkpointer::report_exhaustion() {
  device_.report_failure(
      make_error(ErrorCode::kNoSpace,
                 "the checkpoint log and the data area are exhausted: enlarge the device, and "
                 "restart the node (metadata_bytes={} max_metadata_bytes={})",
                 state_.get_image_bytes(), geometry_.get_max_image_bytes())
          .value());
}

}  // namespace steadydisk
