#pragma once

#include <algorithm>
#include <cstdint>

#include "group/types.h"

namespace steadydisk {

// Each 64 GiB stripe of a volume is distributed, extent by extent, over kGroupsPerStripe groups.
inline constexpr uint64_t kExtentsPerStripe = uint64_t{kGroupsPerStripe} * kExtentsPerGroup;
inline constexpr uint64_t kStripeSize = kExtentsPerStripe * kExtentSize;

struct BlockLocation {
  uint32_t group_index = 0;  // Into the volume's list of groups.
  BlockNumber block = 0;
};

constexpr BlockLocation locate_block(uint64_t volume_block) {
  const uint64_t extent = volume_block / kBlocksPerExtent;
  const uint64_t extent_in_group = extent % kExtentsPerStripe / kGroupsPerStripe;
  return {static_cast<uint32_t>(extent / kExtentsPerStripe * kGroupsPerStripe +
                                extent % kGroupsPerStripe),
          static_cast<BlockNumber>(extent_in_group * kBlocksPerExtent +
                                   volume_block % kBlocksPerExtent)};
}

// The inverse of locate_block().
constexpr uint64_t get_volume_block(BlockLocation location) {
  const uint64_t extent = location.group_index / kGroupsPerStripe * kExtentsPerStripe +
                          uint64_t{location.block / kBlocksPerExtent} * kGroupsPerStripe +
                          location.group_index % kGroupsPerStripe;
  return extent * kBlocksPerExtent + location.block % kBlocksPerExtent;
}

// The number of groups that hold at least one extent of a volume of `size_bytes`.
constexpr uint32_t get_group_count(uint64_t size_bytes) {
  const uint64_t extent_count = (size_bytes + kExtentSize - 1) / kExtentSize;
  return static_cast<uint32_t>(
      extent_count / kExtentsPerStripe * kGroupsPerStripe +
      std::min<uint64_t>(extent_count % kExtentsPerStripe, kGroupsPerStripe));
}

// The bytes of a volume of `size_bytes` that its group `group_index` holds.
constexpr uint64_t get_group_size(uint64_t size_bytes, uint32_t group_index) {
  constexpr uint64_t kRowSize = kGroupsPerStripe * kExtentSize;
  const uint64_t stripe_bytes =
      std::min(kStripeSize, size_bytes - group_index / kGroupsPerStripe * kStripeSize);
  const uint64_t offset = group_index % kGroupsPerStripe * kExtentSize;
  return stripe_bytes / kRowSize * kExtentSize +
         std::clamp(stripe_bytes % kRowSize, offset, offset + kExtentSize) - offset;
}

}  // namespace steadydisk
