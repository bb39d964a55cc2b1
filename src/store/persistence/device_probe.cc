#include "store/persistence/device_probe.h"

#include <bit>

#include "store/persistence/store_device.h"
#include "store/persistence/superblock.h"

namespace steadydisk {
namespace {

// The first probe has then been unanswered for 3 s.
constexpr uint64_t kHungTickCount = 4;
constexpr int kMaxPendingCount = 8;

}  // namespace

void DeviceProbe::run_tick() {
  // A single command can be stuck, so a probe is repeated, with a backoff.
  if (std::has_single_bit(++tick_count_) || failure_tick_ == tick_count_ - 1) {
    read_superblock(pending_counts_[1] < pending_counts_[0] ? 1 : 0, /*is_last=*/false);
  }
}

bool DeviceProbe::is_device_unreadable() const {
  return failure_tick_ || tick_count_ >= kHungTickCount;
}

// One bad sector is no failure of the device.
void DeviceProbe::read_superblock(uint64_t copy_index, bool is_last) {
  static_assert(kSuperblockCopyCount == 2);
  if (pending_counts_[copy_index] == kMaxPendingCount) {
    return;
  }
  ++pending_counts_[copy_index];
  device_.read_blocks(copy_index * kBlocksPerSuperblockCopy,
                      Buffer::allocate(Device::kDeviceBlockSize), IoClass::kBackground,
                      [this, copy_index, is_last](const Result<>& result) {
                        --pending_counts_[copy_index];
                        if (!result && is_last) {
                          failure_tick_ = tick_count_;
                        } else if (!result) {
                          read_superblock(1 - copy_index, /*is_last=*/true);
                        }
                      });
}

}  // namespace steadydisk
