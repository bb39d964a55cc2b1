#pragma once

#include <optional>

#include "io/device_range.h"
#include "io/event_loop.h"

namespace steadydisk {

// A shard's range of its node's device. A failure in another range can be applied to it, which
// takes the shard's store out of service in the same way.
class ShardDevice final : public Device {
 public:
  ShardDevice(EventLoop& loop, Device& device, DeviceSpan range)
      : loop_(loop), range_(device, range) {}

  // Every later write and flush fails with `error`.
  void fail_writes(Error error) { error_ = std::move(error); }

  uint64_t get_size() const override { return range_.get_size(); }
  uint64_t get_lock_id() const override { return range_.get_lock_id(); }
  void read(uint64_t offset, Buffer destination, Completion on_done) override {
    range_.read(offset, std::move(destination), std::move(on_done));
  }
  void write(uint64_t offset, BufferList buffers, Durability durability,
             Completion on_done) override {
    error_ ? report_error(std::move(on_done))
           : range_.write(offset, std::move(buffers), durability, std::move(on_done));
  }
  void flush(Completion on_done) override {
    error_ ? report_error(std::move(on_done)) : range_.flush(std::move(on_done));
  }

 private:
  void report_error(Completion on_done) {
    loop_.defer(lifetime_.bind(
        [this, on_done = std::move(on_done)]() mutable { on_done(tl::unexpected(*error_)); }));
  }

  EventLoop& loop_;
  DeviceRange range_;
  std::optional<Error> error_;
  Lifetime lifetime_;
};

}  // namespace steadydisk
