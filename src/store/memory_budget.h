#pragma once

#include <cstdint>
#include <limits>

#include "base/result.h"

namespace steadydisk {

struct Geometry;
struct PoolUsage;

struct MemoryOptions {
  // For the whole process. Zero selects one that suits the device, up to an equal share of
  // `host_bytes` for each of the host's nodes.
  uint64_t budget_bytes = 0;
  // The host's memory, or the cgroup's limit if that is less.
  uint64_t host_bytes = std::numeric_limits<uint64_t>::max();
  // The part of the budget that the process needs outside the store.
  uint64_t process_bytes = 0;
  uint64_t host_node_count = 1;
};

struct StoreMemoryBudget {
  uint64_t total_bytes = 0;
  // What remains for replicas and block maps beside the process and the store's buffers, including
  // those of a recovery.
  uint64_t map_bytes = 0;

  // What counts against `map_bytes` beside the maps' own `object_bytes`.
  uint64_t count_excess_bytes(uint64_t object_bytes, const PoolUsage& pool,
                              uint64_t resident_bytes) const;
};

// The process's budget. Fails with kInvalidArgument unless it is from `min_bytes` to
// `options.host_bytes`.
Result<uint64_t> choose_memory_budget(const MemoryOptions& options, uint64_t min_bytes,
                                      uint64_t default_bytes);
// Fails with kInvalidArgument if the budget exceeds `options.host_bytes`, or leaves too little for
// the maps.
Result<StoreMemoryBudget> plan_memory_budget(const MemoryOptions& options,
                                             const Geometry& geometry);

}  // namespace steadydisk
