#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "base/result.h"
#include "group/replica_cost.h"
#include "store/persistence/shard_table.h"
#include "store/persistence/store_device.h"
#include "store/versions/store_state.h"

namespace steadydisk {

// The superblock area is two halves, each of which starts with a copy.
inline constexpr uint64_t kSuperblockCopyCount = 2;
inline constexpr uint64_t kBlocksPerSuperblockCopy = 16;

// A circular area of the device. A position counts blocks since formatting, and never wraps.
struct BlockRing {
  uint64_t first_block = 0;
  uint64_t block_count = 0;

  uint64_t get_block(uint64_t position) const { return first_block + position % block_count; }
  uint64_t count_blocks_before_wrap(uint64_t position) const {
    return block_count - position % block_count;
  }
};

// The areas of a device, in order: superblocks, journal, checkpoint log, data slots.
struct Geometry {
  static constexpr uint64_t kMinBlockCount = 2048;
  static constexpr uint64_t kMaxBlockCount = (uint64_t{1} << 32) - 1;

  // `block_count` is from kMinBlockCount to kMaxBlockCount.
  explicit Geometry(uint64_t block_count);

  uint64_t get_block_count() const { return first_slot + slot_count; }
  uint64_t get_max_image_bytes() const { return get_metadata_capacity_bytes(get_block_count()); }
  uint64_t get_reserve_slot_count() const;
  // The used slots at which a store is full.
  uint64_t get_write_limit_slot_count() const;

  BlockRing journal;
  BlockRing checkpoint_log;
  Slot first_slot = 0;
  uint64_t slot_count = 0;
};

struct BlockReference {
  Slot block = kNoSlot;
  uint64_t hash = 0;  // Of the block's contents.

  STEADYDISK_FIELDS(block, hash)
  bool operator==(const BlockReference&) const = default;
};

// The root of recovery. It fits one sector, so a write replaces it atomically.
struct Superblock {
  uint64_t store_id = 0;
  uint64_t block_count = 0;
  uint64_t write_count = 0;  // The copy with the higher count is current.
  // Each recovery draws a new one. Journal sectors of other generations are never replayed.
  uint64_t generation = 1;
  uint64_t journal_start = 0;  // The checkpoint log holds all changes before this position.
  uint64_t log_start = 0;      // Every replica has a complete image after this position.
  uint64_t log_end = 0;
  uint64_t last_page_hash = 0;
  PassCursor pass_cursor;
  // The cluster version. It precedes the fields, so an older release refuses the store.
  FormatVersion format_version = kOldestVersion;
  std::optional<uint64_t> log_split_position;  // See LogRing. Only a paged store has one.
  BlockReference overflow_index;               // See CheckpointSpace.
  BlockReference overflow_index_copy;
  BlockReference log_parity;  // The LogParity of the pages from `log_start` to `log_end`.
  // At a fixed offset, whatever the version, because a layout must not raise the cluster version.
  ShardLabel shard;

  STEADYDISK_FIELDS(store_id, block_count, write_count, generation, journal_start, log_start,
                    log_end, last_page_hash, pass_cursor)
  STEADYDISK_FIELDS_SINCE(4, overflow_index)
  STEADYDISK_FIELDS_SINCE(5, overflow_index_copy, log_parity)
  STEADYDISK_FIELDS_SINCE(kPagedMapVersion, log_split_position)
};

inline ShardTableEntry make_table_entry(const Superblock& superblock) {
  return {static_cast<uint32_t>(superblock.block_count),
          static_cast<uint32_t>(superblock.store_id)};
}

Buffer encode_superblock(const Superblock& superblock);
// Fails with kInvalidArgument if `block` belongs to no store, with kUnsupportedVersion, or with
// kCorruption.
Result<Superblock> decode_superblock(std::span<const std::byte> block);

// Writes `block` at `block_offset` in each half of the superblock area, one after the other.
void write_block_copies(StoreDevice& device, uint64_t block_offset, const Buffer& block,
                        Callback<> on_done);
// Nothing may depend on `superblock` before `on_done`, so that either copy alone is a correct root.
void write_superblocks(StoreDevice& device, const Superblock& superblock, Callback<> on_done);

}  // namespace steadydisk
