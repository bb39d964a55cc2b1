#include "store/persistence/read_back_check.h"

#include "base/checksum.h"
#include "store/persistence/store_device.h"

namespace steadydisk {
namespace {

// Both must be reached, so that neither a few bad slots nor a brief fault ends the store.
constexpr size_t kMinFailedSlotCount = 32;
constexpr Duration kMinFailureDuration = 3s;

Checksum compute_block_checksum(const Buffer& buffer) {
  return compute_checksum(buffer.get_bytes().first(Device::kDeviceBlockSize));
}

}  // namespace

Callback<> ReadBackCheck::sample_write(uint64_t first_block, const BufferList& buffers,
                                       Callback<> on_done) {
  if (!first_slot_ || first_block < *first_slot_ || std::exchange(has_sample_, true)) {
    return on_done;
  }
  return [this, first_block, checksum = compute_block_checksum(buffers.front()),
          on_done = std::move(on_done)]() mutable {
    const Buffer data = Buffer::allocate(Device::kDeviceBlockSize);
    device_.read_blocks(first_block, data, IoClass::kBackground,
                        [this, first_block, data, checksum](const Result<>& result) {
                          record_result(first_block,
                                        result && compute_block_checksum(data) == checksum);
                        });
    on_done();
  };
}

void ReadBackCheck::record_result(uint64_t slot, bool is_intact) {
  has_sample_ = false;
  if (is_intact) {
    first_slot_.reset();
    failed_slots_.clear();
    return;
  }
  if (failed_slots_.empty()) {
    first_failure_time_ = loop_.get_time();
  }
  failed_slots_.insert(slot);
  if (failed_slots_.size() >= kMinFailedSlotCount &&
      loop_.get_time() - first_failure_time_ >= kMinFailureDuration) {
    device_.report_failure(
        {ErrorCode::kIoError,
         fmt::format("the device has failed to return {} different blocks just after writing them",
                     failed_slots_.size())});
  }
}

}  // namespace steadydisk
