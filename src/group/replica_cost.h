#pragma once

#include <algorithm>
#include <cstdint>

#include "group/group_state.h"

namespace steadydisk {

// What a replica without versions adds to its node's account. The memory includes the member's
// state outside the store. The metadata is an upper bound for a new group with a wrapped key.
inline constexpr uint64_t kReplicaMemoryBytes = uint64_t{12} << 10;
inline constexpr uint64_t kReplicaMetadataBytes = 584;
inline constexpr uint64_t kSpareMemoryBytes = uint64_t{3} << 10;

// A replica's history is its snapshot cuts and term starts. Entries that no member may refuse can
// grow it to this bound: a takeover adds a term, and a deletion splits a cut that snapshots share.
constexpr uint64_t get_max_history_bytes(uint64_t snapshot_count) {
  return GroupState::kMaxTermStarts * sizeof(LogPosition) + snapshot_count * sizeof(SnapshotCut);
}

inline uint64_t get_history_bytes(const GroupState& state) {
  return state.term_starts.size() * sizeof(LogPosition) +
         state.snapshots.size() * sizeof(SnapshotCut);
}

// In percent of the capacity of a store's metadata area, or of its maps' memory.
enum class ResourceThreshold : uint8_t {
  kFull = 75,
  kCritical = 82,
  kExhausted = 88,
  kCapacity = 100,
};

// The checkpoint log of a device with `block_count` blocks. A small device gives it a larger share.
constexpr uint64_t get_checkpoint_log_block_count(uint64_t block_count) {
  constexpr uint64_t kSmallLogBlocks = 4096;
  return std::max(block_count / 48, std::min(block_count / 8, kSmallLogBlocks));
}

// The largest state of which that log can hold two passes, with their changes.
constexpr uint64_t get_metadata_capacity_bytes(uint64_t block_count) {
  return get_checkpoint_log_block_count(block_count) * kBlockSize / 3;
}

}  // namespace steadydisk
