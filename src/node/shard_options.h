#pragma once

#include <span>
#include <vector>

#include "io/device_range.h"
#include "node/node_options.h"

namespace steadydisk {

// The node's options, with this shard's addresses and its share of the memory.
struct ShardOptions : NodeOptions {
  uint32_t shard_index = 0;
  uint32_t shard_count = 1;
  uint64_t max_buffer_bytes = 0;  // Of all shards on its thread, which share a pool.
  double memory_fraction = 1;     // Of the node's budget.
};

// Shard `n` runs on thread `n % thread_count`. Fails if the ports or the memory do not suffice.
Result<std::vector<ShardOptions>> make_shard_options(const NodeOptions& node,
                                                     std::span<const DeviceSpan> ranges,
                                                     size_t thread_count);

}  // namespace steadydisk
