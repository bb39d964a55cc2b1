#include "base/buffer.h"

#include <algorithm>
#include <array>
#include <bit>
#include <new>
#include <vector>

#include "base/buffer_usage.h"
#include "base/check.h"

namespace steadydisk {
namespace {

thread_local size_t used_buffer_bytes = 0;

}  // namespace

size_t get_used_buffer_bytes() { return used_buffer_bytes; }

// Per-thread free lists, one for each power-of-two size.
class Buffer::Pool {
 public:
  static Pool& get_instance() {
    thread_local Pool pool;
    return pool;
  }

  ~Pool() {
    for (const auto& free_list : free_lists_) {
      std::ranges::for_each(free_list, destroy_allocation);
    }
  }

  Allocation* acquire(size_t size) {
    const auto size_class = static_cast<uint32_t>(std::bit_width((size - 1) / kAlignment));
    auto& free_list = free_lists_.at(size_class);
    used_buffer_bytes += kAlignment << size_class;
    if (free_list.empty()) {
      void* memory = operator new(kAlignment << size_class, std::align_val_t{kAlignment});
      return new Allocation{static_cast<std::byte*>(memory), 1, size_class};
    }
    Allocation* allocation = free_list.back();
    free_list.pop_back();
    free_bytes_ -= kAlignment << size_class;
    allocation->reference_count = 1;
    return allocation;
  }

  void release(Allocation* allocation) {
    const size_t capacity = kAlignment << allocation->size_class;
    used_buffer_bytes -= capacity;
    if (free_bytes_ + capacity > kMaxFreeBytes) {
      destroy_allocation(allocation);
      return;
    }
    free_bytes_ += capacity;
    free_lists_[allocation->size_class].push_back(allocation);
  }

 private:
#ifdef __SANITIZE_ADDRESS__
  static constexpr size_t kMaxFreeBytes = 0;  // Reuse would hide use-after-free errors.
#else
  static constexpr size_t kMaxFreeBytes = size_t{32} << 20;
#endif

  static void destroy_allocation(Allocation* allocation) {
    operator delete(allocation->memory, std::align_val_t{kAlignment});
    delete allocation;
  }

  std::array<std::vector<Allocation*>, 24> free_lists_;
  size_t free_bytes_ = 0;
};

Buffer Buffer::allocate(size_t size) {
  Buffer buffer;
  if (size > 0) {
    buffer.allocation_ = Pool::get_instance().acquire(size);
    buffer.data_ = buffer.allocation_->memory;
    buffer.size_ = size;
  }
  return buffer;
}

Buffer Buffer::allocate_zeroed(size_t size) {
  Buffer buffer = allocate(size);
  std::ranges::fill(buffer.get_bytes(), std::byte{0});
  return buffer;
}

Buffer Buffer::copy_from(std::span<const std::byte> bytes) {
  Buffer buffer = allocate(bytes.size());
  std::copy(bytes.begin(), bytes.end(), buffer.data());
  return buffer;
}

Buffer Buffer::get_slice(size_t offset, size_t size) const {
  STEADYDISK_CHECK(offset <= size_ && size <= size_ - offset, "offset={} size={} buffer_size={}",
                   offset, size, size_);
  Buffer slice = *this;
  slice.data_ += offset;
  slice.size_ = size;
  return slice;
}

void Buffer::release_allocation(Allocation* allocation) {
  Pool::get_instance().release(allocation);
}

}  // namespace steadydisk
