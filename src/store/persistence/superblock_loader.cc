#include "store/persistence/superblock_loader.h"

#include <algorithm>
#include <array>

#include "store/persistence/journal_reset.h"

namespace steadydisk {
namespace {

// The callbacks of its device operations own it.
class SuperblockLoader : public std::enable_shared_from_this<SuperblockLoader> {
 public:
  SuperblockLoader(StoreDevice& device, Random& random, bool format_if_blank,
                   Callback<Result<LoadedSuperblock>> on_done)
      : device_(device),
        random_(random),
        format_if_blank_(format_if_blank),
        on_done_(std::move(on_done)) {}

  // Only the test for a blank device needs more than the first block of a copy's area.
  void read_copy(uint64_t copy, uint64_t block_count = kBlocksPerSuperblockCopy) {
    if (copy == kSuperblockCopyCount) {
      is_blank_ ? format_device() : choose_copy();
      return;
    }
    const Buffer area = Buffer::allocate(block_count * kBlockSize);
    device_.read_blocks(
        copy * kBlocksPerSuperblockCopy, area, IoClass::kBackground,
        [this, self = shared_from_this(), copy, area](const Result<>& result) {
          is_blank_ = is_blank_ && result && area.data()[0] == std::byte{0} &&
                      std::memcmp(area.data(), area.data() + 1, area.size() - 1) == 0;
          if (!result && area.size() > kBlockSize) {
            read_copy(copy, 1);
            return;
          }
          copies_[copy] = result.and_then([&] { return decode_superblock(area.get_bytes()); });
          read_copy(copy + 1);
        });
  }

 private:
  void choose_copy() {
    const auto& [first, second] = copies_;
    for (const Result<Superblock>& copy : copies_) {
      if (!copy && copy.error().code == ErrorCode::kUnsupportedVersion) {
        on_done_(tl::unexpected(copy.error()));
        return;
      }
    }
    if (!first && !second) {
      on_done_(tl::unexpected(
          (first.error().code == ErrorCode::kInvalidArgument ? second : first).error()));
      return;
    }
    const bool is_first_newer = !second || (first && first->write_count > second->write_count);
    superblock_ = is_first_newer ? *first : *second;
    if (superblock_.block_count > device_.get_size() / kBlockSize) {
      on_done_(make_error(ErrorCode::kCorruption,
                          "the device has size_bytes={}, but was formatted with size_bytes={}",
                          device_.get_size(), superblock_.block_count * kBlockSize));
    } else if (first && second && first->store_id != second->store_id) {
      on_done_(make_error(ErrorCode::kCorruption,
                          "the superblocks have store_id={} and store_id={}", first->store_id,
                          second->store_id));
    } else {
      on_done_(
          LoadedSuperblock{superblock_, first && second && first->write_count == second->write_count
                                            ? std::nullopt
                                            : std::optional<uint64_t>(is_first_newer ? 1 : 0)});
    }
  }

  void format_device() {
    if (!format_if_blank_) {
      on_done_(make_error(
          ErrorCode::kNotFound,
          "the device holds no store: check its path, or run `steadydisk format` on it"));
      return;
    }
    superblock_ = make_empty_superblock(random_, device_.get_size());
    format_store(device_, 0, superblock_, [self = shared_from_this()] {
      self->on_done_(LoadedSuperblock{self->superblock_});
    });
  }

  StoreDevice& device_;
  Random& random_;
  const bool format_if_blank_;
  Callback<Result<LoadedSuperblock>> on_done_;
  std::array<Result<Superblock>, kSuperblockCopyCount> copies_;
  bool is_blank_ = true;
  Superblock superblock_;
};

}  // namespace

Superblock make_empty_superblock(Random& random, uint64_t size_bytes) {
  const uint64_t store_id = std::max<uint64_t>(random.draw_bits(), 1);
  return {.store_id = store_id,
          .block_count = std::min(size_bytes / kBlockSize, Geometry::kMaxBlockCount),
          .last_page_hash = store_id};
}

void format_store(StoreDevice& device, uint64_t first_block, const Superblock& superblock,
                  Callback<> on_done) {
  BlockRing journal = Geometry(superblock.block_count).journal;
  journal.first_block += first_block;
  reset_journal(device, journal, {superblock.store_id, superblock.generation},
                [&device, first_block, block = encode_superblock(superblock),
                 on_done = std::move(on_done)]() mutable {
                  write_block_copies(device, first_block, block, std::move(on_done));
                });
}

void load_or_format_superblock(StoreDevice& device, Random& random, bool format_if_blank,
                               Callback<Result<LoadedSuperblock>> on_done) {
  if (device.get_size() < Geometry::kMinBlockCount * kBlockSize) {
    on_done(make_error(ErrorCode::kInvalidArgument,
                       "the device has size_bytes={}, below min_size_bytes={}", device.get_size(),
                       Geometry::kMinBlockCount * kBlockSize));
    return;
  }
  std::make_shared<SuperblockLoader>(device, random, format_if_blank, std::move(on_done))
      ->read_copy(0);
}

}  // namespace steadydisk
