#pragma once

#include <cstdint>

#include "base/version.h"

namespace steadydisk {

// A shard is a store with its own node id, on a byte range of a node's device. The table of a
// device's shards fits in the superblock's sector.
inline constexpr uint32_t kMaxShardCount = 32;
// Shard `n` listens on its node's port plus `n` times this. So the nodes of a host can have
// consecutive ports, and each can gain shards.
inline constexpr uint32_t kShardPortInterval = 1000;
// The lowest cluster version that admits a node with several shards.
inline constexpr FormatVersion kShardVersion = 6;

}  // namespace steadydisk
