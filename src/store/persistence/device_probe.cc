#include "store/persistence/device_probe.h"

#include <bit>

#include "store/persistence/store_device.h"
#include "store/persistence/superblock.h"

namespace steadydisk {
namespace {

// The first probe has then been unanswered for 3 s.
constexpr uint64_t kHungTickCount = 4;

}  // namespace

void DeviceProbe::run_tick() {
  // A single command can be stuck, so a probe is repeated. The backoff bounds those in flight.
  if (std::has_single_bit(++tick_count_) || failure_tick_ == tick_count_ - 1) {
    read_superblock(0);
  }
}

bool DeviceProbe::is_device_unreadable() const {
  return failure_tick_ || tick_count_ >= kHungTickCount;
}

// One bad sector is no failure of the device.
void DeviceProbe::read_superblock(uint64_t copy_index) {
  device_.read_blocks(copy_index * kBlocksPerSuperblockCopy,
                      Buffer::allocate(Device::kDeviceBlockSize), IoClass::kBackground,
                      [this, copy_index](const Result<>& result) {
                        if (result) {
                          return;
                        }
                        if (copy_index + 1 < kSuperblockCopyCount) {
                          read_superblock(copy_index + 1);
                        } else {
                          failure_tick_ = tick_count_;
                        }
                      });
}

}  // namespace steadydisk
