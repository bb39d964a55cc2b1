#include "store/metadata_scrubber.h"

#include <spdlog/spdlog.h>

#include "base/rare_path.h"

namespace steadydisk {
namespace {

constexpr Duration kOverflowCheckInterval = 1s;

}  // namespace

MetadataScrubber::MetadataScrubber(EventLoop& loop, StoreDevice& device,
                                   BackgroundScheduler& scheduler, Journal& journal,
                                   Checkpointer& checkpointer)
    : device_(device),
      scheduler_(scheduler),
      journal_(journal),
      checkpointer_(checkpointer),
      geometry_(checkpointer.get_superblock().block_count),
      overflow_timer_(loop) {
  const auto handle_overflow = [this] {
    if (!overflow_timer_.is_pending()) {
      count_rare_path<"store.checkpoint_log_overflowed">();
      spdlog::warn(
          "the checkpoint log has overflowed into the data area: delete snapshots or volumes "
          "(store_id={})",
          checkpointer_.get_superblock().store_id);
      check_overflow();
    }
  };
  checkpointer.set_overflow_handler(handle_overflow);
  if (checkpointer.get_space().get_overflow_end() != 0) {
    handle_overflow();
  }
}

void MetadataScrubber::start_scrub() {
  if (area_ == Area::kNone) {
    start_area(Area::kSuperblocks, 0);
    schedule_scrub_step();
    // The index of the overflow pages is replaced instead of verified.
    if (overflow_timer_.is_pending()) {
      min_journal_start_ = journal_.get_end_position() + 1;
      start_repair();
    }
  }
}

void MetadataScrubber::start_area(Area area, uint64_t position) {
  area_ = area;
  position_ = position;
  page_chain_ = {};
}

void MetadataScrubber::schedule_scrub_step() {
  if (area_ == Area::kNone) {
    return;
  }
  scheduler_.submit_step(
      WorkClass::kScrub, scheduler_.get_step_bytes() + BackgroundScheduler::kOperationCostBytes,
      device_.bind_callback([this](std::unique_ptr<BackgroundScheduler::Permit> permit) {
        permit_ = std::move(permit);
        if (area_ == Area::kSuperblocks) {
          verify_superblock();
        } else if (area_ == Area::kLogParity) {
          verify_log_parity();
        } else if (area_ == Area::kJournal) {
          verify_journal_blocks();
        } else {
          verify_log_pages();
        }
      }));
}

void MetadataScrubber::read_blocks(uint64_t first_block, uint64_t count, ReadHandler on_done) {
  const Buffer blocks =
      Buffer::allocate(std::min<size_t>(count * kBlockSize, scheduler_.get_step_bytes()));
  permit_->set_cost(blocks.size() + BackgroundScheduler::kOperationCostBytes);
  device_.read_blocks(first_block, blocks, IoClass::kBackground,
                      [this, blocks, on_done = std::move(on_done)](const Result<>& result) mutable {
                        permit_.reset();
                        if (!result) {
                          std::ranges::fill(blocks.get_bytes(), std::byte{0});
                        }
                        on_done(blocks.get_bytes());
                        schedule_scrub_step();
                      });
}

void MetadataScrubber::verify_superblock() {
  read_blocks(position_ * kBlocksPerSuperblockCopy, 1,
              [this, expected = checkpointer_.get_superblock()](std::span<const std::byte> block) {
                const Result<Superblock> copy = decode_superblock(block);
                if (!copy || copy->store_id != expected.store_id ||
                    copy->write_count < expected.write_count) {
                  report_damage("superblock", position_);
                }
                if (++position_ == kSuperblockCopyCount) {
                  start_area(checkpointer_.get_superblock().log_parity.block == kNoSlot
                                 ? Area::kJournal
                                 : Area::kLogParity,
                             0);
                }
              });
}

void MetadataScrubber::verify_log_parity() {
  const BlockReference parity = checkpointer_.get_superblock().log_parity;
  read_blocks(parity.block, LogParity::kBlockCount,
              [this, parity](std::span<const std::byte> blocks) {
                // The blocks of a replaced parity may have been overwritten during the read.
                if (parity == checkpointer_.get_superblock().log_parity &&
                    compute_hash(blocks) != parity.hash) {
                  report_damage("checkpoint log's parity", 0);
                }
                start_area(Area::kJournal, 0);
              });
}

void MetadataScrubber::verify_journal_blocks() {
  const BlockRing& ring = geometry_.journal;
  read_blocks(ring.get_block(position_), ring.count_blocks_before_wrap(position_),
              [this, &ring,
               durable_end = journal_.get_durable_position()](std::span<const std::byte> blocks) {
                const Superblock& superblock = checkpointer_.get_superblock();
                const uint64_t start = superblock.journal_start;
                for (; !blocks.empty(); blocks = blocks.subspan(kBlockSize), ++position_) {
                  const uint64_t position =
                      start + (position_ + ring.count_blocks_before_wrap(start)) % ring.block_count;
                  const bool is_live = position < durable_end;
                  const bool was_written_during_read =
                      (!is_live && position < journal_.get_end_position()) ||
                      position >= durable_end + ring.block_count;
                  if (!was_written_during_read &&
                      !is_journal_block_intact(blocks.first(kBlockSize),
                                               {superblock.store_id, superblock.generation},
                                               ring.block_count, position, is_live)) {
                    min_journal_end_ =
                        std::max(min_journal_end_, position + 1 + (is_live ? ring.block_count : 0));
                    report_damage("journal", position);
                  }
                }
                if (position_ == ring.block_count) {
                  log_superblock_ = superblock;
                  start_area(Area::kCheckpointLog, superblock.log_start);
                }
              });
}

void MetadataScrubber::verify_log_pages() {
  const PageRun run =
      checkpointer_.get_space().locate_pages(position_, log_superblock_.log_end - position_);
  read_blocks(run.first_block, run.block_count, [this](std::span<const std::byte> pages) {
    // Released pages may have been overwritten during the read.
    const uint64_t start = std::max(checkpointer_.get_superblock().log_start, min_log_start_);
    if (position_ < start) {
      start_area(Area::kCheckpointLog, start);
      pages = {};
    }
    for (; !pages.empty(); pages = pages.subspan(kBlockSize)) {
      const bool is_last = ++position_ == log_superblock_.log_end;
      const CheckpointPage page(pages.first(kBlockSize));
      if (!page.is_intact() || !page_chain_.append_page(page) ||
          (is_last && !page_chain_.ends_with(log_superblock_.last_page_hash))) {
        min_log_start_ = position_;
        report_damage("checkpoint log", position_ - 1);
        page_chain_ = {};
      }
    }
    if (position_ >= log_superblock_.log_end) {
      area_ = Area::kNone;
    }
  });
}

void MetadataScrubber::report_damage(std::string_view area_name, uint64_t position) {
  count_rare_path<"store.damaged_metadata">();
  ++damaged_block_count_;
  min_journal_start_ = journal_.get_end_position() + 1;
  if (!is_repairing_) {
    spdlog::warn("the {} is damaged at position={}, and is being rewritten (store_id={})",
                 area_name, position, checkpointer_.get_superblock().store_id);
  }
  start_repair();
}

void MetadataScrubber::check_overflow() {
  const uint64_t overflow_end = checkpointer_.get_space().get_overflow_end();
  if (overflow_end == 0) {
    spdlog::info("the checkpoint log fits its ring again (store_id={})",
                 checkpointer_.get_superblock().store_id);
    return;
  }
  if (!checkpointer_.is_state_above_capacity()) {
    min_log_start_ = std::max(min_log_start_, overflow_end);
    start_repair();
  }
  overflow_timer_.start(kOverflowCheckInterval,
                        device_.bind_callback([this] { check_overflow(); }));
}

void MetadataScrubber::start_repair() {
  if (!std::exchange(is_repairing_, true)) {
    schedule_repair_step();
  }
}

void MetadataScrubber::schedule_repair_step() {
  scheduler_.submit_step(
      WorkClass::kMaintenance, kBlockSize + BackgroundScheduler::kOperationCostBytes,
      device_.bind_callback([this](std::unique_ptr<BackgroundScheduler::Permit> permit) {
        const Superblock& superblock = checkpointer_.get_superblock();
        if (superblock.log_start < min_log_start_) {
          checkpointer_.request_images();
          checkpointer_.request_checkpoint();
        } else if (superblock.journal_start < min_journal_start_) {
          checkpointer_.request_checkpoint();
        } else if (journal_.get_durable_position() >= min_journal_end_) {
          is_repairing_ = false;
          spdlog::info("the metadata has been rewritten (store_id={})", superblock.store_id);
          return;
        }
        journal_.commit_change(change::Padding{}, Journal::Commit::kAtOnce);
        journal_.sync([this, permit = std::move(permit)]() mutable {
          permit.reset();
          schedule_repair_step();
        });
      }));
}

}  // namespace steadydisk
