#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/codec.h"
#include "io/device_range.h"

namespace steadydisk {

struct ShardTableEntry {
  uint32_t block_count = 0;
  uint32_t store_id_tag = 0;  // The low half of the shard's store id.

  STEADYDISK_FIELDS(block_count, store_id_tag)
  bool operator==(const ShardTableEntry&) const = default;
};

// What a superblock says about its device. It is all zero on a device with one shard.
struct ShardLabel {
  uint64_t device_id = 0;  // The store id of shard 0.
  uint16_t index = 0;
  std::vector<ShardTableEntry> table;  // Of all shards, by index. Only shard 0 has it.

  STEADYDISK_FIELDS(device_id, index, table)
  bool operator==(const ShardLabel&) const = default;
};

// Each shard starts at the first multiple of this that follows its predecessor.
inline constexpr uint64_t kShardAlignmentBytes = uint64_t{1} << 20;

inline uint64_t get_next_shard_offset(DeviceSpan shard) {
  return (shard.get_end() + kShardAlignmentBytes - 1) / kShardAlignmentBytes * kShardAlignmentBytes;
}

inline std::vector<DeviceSpan> list_shard_ranges(std::span<const ShardTableEntry> table) {
  std::vector<DeviceSpan> ranges;
  for (const ShardTableEntry& entry : table) {
    ranges.push_back({ranges.empty() ? 0 : get_next_shard_offset(ranges.back()),
                      uint64_t{entry.block_count} * Device::kDeviceBlockSize});
  }
  return ranges;
}

}  // namespace steadydisk
