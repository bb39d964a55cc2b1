#include "store/memory_budget.h"

#include "store/persistence/checkpoint_replay.h"
#include "store/persistence/checkpointer.h"
#include "store/versions/memory_pool.h"

namespace steadydisk {
namespace {

constexpr uint64_t kMinMapBytes = uint64_t{1} << 20;
// Writes stop at three quarters of the maps' memory. That leaves 24 bytes for a slot, which needs
// from 12 to 18 in a dense volume, and 384 MiB for replicas and thin extents.
constexpr uint64_t kDefaultMapBytesPerSlot = 32;
constexpr uint64_t kDefaultBaseMapBytes = uint64_t{512} << 20;

}  // namespace

uint64_t StoreMemoryBudget::count_excess_bytes(uint64_t object_bytes, const PoolUsage& pool,
                                               uint64_t resident_bytes) const {
  // The maps grow into the empty spans before they take more memory.
  const uint64_t expected_bytes = total_bytes - map_bytes + object_bytes + pool.empty_span_bytes;
  return std::max(pool.fragmented_bytes, std::max(resident_bytes, expected_bytes) - expected_bytes);
}

Result<uint64_t> choose_memory_budget(const MemoryOptions& options, uint64_t min_bytes,
                                      uint64_t default_bytes) {
  if (options.host_node_count == 0) {
    return make_error(ErrorCode::kInvalidArgument, "host_node_count must be at least 1");
  }
  const uint64_t total_bytes =
      options.budget_bytes != 0
          ? options.budget_bytes
          : std::min(default_bytes, options.host_bytes / options.host_node_count);
  if (const uint64_t needed_bytes = std::max(total_bytes, min_bytes);
      needed_bytes > options.host_bytes) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "the node needs a memory_budget of {} MiB, but its host or cgroup allows {} MiB",
        ((needed_bytes - 1) >> 20) + 1, options.host_bytes >> 20);
  }
  if (total_bytes < min_bytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "memory_budget is {} MiB, but a node with this device needs at least {} MiB "
                      "(host_node_count={})",
                      total_bytes >> 20, (min_bytes >> 20) + 1, options.host_node_count);
  }
  return total_bytes;
}

Result<StoreMemoryBudget> plan_memory_budget(const MemoryOptions& options,
                                             const Geometry& geometry) {
  const uint64_t fixed_bytes = options.process_bytes + geometry.journal.block_count * kBlockSize +
                               CheckpointReplay::get_max_memory_bytes(geometry) +
                               Checkpointer::get_max_queue_bytes(geometry);
  const uint64_t default_bytes =
      fixed_bytes + kDefaultBaseMapBytes + geometry.slot_count * kDefaultMapBytesPerSlot;
  return choose_memory_budget(options, fixed_bytes + kMinMapBytes, default_bytes)
      .map([&](uint64_t total_bytes) {
        return StoreMemoryBudget{total_bytes, total_bytes - fixed_bytes};
      });
}

}  // namespace steadydisk
