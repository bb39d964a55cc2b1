#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>

#include "base/buffer.h"
#include "base/callback.h"
#include "base/result.h"

namespace steadydisk {

using BufferList = absl::InlinedVector<Buffer, 2>;

// A fixed-size block device. Offsets, sizes and buffer addresses are multiples of
// kDeviceBlockSize. Concurrent operations complete in any order. After a power loss, each 512-byte
// sector of a write that was not yet durable holds its old or its new contents, or is garbled.
// Destroying the device cancels its callbacks; buffers stay referenced until the I/O has ended.
class Device {
 public:
  static constexpr size_t kDeviceBlockSize = 4096;
  static constexpr size_t kMaxBuffersPerWrite = 256;

  enum class Durability : uint8_t {
    kVolatile,  // Durable only after a flush that starts after this write completes.
    kDurable,   // Durable on completion. It says nothing about other writes.
  };
  using Completion = Callback<Result<>>;

  virtual ~Device() = default;

  virtual uint64_t get_size() const = 0;
  // Names the lock that this object holds. No two open devices have the same storage and lock id,
  // but another path to that storage has another lock.
  virtual uint64_t get_lock_id() const { return 0; }
  virtual void read(uint64_t offset, Buffer destination, Completion on_done) = 0;
  // Writes the concatenation of `buffers` as one device operation.
  virtual void write(uint64_t offset, BufferList buffers, Durability durability,
                     Completion on_done) = 0;
  virtual void flush(Completion on_done) = 0;
};

}  // namespace steadydisk
