#pragma once

#include <cstdint>

namespace steadydisk {

// What a replica without versions adds to its node's account. The memory includes the member's
// state outside the store. The metadata is an upper bound for a new group.
inline constexpr uint64_t kReplicaMemoryBytes = uint64_t{12} << 10;
inline constexpr uint64_t kReplicaMetadataBytes = 448;
inline constexpr uint64_t kSpareMemoryBytes = uint64_t{3} << 10;

}  // namespace steadydisk
