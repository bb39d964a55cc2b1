#include "store/memory_budget.h"

#include "store/persistence/checkpoint_replay.h"
#include "store/persistence/checkpointer.h"

namespace steadydisk {
namespace {

constexpr uint64_t kMinMapBytes = uint64_t{1} << 20;
// Writes stop at three quarters of the maps' memory. That leaves 24 bytes for a slot, which needs
// from 12 to 18 in a dense volume, and 384 MiB for replicas and thin extents.
constexpr uint64_t kDefaultMapBytesPerSlot = 32;
constexpr uint64_t kDefaultBaseMapBytes = uint64_t{512} << 20;

}  // namespace

Result<MemoryBudget> plan_memory_budget(const MemoryOptions& options, const Geometry& geometry) {
  const uint64_t fixed_bytes = options.process_bytes + geometry.journal.block_count * kBlockSize +
                               CheckpointReplay::get_max_memory_bytes(geometry) +
                               Checkpointer::get_max_queue_bytes(geometry);
  const uint64_t default_bytes =
      fixed_bytes + kDefaultBaseMapBytes + geometry.slot_count * kDefaultMapBytesPerSlot;
  const uint64_t total_bytes = options.budget_bytes != 0
                                   ? options.budget_bytes
                                   : std::min(default_bytes, options.host_bytes);
  if (total_bytes < fixed_bytes + kMinMapBytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "memory_budget is {} MiB, but a node with this device needs at least {} MiB",
                      total_bytes >> 20, ((fixed_bytes + kMinMapBytes) >> 20) + 1);
  }
  return MemoryBudget{total_bytes, total_bytes - fixed_bytes};
}

}  // namespace steadydisk
