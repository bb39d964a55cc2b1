#pragma once

#include <cstdint>

#include "group/log_entry.h"

namespace steadydisk {

// How much of a store is in use. docs/internals/store-format.md gives the thresholds.
enum class SpaceLevel : uint8_t {
  kAvailable,
  kFull,       // Primaries admit no client's write. Rebuilds continue.
  kCritical,   // Only the reserve is free. It is for log tails and repairs.
  kExhausted,  // So little metadata space is free that primaries admit no trim that needs any.
};

// What a store can run out of.
enum class SpaceResource : uint8_t { kUnknown, kData, kMetadata, kMemory };

inline const char* get_resource_name(SpaceResource resource) {
  switch (resource) {
    case SpaceResource::kData:
      return "data";
    case SpaceResource::kMetadata:
      return "metadata";
    case SpaceResource::kMemory:
      return "memory";
    default:
      return "see the status";
  }
}

// A clone's copy pauses while this much of any resource is in use, so that it never causes the
// refusal of a snapshot or a write.
inline constexpr double kMaxUsedFractionForCopy = 0.85;

struct ResourceLimit {
  uint64_t used = 0;
  uint64_t limit = 0;  // At which writes are refused. Zero if it is unknown.
};

// The resource that makes a revert pause, so that the rest of it remains for other volumes, or
// kUnknown. That rest is 5% of the capacity for data, and 10% of the limit for the others.
// `margin_percent` scales both.
inline SpaceResource find_revert_limit(uint64_t data_capacity, ResourceLimit data,
                                       ResourceLimit metadata, ResourceLimit memory,
                                       uint64_t margin_percent = 100) {
  const auto is_reached = [&](ResourceLimit resource, uint64_t margin) {
    return resource.limit != 0 && resource.used + margin * margin_percent / 100 >= resource.limit;
  };
  if (is_reached(data, data_capacity / 20)) {
    return SpaceResource::kData;
  }
  if (is_reached(metadata, metadata.limit / 10)) {
    return SpaceResource::kMetadata;
  }
  return is_reached(memory, memory.limit / 10) ? SpaceResource::kMemory : SpaceResource::kUnknown;
}

// Whether a primary may append `mutation` while a voter's store is at `level`.
inline bool is_mutation_admissible(const Mutation& mutation, SpaceLevel level) {
  return mutation.kind == Mutation::Kind::kEmpty ||
         level <
             (mutation.kind == Mutation::Kind::kWrite ? SpaceLevel::kFull : SpaceLevel::kExhausted);
}

// Whether a store at `level` would hold `mutation` in its reserve.
inline bool needs_reserve(const Mutation& mutation, SpaceLevel level) {
  return level >= SpaceLevel::kCritical && !is_mutation_admissible(mutation, level);
}

}  // namespace steadydisk
