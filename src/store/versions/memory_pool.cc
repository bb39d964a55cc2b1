#include "store/versions/memory_pool.h"

#include <sanitizer/asan_interface.h>
#include <sys/mman.h>

#include <new>
#include <utility>

namespace steadydisk {
namespace {

constexpr size_t kHugePageBytes = size_t{2} << 20;
// Objects of 1 and 12 KiB fill it exactly.
constexpr size_t kSlabBytes = 3 * kHugePageBytes;
constexpr std::align_val_t kSlabAlignment{kHugePageBytes};
// A small store keeps small pages, so that it uses only the memory that it touches.
constexpr size_t kSmallPageSlabCount = 4;

}  // namespace

void request_huge_pages(void* memory, size_t size_bytes) {
  if (std::align(kHugePageBytes, kHugePageBytes, memory, size_bytes) != nullptr) {
    madvise(memory, size_bytes - size_bytes % kHugePageBytes, MADV_HUGEPAGE);
  }
}

MemoryPool::~MemoryPool() {
  for (std::byte* slab : slabs_) {
    operator delete(slab, kSlabAlignment);
  }
}

void* MemoryPool::allocate_object() {
  const std::lock_guard lock(mutex_);
  if (first_free_object_ != nullptr) {
    ASAN_UNPOISON_MEMORY_REGION(first_free_object_, object_bytes_);
    return std::exchange(first_free_object_, *static_cast<void**>(first_free_object_));
  }
  if (unused_bytes_ < object_bytes_) {
    unused_memory_ =
        slabs_.emplace_back(static_cast<std::byte*>(operator new(kSlabBytes, kSlabAlignment)));
    unused_bytes_ = kSlabBytes;
    if (slabs_.size() > kSmallPageSlabCount) {
      request_huge_pages(unused_memory_, kSlabBytes);
    }
  }
  unused_bytes_ -= object_bytes_;
  return std::exchange(unused_memory_, unused_memory_ + object_bytes_);
}

void MemoryPool::free_object(void* object) {
  const std::lock_guard lock(mutex_);
  *static_cast<void**>(object) = std::exchange(first_free_object_, object);
  ASAN_POISON_MEMORY_REGION(object, object_bytes_);
}

}  // namespace steadydisk
