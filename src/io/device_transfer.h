#pragma once

#include "io/device.h"

namespace steadydisk {

// The part of a device operation that is not yet transferred. A flush has no buffers.
struct DeviceTransfer {
  enum class State : uint8_t { kComplete, kNeedsResubmission, kFailed };

  uint64_t offset = 0;
  BufferList buffers;

  uint64_t count_bytes() const;
  // Removes the first `size` bytes, and returns their buffers.
  BufferList take_prefix(uint64_t size);
  // `result` is that of one attempt: the bytes transferred, or a negative errno. EAGAIN, EINTR and
  // a short transfer say nothing about the medium, so only other errors and the end of the file
  // fail.
  State record_result(int64_t result);
};

}  // namespace steadydisk
