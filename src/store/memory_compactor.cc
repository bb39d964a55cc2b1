#include "store/memory_compactor.h"

namespace steadydisk {
namespace {

constexpr size_t kRangesPerStep = 32;
constexpr size_t kVersionsPerRange = 256;
constexpr size_t kCostBytesPerRange = 1000;
constexpr Duration kPassInterval = 1s;

}  // namespace

void MemoryCompactor::start_pass() {
  if (!std::exchange(is_active_, true)) {
    member_id_ = 0;
    next_block_ = 0;
    schedule_step();
  }
}

void MemoryCompactor::schedule_step() {
  scheduler_.submit_step(
      WorkClass::kMaintenance, kRangesPerStep * kCostBytesPerRange,
      device_.bind_callback(
          [this](std::unique_ptr<BackgroundScheduler::Permit> /*permit*/) { run_step(); }));
}

void MemoryCompactor::run_step() {
  for (size_t count = 0; count < kRangesPerStep; ++count) {
    const auto entry = state_.get_replicas().lower_bound(member_id_);
    if (entry == state_.get_replicas().end()) {
      timer_.start(kPassInterval, [this] { is_active_ = false; });
      return;
    }
    if (std::exchange(member_id_, entry->first) != entry->first) {
      next_block_ = 0;
    }
    ReplicaState& replica = entry->second;
    if (const auto blocks =
            replica.get_versions().find_step_range(next_block_, kVersionsPerRange)) {
      replica.compact_memory(*blocks);
      next_block_ = blocks->get_end();
    } else {
      ++member_id_;
      next_block_ = 0;
    }
  }
  timer_.start(0ns, [this] { schedule_step(); });
}

}  // namespace steadydisk
