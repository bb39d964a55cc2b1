#pragma once

#include <functional>
#include <memory>

#include "io/device.h"

namespace steadydisk {

// Fails each read of `device` for whose offset `should_fail` returns true.
class ReadErrorDevice final : public Device {
 public:
  ReadErrorDevice(std::unique_ptr<Device> device, std::function<bool(uint64_t)> should_fail)
      : device_(std::move(device)), should_fail_(std::move(should_fail)) {}

  uint64_t get_size() const override { return device_->get_size(); }
  void read(uint64_t offset, Buffer destination, Completion on_done) override {
    if (should_fail_(offset)) {
      on_done = [offset, report = std::move(on_done)](const Result<>&) mutable {
        report(make_error(ErrorCode::kIoError, "injected read error at offset={}", offset));
      };
    }
    device_->read(offset, std::move(destination), std::move(on_done));
  }
  void write(uint64_t offset, BufferList buffers, Durability durability,
             Completion on_done) override {
    device_->write(offset, std::move(buffers), durability, std::move(on_done));
  }
  void flush(Completion on_done) override { device_->flush(std::move(on_done)); }

 private:
  std::unique_ptr<Device> device_;
  std::function<bool(uint64_t)> should_fail_;
};

}  // namespace steadydisk
