#pragma once

#include <array>
#include <cstddef>
#include <memory>
#include <vector>

#include "base/callback.h"
#include "io/event_loop.h"

namespace steadydisk {

// Keeps kReserveBytes of free heap memory resident. The backlog after a stall needs hundreds of new
// pages at once, and their faults would prolong that stall. So the heap grows in advance, while
// `loop` is idle. It does nothing without tcmalloc. See journal/loop-stalls.md.
class HeapReserve {
 public:
  static constexpr size_t kReserveBytes = size_t{3} << 20;

  explicit HeapReserve(EventLoop& loop);

 private:
  // tcmalloc's unit of growth. It joins new memory with a free span before it, so an allocation
  // that grows the heap can leave nearly its own size untouched.
  static constexpr size_t kChunkBytes = size_t{1} << 20;
  static constexpr size_t kMinFreeBytes = kReserveBytes + kChunkBytes;
  static constexpr size_t kRefillBytes = kMinFreeBytes + 2 * kChunkBytes;
  using Chunk = std::array<std::byte, kChunkBytes>;

  void check_free_bytes();
  void touch_page(size_t offset);

  EventLoop& loop_;
  std::vector<std::unique_ptr<Chunk>> chunks_;  // Held until all have been touched.
  Timer timer_;
  Lifetime lifetime_;
};

}  // namespace steadydisk
