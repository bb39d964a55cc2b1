#pragma once

#include <optional>

#include "store/persistence/store_device.h"
#include "store/persistence/superblock.h"
#include "store/versions/page_directory.h"
#include "store/versions/slot_allocator.h"

namespace steadydisk {

// The half of the checkpoint log's area that a split has given to map pages. See LogRing. Its free
// blocks are not stored: they are those that no descriptor names.
class PageArea {
 public:
  // `superblock` has a split. All blocks start free.
  PageArea(StoreDevice& device, const Superblock& superblock);

  // As SlotAllocator::claim_slots_concurrently(), for the pages of `map`. False at a conflict.
  [[nodiscard]] bool claim_blocks_concurrently(const PagedMap& map);
  void finish_concurrent_claims() { allocator_.finish_concurrent_claims(); }

  uint64_t get_block_count() const { return allocator_.get_slot_count(); }
  uint64_t get_free_block_count() const { return allocator_.get_free_count(); }
  // The device block of the area's block `number`.
  uint64_t get_device_block(uint32_t number) const { return area_.get_block(start_ + number); }

  // Writes `extent` to free blocks, and passes its descriptor once it is durable. False, and
  // `on_done` is dropped, unless `reserved_block_count` blocks stay free.
  [[nodiscard]] bool write_page(const ExtentVersions& extent, uint64_t reserved_block_count,
                                Callback<PageDescriptor> on_done);
  // Fails with kCorruption if the blocks hold anything else, such as an older page.
  void read_page(const PageDescriptor& descriptor, IoClass io_class,
                 Callback<Result<ExtentVersions>> on_done);
  void free_blocks(const PageBlocks& blocks);

 private:
  // Calls `function` with each device block and the part of `bytes` that is adjacent from there.
  void visit_device_runs(const PageBlocks& blocks, const Buffer& bytes,
                         absl::FunctionRef<void(uint64_t, Buffer)> function) const;

  StoreDevice& device_;
  const BlockRing area_;
  const uint64_t start_;  // The position in `area_` before that of block 1.
  SlotAllocator allocator_;
};

// Without blocks. `bytes` are the result of encode_extent().
PageDescriptor describe_page(const ExtentVersions& extent, std::span<const std::byte> bytes);

inline uint64_t count_page_blocks(uint64_t size_bytes) {
  return (size_bytes + kBlockSize - 1) / kBlockSize;
}

}  // namespace steadydisk
