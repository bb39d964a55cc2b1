#pragma once

#include <cstdint>
#include <limits>

#include "base/result.h"

namespace steadydisk {

struct Geometry;

struct MemoryOptions {
  // For the whole process. Zero selects one that suits the device, up to `host_bytes`.
  uint64_t budget_bytes = 0;
  uint64_t host_bytes = std::numeric_limits<uint64_t>::max();
  // The part of the budget that the process needs outside the store.
  uint64_t process_bytes = 0;
};

struct MemoryBudget {
  uint64_t total_bytes = 0;
  // What remains for replicas and block maps beside the process and the store's buffers, including
  // those of a recovery.
  uint64_t map_bytes = 0;
};

// Fails with kInvalidArgument if `options.budget_bytes` leaves too little for the maps.
Result<MemoryBudget> plan_memory_budget(const MemoryOptions& options, const Geometry& geometry);

}  // namespace steadydisk
