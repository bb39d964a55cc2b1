#pragma once

#include "group/replica_cost.h"
#include "group/space_level.h"
#include "store/persistence/superblock.h"

namespace steadydisk {

// The use of the metadata area or of the maps' memory. Both have the same thresholds.
struct ResourceUsage {
  using Threshold = ResourceThreshold;

  uint64_t used_bytes = 0;
  uint64_t capacity_bytes = 0;

  uint64_t get_limit_bytes(Threshold threshold) const {
    return capacity_bytes / 100 * static_cast<uint64_t>(threshold);
  }
  bool is_above(Threshold threshold) const { return used_bytes > get_limit_bytes(threshold); }
};

// The three resources of a store at one moment. Every admission decision derives from it.
struct SpaceAccount {
  const Geometry& geometry;
  uint64_t free_slot_count = 0;
  ResourceUsage metadata;
  ResourceUsage memory;

  // That of the scarcest resource.
  SpaceLevel get_level() const;
  // The one that determines the level. kData while none is full.
  SpaceResource get_scarcest_resource() const;
  // As in space_level.h.
  SpaceResource find_revert_limit() const;
  // Fails with a kNoSpace that names the resource, unless `slot_count` slots are free and the other
  // two are within `threshold`, if there is one.
  Result<> check_space(size_t slot_count, std::optional<ResourceUsage::Threshold> threshold) const;
};

}  // namespace steadydisk
