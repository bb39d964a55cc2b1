#include "store/persistence/device_probe.h"

#include <bit>

#include "store/persistence/foreign_write_check.h"
#include "store/persistence/log_parity.h"
#include "store/persistence/store_device.h"
#include "store/persistence/superblock.h"

namespace steadydisk {
namespace {

// The first probe has then been unanswered for 3 s.
constexpr uint64_t kHungTickCount = 4;
constexpr int kMaxPendingCount = 8;
// In each half of the superblock area, between the signature and the log's parity. It stays zero.
constexpr uint64_t kWriteProbeBlockOffset = kBlocksPerSuperblockCopy - LogParity::kBlockCount - 1;

}  // namespace

void DeviceProbe::set_own_superblock(const Superblock& superblock) {
  store_id_ = superblock.store_id;
  generation_ = superblock.generation;
  first_write_count_ = superblock.write_count;
}

void DeviceProbe::run_tick() {
  // A single command can be stuck, so a probe is repeated, with a backoff.
  if (std::has_single_bit(++tick_count_) || failure_tick_ == tick_count_ - 1) {
    start_probe();
  }
  ++write_tick_count_;
  // A probe that completes would hide a stuck write of the store.
  const int probe_count = pending_write_counts_[0] + pending_write_counts_[1];
  if (device_.get_pending_write_count() <= probe_count &&
      (probe_count == 0 || std::has_single_bit(write_tick_count_))) {
    start_write_probe();
  }
}

void DeviceProbe::start_write_probe() {
  const uint64_t copy_index = pending_write_counts_[1] < pending_write_counts_[0] ? 1 : 0;
  if (pending_write_counts_[copy_index] < kMaxPendingCount) {
    ++pending_write_counts_[copy_index];
    device_.write_blocks(copy_index * kBlocksPerSuperblockCopy + kWriteProbeBlockOffset,
                         {Buffer::allocate_zeroed(Device::kDeviceBlockSize)}, IoClass::kBackground,
                         [this, copy_index] { --pending_write_counts_[copy_index]; });
  }
}

bool DeviceProbe::is_device_unreadable() const {
  return failure_tick_ || tick_count_ >= kHungTickCount;
}

void DeviceProbe::start_probe() {
  read_superblock(pending_counts_[1] < pending_counts_[0] ? 1 : 0, /*is_last=*/false);
}

// One bad sector is no failure of the device.
void DeviceProbe::read_superblock(uint64_t copy_index, bool is_last) {
  static_assert(kSuperblockCopyCount == 2);
  if (pending_counts_[copy_index] == kMaxPendingCount) {
    return;
  }
  ++pending_counts_[copy_index];
  const Buffer block = Buffer::allocate(Device::kDeviceBlockSize);
  device_.read_blocks(copy_index * kBlocksPerSuperblockCopy, block, IoClass::kBackground,
                      [this, copy_index, is_last, block](const Result<>& result) {
                        --pending_counts_[copy_index];
                        if (result) {
                          check_owner(block.get_bytes());
                        } else if (is_last) {
                          failure_tick_ = tick_count_;
                        } else {
                          read_superblock(1 - copy_index, /*is_last=*/true);
                        }
                      });
}

// An older superblock is a lost write, which the scrub repairs.
void DeviceProbe::check_owner(std::span<const std::byte> block) {
  const Result<Superblock> superblock = decode_superblock(block);
  if (superblock &&
      (superblock->store_id != store_id_ ||
       (superblock->generation != generation_ && superblock->write_count >= first_write_count_))) {
    device_.report_failure(make_foreign_write_error(store_id_));
  }
}

}  // namespace steadydisk
