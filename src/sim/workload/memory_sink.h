#pragma once

#include <vector>

#include "base/buffer.h"
#include "volume/read_sink.h"

namespace steadydisk::sim {

// A ReadSink that refuses one in seven parts, as a guest's does after a change of its memory.
class MemorySink final : public ReadSink {
 public:
  MemorySink(size_t size_bytes, uint64_t seed) : data_(Buffer::allocate(size_bytes)), seed_(seed) {}

  bool try_write(uint64_t offset, std::span<const std::byte> bytes) const override {
    if ((seed_ + offset) % 7 == 0) {
      return false;
    }
    std::ranges::copy(bytes, data_.get_slice(offset, bytes.size()).data());
    return true;
  }

  // Replaces each empty buffer of a read's result with the bytes that the sink has received.
  void complete_result(std::vector<Buffer>& buffers) const {
    uint64_t offset = 0;
    for (Buffer& buffer : buffers) {
      if (buffer.empty()) {
        buffer = data_.get_slice(offset, get_written_size(offset));
      }
      offset += buffer.size();
    }
  }

 private:
  Buffer data_;
  uint64_t seed_;
};

}  // namespace steadydisk::sim
