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
  if (sample_slot_) {
    uint64_t end_block = first_block;
    for (const Buffer& buffer : buffers) {
      end_block += buffer.size() / Device::kDeviceBlockSize;
    }
    is_sample_overwritten_ |= first_block <= *sample_slot_ && *sample_slot_ < end_block;
    return on_done;
  }
  if (!first_slot_ || first_block < *first_slot_) {
    return on_done;
  }
  // Repairs of runs keep starting at the same few slots, so it prefers one that has not failed.
  uint64_t slot = first_block;
  Buffer block = buffers.front();
  uint64_t next_slot = first_block;
  for (const Buffer& buffer : buffers) {
    for (size_t offset = 0; offset < buffer.size() && failed_slots_.contains(slot);
         offset += Device::kDeviceBlockSize) {
      slot = next_slot++;
      block = buffer.get_slice(offset, Device::kDeviceBlockSize);
    }
  }
  sample_slot_ = slot;
  is_sample_overwritten_ = false;
  return [this, slot, checksum = compute_block_checksum(block),
          on_done = std::move(on_done)]() mutable {
    const Buffer data = Buffer::allocate(Device::kDeviceBlockSize);
    device_.read_blocks(slot, data, IoClass::kBackground,
                        [this, slot, data, checksum](const Result<>& result) {
                          sample_slot_.reset();
                          const bool is_intact = result && compute_block_checksum(data) == checksum;
                          if (is_intact || !result || !is_sample_overwritten_) {
                            record_result(slot, is_intact);
                          }
                        });
    on_done();
  };
}

void ReadBackCheck::record_result(uint64_t slot, bool is_intact) {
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
