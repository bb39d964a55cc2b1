#include "io/device_transfer.h"

#include <cerrno>
#include <utility>

namespace steadydisk {

uint64_t DeviceTransfer::count_bytes() const {
  uint64_t size = 0;
  for (const Buffer& buffer : buffers) {
    size += buffer.size();
  }
  return size;
}

BufferList DeviceTransfer::take_prefix(uint64_t size) {
  offset += size;
  BufferList prefix;
  for (const Buffer& buffer : std::exchange(buffers, {})) {
    const size_t prefix_size = std::min(size, buffer.size());
    size -= prefix_size;
    if (prefix_size > 0) {
      prefix.push_back(buffer.get_slice(0, prefix_size));
    }
    if (prefix_size < buffer.size()) {
      buffers.push_back(buffer.get_slice(prefix_size, buffer.size() - prefix_size));
    }
  }
  return prefix;
}

DeviceTransfer::State DeviceTransfer::record_result(int64_t result) {
  if (std::cmp_equal(result, count_bytes())) {
    return State::kComplete;
  }
  if (result > 0) {
    take_prefix(result);
    return State::kNeedsResubmission;
  }
  return result == -EAGAIN || result == -EINTR ? State::kNeedsResubmission : State::kFailed;
}

}  // namespace steadydisk
