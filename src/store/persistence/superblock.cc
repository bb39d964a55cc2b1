#include "store/persistence/superblock.h"

#include <algorithm>

#include "base/check.h"
#include "base/shard_limits.h"

namespace steadydisk {
namespace {

constexpr uint64_t kMagic = 0x4b53494459445453;  // "STDYDISK"
// Of a superblock with an overflow index at cluster version 1 or 2. That version and the index
// follow its fields.
constexpr uint32_t kOverflowVersion = 3;
constexpr size_t kHashedBytes = 512 - sizeof(uint64_t);
// A shard of a device that has several stores its ShardLabel and its format_version here. The
// version before its fields is at least kShardVersion, so that an older release refuses it.
constexpr size_t kShardLabelOffset = 224;
constexpr uint64_t kMinJournalBlocks = 64;
constexpr uint64_t kMaxJournalBlocks = 32768;
// A small device gives a larger share to the reserve, up to this size. It must hold several of the
// largest writes from each peer.
constexpr uint64_t kSmallReserveSlots = 1024;
constexpr uint64_t kFullFreePercent = 5;
// The fewest slots between the write limit and the reserve, which let a rebuild finish.
constexpr uint64_t kMinRebuildPercent = 1;

bool is_shard_label_valid(const Superblock& superblock) {
  const ShardLabel& label = superblock.shard;
  if (label.device_id == 0 || label.index != 0) {
    return label.table.empty() && label.index < kMaxShardCount;
  }
  return label.device_id == superblock.store_id && label.table.size() > 1 &&
         label.table.size() <= kMaxShardCount && label.table[0] == make_table_entry(superblock);
}

}  // namespace

Geometry::Geometry(uint64_t block_count)
    : journal{kSuperblockCopyCount * kBlocksPerSuperblockCopy,
              std::clamp(block_count / 128, kMinJournalBlocks, kMaxJournalBlocks)},
      checkpoint_log{journal.first_block + journal.block_count,
                     get_checkpoint_log_block_count(block_count)},
      first_slot(checkpoint_log.first_block + checkpoint_log.block_count),
      slot_count(block_count - first_slot) {}

uint64_t Geometry::get_reserve_slot_count() const {
  return std::max(slot_count / 50, std::min(slot_count / 4, kSmallReserveSlots));
}

uint64_t Geometry::get_write_limit_slot_count() const {
  return slot_count - std::max(slot_count * kFullFreePercent / 100,
                               get_reserve_slot_count() + slot_count * kMinRebuildPercent / 100);
}

Buffer encode_superblock(const Superblock& superblock) {
  std::vector<std::byte> bytes;
  Encoder encoder(bytes, superblock.format_version);
  encoder.encode(kMagic);
  const bool has_overflow =
      superblock.format_version < kOverflowVersion && superblock.overflow_index.block != kNoSlot;
  const bool is_shard = superblock.shard.device_id != 0;
  const uint32_t version = has_overflow ? kOverflowVersion : superblock.format_version;
  encoder.encode(is_shard ? std::max<uint32_t>(version, kShardVersion) : version);
  encoder.encode(superblock);
  if (has_overflow) {
    encoder.encode(superblock.format_version);
    encoder.encode(superblock.overflow_index);
  }
  STEADYDISK_CHECK(bytes.size() <= kShardLabelOffset, "size={}", bytes.size());
  if (is_shard) {
    bytes.resize(kShardLabelOffset);
    encoder.encode(superblock.shard);
    encoder.encode(version);
    STEADYDISK_CHECK(bytes.size() <= kHashedBytes, "size={}", bytes.size());
  }
  bytes.resize(kHashedBytes);
  encoder.encode(compute_hash(bytes));
  bytes.resize(kBlockSize);
  return Buffer::copy_from(bytes);
}

Result<Superblock> decode_superblock(std::span<const std::byte> block) {
  Decoder decoder(block);
  uint64_t magic = 0;
  if (!decoder.decode(magic) || magic != kMagic) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the device is neither blank nor a block store: magic={:#x}", magic);
  }
  uint64_t hash = 0;
  if (!Decoder(block.subspan(kHashedBytes)).decode(hash) ||
      hash != compute_hash(block.first(kHashedBytes))) {
    return make_error(ErrorCode::kCorruption, "the superblock does not match hash={:#x}", hash);
  }
  uint32_t version = 0;
  if (!decoder.decode(version) || version < kOldestVersion || version > kNewestVersion) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "the store has format_version={}, and this program supports {}", version,
                      kNewestVersion);
  }
  Superblock superblock;
  Decoder label_decoder(block.first(kHashedBytes).subspan(kShardLabelOffset));
  const bool is_label_complete = label_decoder.decode(superblock.shard) &&
                                 (superblock.shard.device_id == 0 ||
                                  (label_decoder.decode(version) && version <= kNewestVersion));
  const bool has_overflow = version == kOverflowVersion;
  superblock.format_version = static_cast<FormatVersion>(version);
  Decoder field_decoder(block.last(decoder.get_remaining_size()), superblock.format_version);
  if (!is_label_complete || !field_decoder.decode(superblock) ||
      !is_shard_label_valid(superblock) ||
      (has_overflow && !(field_decoder.decode(superblock.format_version) &&
                         field_decoder.decode(superblock.overflow_index))) ||
      superblock.format_version < kOldestVersion ||
      superblock.block_count < Geometry::kMinBlockCount ||
      superblock.block_count > Geometry::kMaxBlockCount ||
      superblock.log_start > superblock.log_end ||
      superblock.log_split_position > superblock.log_start ||
      superblock.log_end - superblock.log_start >
          (superblock.overflow_index.block != kNoSlot
               ? Geometry::kMaxBlockCount
               : Geometry(superblock.block_count).checkpoint_log.block_count)) {
    return make_error(ErrorCode::kCorruption,
                      "the superblock is inconsistent: block_count={} log_start={} log_end={}",
                      superblock.block_count, superblock.log_start, superblock.log_end);
  }
  return superblock;
}

void write_block_copies(StoreDevice& device, uint64_t block_offset, const Buffer& block,
                        Callback<> on_done) {
  device.write_blocks(block_offset, {block}, IoClass::kBackground,
                      [&device, block_offset, block, on_done = std::move(on_done)]() mutable {
                        device.write_blocks(kBlocksPerSuperblockCopy + block_offset, {block},
                                            IoClass::kBackground, std::move(on_done));
                      });
}

void write_superblocks(StoreDevice& device, const Superblock& superblock, Callback<> on_done) {
  write_block_copies(device, 0, encode_superblock(superblock), std::move(on_done));
}

}  // namespace steadydisk
