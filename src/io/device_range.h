#pragma once

#include "io/device.h"

namespace steadydisk {

struct DeviceSpan {
  uint64_t offset = 0;
  uint64_t size = 0;

  uint64_t get_end() const { return offset + size; }
  bool operator==(const DeviceSpan&) const = default;
};

// A part of `device`, which must outlive it. An access outside of the part aborts. Unlike another
// Device, it does not cancel its callbacks when it is destroyed.
class DeviceRange final : public Device {
 public:
  DeviceRange(Device& device, DeviceSpan range);

  uint64_t get_size() const override { return range_.size; }
  uint64_t get_lock_id() const override { return device_.get_lock_id(); }
  void read(uint64_t offset, Buffer destination, Completion on_done) override;
  void write(uint64_t offset, BufferList buffers, Durability durability,
             Completion on_done) override;
  void flush(Completion on_done) override { device_.flush(std::move(on_done)); }

 private:
  uint64_t translate_offset(uint64_t offset, uint64_t size) const;

  Device& device_;
  DeviceSpan range_;
};

}  // namespace steadydisk
