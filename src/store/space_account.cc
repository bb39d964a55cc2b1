#include "store/space_account.h"

#include "base/rare_path.h"

namespace steadydisk {

SpaceLevel SpaceAccount::get_level() const {
  using Threshold = ResourceUsage::Threshold;
  const auto is_above = [&](Threshold threshold) {
    return metadata.is_above(threshold) || memory.is_above(threshold);
  };
  if (is_above(Threshold::kExhausted)) {
    return SpaceLevel::kExhausted;
  }
  if (free_slot_count <= geometry.get_reserve_slot_count() || is_above(Threshold::kCritical)) {
    return SpaceLevel::kCritical;
  }
  return geometry.slot_count - free_slot_count >= geometry.get_write_limit_slot_count() ||
                 is_above(Threshold::kFull)
             ? SpaceLevel::kFull
             : SpaceLevel::kAvailable;
}

SpaceResource SpaceAccount::get_scarcest_resource() const {
  const SpaceLevel level = get_level();
  if (level == SpaceLevel::kAvailable ||
      SpaceAccount{geometry, free_slot_count}.get_level() == level) {
    return SpaceResource::kData;
  }
  return SpaceAccount{geometry, free_slot_count, metadata}.get_level() == level
             ? SpaceResource::kMetadata
             : SpaceResource::kMemory;
}

SpaceResource SpaceAccount::find_revert_limit() const {
  return steadydisk::find_revert_limit(
      geometry.slot_count,
      {geometry.slot_count - free_slot_count, geometry.get_write_limit_slot_count()},
      {metadata.used_bytes, metadata.get_limit_bytes(ResourceThreshold::kFull)},
      {memory.used_bytes, memory.get_limit_bytes(ResourceThreshold::kFull)});
}

Result<> SpaceAccount::check_space(size_t slot_count,
                                   std::optional<ResourceUsage::Threshold> threshold) const {
  if (slot_count > free_slot_count) {
    count_rare_path<"store.no_free_slot">();
    return make_error(ErrorCode::kNoSpace,
                      "the store's data area is full: slot_count={} free_slot_count={}", slot_count,
                      free_slot_count);
  }
  if (threshold && metadata.is_above(*threshold)) {
    count_rare_path<"store.metadata_full">();
    return make_error(ErrorCode::kNoSpace,
                      "the store's metadata area is full: metadata_bytes={} max_metadata_bytes={}",
                      metadata.used_bytes, metadata.get_limit_bytes(*threshold));
  }
  if (threshold && memory.is_above(*threshold)) {
    return make_error(ErrorCode::kNoSpace,
                      "the block maps have used their share of memory_budget: memory_bytes={} "
                      "max_memory_bytes={}",
                      memory.used_bytes, memory.get_limit_bytes(*threshold));
  }
  return {};
}

}  // namespace steadydisk
