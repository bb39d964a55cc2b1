#include "store/persistence/journal_loader.h"

#include <spdlog/spdlog.h>

namespace steadydisk {
namespace {

constexpr uint64_t kBlocksPerRead = 256;
// Above it the device has failed, not some of its sectors. The total has no limit, since a power
// loss can leave an unreadable block in each of any number of unfinished records.
constexpr size_t kMaxConsecutiveUnreadableCount = 32;

}  // namespace

JournalLoader::JournalLoader(StoreDevice& device, const BlockRing& ring, Callback<Buffer> on_done)
    : device_(device),
      ring_(ring),
      on_done_(std::move(on_done)),
      journal_(Buffer::allocate(ring.block_count * kBlockSize)) {
  read_next_blocks();
}

Result<> JournalLoader::check_damaged_end() const {
  return unreadable_block_count_ > 1 ? tl::unexpected(last_error_) : Result<>();
}

void JournalLoader::read_next_blocks() {
  if (position_ == ring_.block_count) {
    on_done_(std::exchange(journal_, {}));
    return;
  }
  const uint64_t block_count =
      position_ < failed_read_end_ ? 1 : std::min(ring_.block_count - position_, kBlocksPerRead);
  device_.read_blocks(
      ring_.get_block(position_),
      journal_.get_slice(position_ * kBlockSize, block_count * kBlockSize), IoClass::kBackground,
      [this, block_count](const Result<>& result) { finish_read(block_count, result); });
}

void JournalLoader::finish_read(uint64_t block_count, const Result<>& result) {
  if (result) {
    position_ += block_count;
    consecutive_unreadable_count_ = 0;
  } else if (block_count > 1) {
    failed_read_end_ = position_ + block_count;
  } else {
    last_error_ = result.error();
    ++unreadable_block_count_;
    if (++consecutive_unreadable_count_ > kMaxConsecutiveUnreadableCount) {
      device_.report_failure(result.error());
      return;
    }
    spdlog::warn("the journal is unreadable at device block={}: {}", ring_.get_block(position_),
                 last_error_.message);
    std::ranges::fill(journal_.get_bytes().subspan(position_++ * kBlockSize, kBlockSize),
                      std::byte{0});
  }
  read_next_blocks();
}

}  // namespace steadydisk
