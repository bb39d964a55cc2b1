#include "store/persistence/checkpoint_space.h"

#include <algorithm>

#include "base/check.h"
#include "store/persistence/log_parity.h"

namespace steadydisk {
namespace {

constexpr size_t kRunsPerIndexBlock = 250;

void append_run_blocks(const PageRun& run, std::vector<Slot>& blocks) {
  for (uint32_t offset = 0; offset < run.block_count; ++offset) {
    blocks.push_back(run.first_block + offset);
  }
}

}  // namespace

void CheckpointSpace::load_index(const Superblock& superblock, Callback<uint64_t> on_done) {
  read_index(superblock.overflow_index, {},
             [this, copy_reference = superblock.overflow_index_copy,
              on_done = std::move(on_done)](Result<Index> index) mutable {
               read_index(copy_reference, {},
                          [this, index = std::move(index),
                           on_done = std::move(on_done)](Result<Index> copy) mutable {
                            if (!index && (!copy || copy->blocks.empty())) {
                              device_.report_failure(index.error());
                              return;
                            }
                            runs_ = (index ? index : copy)->runs;
                            // The blocks of a damaged chain become free. The next checkpoint
                            // replaces both chains.
                            index_blocks_ = index.value_or(Index{}).blocks;
                            std::ranges::copy(copy.value_or(Index{}).blocks,
                                              std::back_inserter(index_blocks_));
                            on_done(index && copy ? 0 : 1);
                          });
             });
}

void CheckpointSpace::read_index(BlockReference reference, Index index,
                                 Callback<Result<Index>> on_done) {
  if (reference.block == kNoSlot) {
    on_done(std::move(index));
    return;
  }
  const Buffer bytes = Buffer::allocate(kBlockSize);
  device_.read_blocks(reference.block, bytes, IoClass::kBackground,
                      [this, reference, bytes, index = std::move(index),
                       on_done = std::move(on_done)](const Result<>& result) mutable {
                        OverflowIndexBlock block;
                        if (!result) {
                          on_done(tl::unexpected(result.error()));
                        } else if (compute_hash(bytes.get_bytes()) != reference.hash ||
                                   !Decoder(bytes.get_bytes()).decode(block)) {
                          on_done(make_error(ErrorCode::kCorruption,
                                             "the checkpoint log has a damaged index at block={}",
                                             reference.block));
                        } else {
                          index.blocks.push_back(reference.block);
                          index.runs.insert(index.runs.begin(), block.runs.begin(),
                                            block.runs.end());
                          read_index(block.previous, std::move(index), std::move(on_done));
                        }
                      });
}

std::vector<Slot> CheckpointSpace::list_blocks() const {
  std::vector<Slot> blocks = index_blocks_;
  blocks.insert(blocks.end(), next_index_blocks_.begin(), next_index_blocks_.end());
  for (const PageRun& run : runs_) {
    append_run_blocks(run, blocks);
  }
  return blocks;
}

std::optional<Slot> CheckpointSpace::claim_blocks() {
  for (const Slot block : list_blocks()) {
    SlotAllocator& allocator =
        block < geometry_.get_block_count() ? data_area_.get_allocator() : get_extension();
    if (!allocator.claim_slots_concurrently({&block, 1})) {
      continue;
    }
    if (block < geometry_.first_slot || block >= geometry_.get_block_count() ||
        !pinned_slots_.insert(block).second) {
      return block;
    }
    data_area_.pin_slot(block);
  }
  if (extension_) {
    extension_->finish_concurrent_claims();
  }
  return std::nullopt;
}

PageRun CheckpointSpace::locate_pages(uint64_t position, uint64_t max_count) const {
  if (const auto run = find_run(position); run != runs_.end()) {
    if (run->position <= position) {
      return {position, static_cast<Slot>(run->first_block + (position - run->position)),
              static_cast<uint32_t>(std::min(max_count, run->get_end_position() - position))};
    }
    max_count = std::min(max_count, run->position - position);
  }
  return {position, static_cast<Slot>(ring_.get_block(position)),
          static_cast<uint32_t>(std::min(max_count, ring_.count_adjacent_blocks(position)))};
}

bool CheckpointSpace::allocate_pages(const Superblock& superblock, uint64_t count) {
  std::vector<uint64_t> positions;
  for (uint64_t position = superblock.log_end; position < superblock.log_end + count; ++position) {
    if (!is_ring_block_free(position, superblock.log_start)) {
      positions.push_back(position);
    }
  }
  const std::optional<SlotList> blocks = allocate_blocks(positions.size());
  if (!blocks) {
    return false;
  }
  for (size_t index = 0; index < positions.size(); ++index) {
    // A run is released as a whole, so it does not extend that of an earlier checkpoint.
    if (index == 0 || runs_.back().get_end_position() != positions[index] ||
        runs_.back().first_block + runs_.back().block_count != (*blocks)[index]) {
      runs_.push_back({positions[index], (*blocks)[index]});
    }
    ++runs_.back().block_count;
  }
  return true;
}

std::optional<std::vector<BlockWrite>> CheckpointSpace::prepare_index(Superblock& next) {
  std::vector<BlockWrite> writes;
  const std::optional<BlockReference> index = append_index_writes(next.log_start, writes);
  if (!index) {
    return std::nullopt;
  }
  next.overflow_index = *index;
  if (next.format_version >= kLogParityVersion) {
    next.overflow_index_copy =
        append_index_writes(next.log_start, writes).value_or(BlockReference{});
  }
  return writes;
}

std::optional<BlockReference> CheckpointSpace::append_index_writes(
    uint64_t log_start, std::vector<BlockWrite>& writes) {
  auto run = find_run(log_start);
  const std::optional<SlotList> blocks =
      allocate_blocks((runs_.cend() - run + kRunsPerIndexBlock - 1) / kRunsPerIndexBlock);
  if (!blocks) {
    return std::nullopt;
  }
  next_index_blocks_.insert(next_index_blocks_.end(), blocks->begin(), blocks->end());
  BlockReference reference;
  for (const Slot block : *blocks) {
    OverflowIndexBlock index{.previous = reference};
    for (; run != runs_.end() && index.runs.size() < kRunsPerIndexBlock; ++run) {
      index.runs.push_back(*run);
    }
    std::vector<std::byte> bytes;
    Encoder(bytes).encode(index);
    STEADYDISK_CHECK(bytes.size() <= kBlockSize, "size_bytes={}", bytes.size());
    bytes.resize(kBlockSize);
    reference = {block, compute_hash(bytes)};
    append_slot_writes({&block, 1}, Buffer::copy_from(bytes), writes);
  }
  return reference;
}

void CheckpointSpace::release_blocks(const Superblock& superblock) {
  ring_ = LogRing(superblock);
  std::vector<Slot> blocks = std::exchange(index_blocks_, std::exchange(next_index_blocks_, {}));
  for (; !runs_.empty() && runs_.front().get_end_position() <= superblock.log_start;
       runs_.pop_front()) {
    append_run_blocks(runs_.front(), blocks);
  }
  std::vector<Slot> slots;
  for (const Slot block : blocks) {
    if (block >= geometry_.get_block_count()) {
      get_extension().free_slots({&block, 1});
    } else if (pinned_slots_.erase(block) > 0) {
      data_area_.unpin_slot(block);
    } else {
      slots.push_back(block);
    }
  }
  data_area_.free_slots(std::move(slots));
}

std::deque<PageRun>::const_iterator CheckpointSpace::find_run(uint64_t position) const {
  return std::ranges::upper_bound(runs_, position, {}, &PageRun::get_end_position);
}

bool CheckpointSpace::is_ring_block_free(uint64_t position, uint64_t log_start) const {
  const uint64_t ring_block_count = ring_.get_block_count();
  while (position - log_start >= ring_block_count) {
    position -= ring_block_count;
    if (const auto run = find_run(position); run == runs_.end() || run->position > position) {
      return false;
    }
  }
  return true;
}

std::optional<SlotList> CheckpointSpace::allocate_blocks(uint64_t count) {
  const uint64_t slot_count = std::min(count, data_area_.get_free_slot_count());
  if (slot_count < count && get_extension().get_free_count() < count - slot_count) {
    return std::nullopt;
  }
  SlotList blocks = data_area_.allocate_slots(slot_count);
  if (slot_count < count) {
    const SlotList other_blocks = get_extension().allocate_slots(count - slot_count);
    blocks.insert(blocks.end(), other_blocks.begin(), other_blocks.end());
  }
  return blocks;
}

SlotAllocator& CheckpointSpace::get_extension() {
  if (!extension_) {
    extension_.emplace(geometry_.get_block_count(),
                       std::min(device_.get_size() / kBlockSize, Geometry::kMaxBlockCount) -
                           geometry_.get_block_count());
  }
  return *extension_;
}

}  // namespace steadydisk
