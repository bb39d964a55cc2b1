#pragma once

#include <cstdint>

#include "group/log_entry.h"

namespace steadydisk {

// How much of a store is in use. docs/internals/store-format.md gives the thresholds.
enum class SpaceLevel : uint8_t {
  kAvailable,
  kFull,       // Primaries admit no new write. Rebuilds continue.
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
// From this fraction on, a revert appends no write that adds data, so that the rest remains for
// the other volumes. It is the limit of imports, whose reverts must still fit.
inline constexpr double kMaxUsedFractionForRevert = 0.9;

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
