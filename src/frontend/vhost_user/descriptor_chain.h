#pragma once

#include <absl/container/inlined_vector.h>

#include "frontend/vhost_user/guest_memory.h"

namespace steadydisk::vhost_user {

// A byte sequence in guest memory. It holds guest addresses, so it survives a new memory table.
class ScatterList {
 public:
  void append_range(GuestRange range) {
    ranges_.push_back(range);
    size_bytes_ += range.size_bytes;
  }
  uint64_t get_size() const { return size_bytes_; }
  size_t get_range_count() const { return ranges_.size(); }

  struct Part {
    size_t size_bytes = 0;
    size_t range_count = 0;
  };
  // The longest part at `offset` within both values of `limit`.
  Part measure_part(uint64_t offset, Part limit) const;

  // The copied bytes must lie within get_size().
  Result<> read_bytes(const GuestMemory& memory, uint64_t offset,
                      std::span<std::byte> destination) const;
  Result<> write_bytes(const GuestMemory& memory, uint64_t offset,
                       std::span<const std::byte> source) const;

 private:
  template <typename Byte, typename Copy>
  Result<> copy_bytes(uint64_t offset, std::span<Byte> bytes, Copy copy) const;

  absl::InlinedVector<GuestRange, 3> ranges_;
  uint64_t size_bytes_ = 0;
};

struct DescriptorChain {
  // An indirect table may be longer than a small queue.
  static constexpr size_t kMaxLength = kMaxQueueSize + 1;

  ScatterList readable;
  ScatterList writable;
};

// Reads each descriptor once, starting at index `head` of `table`, which the guest may be changing.
Result<DescriptorChain> parse_descriptor_chain(const GuestMemory& memory,
                                               std::span<std::byte> table, uint16_t head);

}  // namespace steadydisk::vhost_user
