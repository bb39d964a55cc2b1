#include "store/persistence/page_rebuilder.h"

#include <algorithm>
#include <ranges>

namespace steadydisk {
namespace {

constexpr uint64_t kWindowPages = 256;

}  // namespace

PageRebuilder::PageRebuilder(StoreDevice& device, const CheckpointSpace& space,
                             const Superblock& superblock, Callback<Result<RebuiltPages>> on_done)
    : device_(device),
      space_(space),
      superblock_(superblock),
      on_done_(std::move(on_done)),
      window_start_(superblock.log_end),
      expected_hash_(superblock.last_page_hash) {
  const Buffer blocks = Buffer::allocate(LogParity::kBlockCount * kBlockSize);
  device_.read_blocks(
      superblock.log_parity.block, blocks, IoClass::kBackground,
      lifetime_.bind([this, blocks](const Result<>& result) {
        if (!result || compute_hash(blocks.get_bytes()) != superblock_.log_parity.hash) {
          finish_rebuild(make_error(ErrorCode::kCorruption, "its parity at block={} is {} too",
                                    superblock_.log_parity.block,
                                    result ? "damaged" : "unreadable"));
          return;
        }
        parity_.xor_pages(0, blocks.get_bytes());
        start_window();
      }));
}

void PageRebuilder::start_window() {
  if (window_start_ == superblock_.log_start) {
    finish_rebuild(rebuild_gap());
    return;
  }
  const uint64_t page_count = std::min(kWindowPages, window_start_ - superblock_.log_start);
  window_ = Buffer::allocate(page_count * kBlockSize);
  window_start_ -= page_count;
  read_position_ = failed_read_end_ = window_start_;
  read_next_pages();
}

void PageRebuilder::read_next_pages() {
  const uint64_t offset = (read_position_ - window_start_) * kBlockSize;
  if (offset == window_.size()) {
    scan_window();
    return;
  }
  const PageRun run = space_.locate_pages(
      read_position_,
      read_position_ < failed_read_end_ ? 1 : (window_.size() - offset) / kBlockSize);
  const Buffer pages = window_.get_slice(offset, size_t{run.block_count} * kBlockSize);
  device_.read_blocks(
      run.first_block, pages, IoClass::kBackground,
      lifetime_.bind([this, run, pages](const Result<>& result) {
        if (result) {
          read_position_ += run.block_count;
        } else if (run.block_count > 1) {
          failed_read_end_ = run.get_end_position();
        } else if (++unreadable_page_count_ <= LogParity::kBlockCount) {
          std::ranges::fill(pages.get_bytes(), std::byte{0});
          ++read_position_;
        } else {
          finish_rebuild(make_error(ErrorCode::kIoError, "more than {} of its pages are unreadable",
                                    LogParity::kBlockCount));
          return;
        }
        read_next_pages();
      }));
}

void PageRebuilder::scan_window() {
  for (uint64_t index = window_.size() / kBlockSize; index-- > 0;) {
    const uint64_t position = window_start_ + index;
    const auto bytes = window_.get_bytes().subspan(index * kBlockSize, kBlockSize);
    const CheckpointPage page(bytes);
    if (gap_pages_.empty() && page.is_intact() && page.get_hash() == expected_hash_) {
      expected_hash_ = page.get_previous_hash();
      parity_.xor_pages(position, bytes);
    } else if (gap_pages_.size() < LogParity::kBlockCount) {
      gap_pages_.emplace(position, Buffer::copy_from(bytes));
    } else {
      parity_.xor_pages(position, bytes);
    }
  }
  start_window();
}

Result<RebuiltPages> PageRebuilder::rebuild_gap() const {
  RebuiltPages pages;
  uint64_t expected_hash = expected_hash_;
  for (const auto& [position, stored_page] : gap_pages_ | std::views::reverse) {
    const std::span<const std::byte> bytes = parity_.get_block(position);
    const CheckpointPage page(bytes);
    if (!page.is_intact() || page.get_hash() != expected_hash) {
      return make_error(ErrorCode::kCorruption,
                        "its damage ends at position={}, and spans more than the {} pages that its "
                        "parity can rebuild",
                        gap_pages_.rbegin()->first, LogParity::kBlockCount);
    }
    expected_hash = page.get_previous_hash();
    if (!std::ranges::equal(bytes, stored_page.get_bytes())) {
      pages.emplace(position, Buffer::copy_from(bytes));
    }
  }
  return pages;  // Empty if the first read's error was transient.
}

void PageRebuilder::finish_rebuild(Result<RebuiltPages> result) {
  std::exchange(on_done_, nullptr)(std::move(result));
}

}  // namespace steadydisk
