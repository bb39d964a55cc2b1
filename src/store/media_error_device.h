#pragma once

#include <memory>

#include "base/interval_set.h"
#include "group/types.h"
#include "io/device.h"

namespace steadydisk {

// Fails each read that includes one of `unreadable_blocks`, until that block is written.
class MediaErrorDevice final : public Device {
 public:
  MediaErrorDevice(std::unique_ptr<Device> device, IntervalSet& unreadable_blocks)
      : device_(std::move(device)), unreadable_blocks_(unreadable_blocks) {}

  uint64_t get_size() const override { return device_->get_size(); }
  void read(uint64_t offset, Buffer destination, Completion on_done) override {
    if (unreadable_blocks_.intersects(
            {offset / kBlockSize, (offset + destination.size()) / kBlockSize})) {
      on_done = [report = std::move(on_done)](const Result<>&) mutable {
        report(make_error(ErrorCode::kIoError, "unrecovered read error"));
      };
    }
    device_->read(offset, std::move(destination), std::move(on_done));
  }
  void write(uint64_t offset, BufferList buffers, Durability durability,
             Completion on_done) override {
    for (uint64_t end = offset; const Buffer& buffer : buffers) {
      end += buffer.size();
      unreadable_blocks_.erase({offset / kBlockSize, end / kBlockSize});
    }
    device_->write(offset, std::move(buffers), durability, std::move(on_done));
  }
  void flush(Completion on_done) override { device_->flush(std::move(on_done)); }

 private:
  std::unique_ptr<Device> device_;
  IntervalSet& unreadable_blocks_;
};

}  // namespace steadydisk
