#pragma once

#include <deque>
#include <optional>
#include <set>
#include <vector>

#include "store/persistence/data_area.h"
#include "store/persistence/log_ring.h"

namespace steadydisk {

// Consecutive pages of the checkpoint log, in adjacent device blocks.
struct PageRun {
  uint64_t position = 0;
  Slot first_block = 0;
  uint32_t block_count = 0;

  STEADYDISK_FIELDS(position, first_block, block_count)
  uint64_t get_end_position() const { return position + block_count; }
};

// Zeros pad it to a block.
struct OverflowIndexBlock {
  BlockReference previous;  // It lists earlier positions.
  std::vector<PageRun> runs;

  STEADYDISK_FIELDS(previous, runs)
};

// Assigns device blocks to the pages of the checkpoint log. A page whose block of the ring is still
// in use overflows into a free slot or, if there is none, into a block beyond the formatted size.
// Admission normally prevents that. Each checkpoint with such pages writes a new index of them,
// and from kLogParityVersion a copy of that index if enough blocks are free.
class CheckpointSpace {
 public:
  CheckpointSpace(StoreDevice& device, DataArea& data_area, const Superblock& superblock)
      : device_(device),
        data_area_(data_area),
        geometry_(superblock.block_count),
        ring_(superblock) {}

  // Reads the index and its copy, and passes how many of the two are damaged. If neither is intact,
  // the error is reported to the device instead.
  void load_index(const Superblock& superblock, Callback<uint64_t> on_done);
  // The overflow pages and the index blocks.
  std::vector<Slot> list_blocks() const;
  // As SlotAllocator::claim_slots_concurrently(), for the blocks that load_index() has found. Call
  // it after the replicas' claims: if the record that released a slot is lost, a version still
  // names it. That version is corrupt and keeps the slot, which the log then only pins.
  std::optional<Slot> claim_blocks();
  bool is_pinned(Slot block) const { return pinned_slots_.contains(block); }

  const LogRing& get_ring() const { return ring_; }
  // The longest run of at most `max_count` pages from `position`.
  PageRun locate_pages(uint64_t position, uint64_t max_count) const;
  // The position after the last overflow page, or 0 if there is none.
  uint64_t get_overflow_end() const { return runs_.empty() ? 0 : runs_.back().get_end_position(); }

  // The steps of a checkpoint, in order. The first two fail if too few blocks are free.
  // Assigns blocks to the `count` pages that follow the log of the durable `superblock`.
  [[nodiscard]] bool allocate_pages(const Superblock& superblock, uint64_t count);
  // Sets the index references of `next`, and returns the writes that must be durable before `next`
  // is.
  std::optional<std::vector<BlockWrite>> prepare_index(Superblock& next);
  // Frees what the durable `superblock` no longer needs.
  void release_blocks(const Superblock& superblock);

 private:
  struct Index {
    std::deque<PageRun> runs;
    std::vector<Slot> blocks;
  };

  // Prepends the blocks from `reference` backwards to `index`.
  void read_index(BlockReference reference, Index index, Callback<Result<Index>> on_done);
  // Allocates and encodes an index of the runs from `log_start`. Null if too few blocks are free.
  std::optional<BlockReference> append_index_writes(uint64_t log_start,
                                                    std::vector<BlockWrite>& writes);
  // The first run that ends after `position`.
  std::deque<PageRun>::const_iterator find_run(uint64_t position) const;
  bool is_ring_block_free(uint64_t position, uint64_t log_start) const;
  std::optional<SlotList> allocate_blocks(uint64_t count);
  SlotAllocator& get_extension();

  StoreDevice& device_;
  DataArea& data_area_;
  const Geometry geometry_;
  LogRing ring_;                            // Of the durable superblock.
  std::optional<SlotAllocator> extension_;  // Of the blocks beyond the formatted size.
  std::deque<PageRun> runs_;                // The overflow pages, ascending by position.
  std::set<Slot> pinned_slots_;
  std::vector<Slot> index_blocks_;
  std::vector<Slot> next_index_blocks_;  // Of the checkpoint in progress.
};

}  // namespace steadydisk
