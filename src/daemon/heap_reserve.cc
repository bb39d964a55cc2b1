#include "daemon/heap_reserve.h"

#include "daemon/huge_page_heap.h"

namespace steadydisk {
namespace {

constexpr Duration kCheckInterval = 250ms;
constexpr size_t kPageBytes = 4096;

}  // namespace

HeapReserve::HeapReserve(EventLoop& loop) : loop_(loop), timer_(loop) {
  if (has_tcmalloc()) {
    check_free_bytes();
  }
}

void HeapReserve::check_free_bytes() {
  if (get_free_heap_bytes() < kMinFreeBytes) {
    touch_page(0);
  } else {
    timer_.start(kCheckInterval, [this] { check_free_bytes(); });
  }
}

// One page in each iteration, because a fault takes up to 30 us in a virtual machine.
void HeapReserve::touch_page(size_t offset) {
  if (offset == kRefillBytes) {
    chunks_.clear();
    timer_.start(kCheckInterval, [this] { check_free_bytes(); });
    return;
  }
  if (offset % kChunkBytes == 0) {
    chunks_.push_back(std::make_unique_for_overwrite<Chunk>());
  }
  (*chunks_.back())[offset % kChunkBytes] = std::byte{1};
  loop_.run_when_idle(lifetime_.bind([this, offset] { touch_page(offset + kPageBytes); }));
}

}  // namespace steadydisk
