#include "base/buffer.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <memory>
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
    returns_->is_closed = true;
    destroy_returns(*returns_);
    for (const auto& free_list : free_lists_) {
      for (const PooledAllocation* allocation : free_list) {
        delete allocation;
      }
    }
  }

  Allocation* acquire(size_t size) {
    const auto size_class = static_cast<uint32_t>(std::bit_width((size - 1) / kAlignment));
    auto& free_list = free_lists_.at(size_class);
    used_buffer_bytes += kAlignment << size_class;
    if (free_list.empty()) {
      collect_returns();
    }
    if (free_list.empty()) {
      return new PooledAllocation(size_class, returns_);
    }
    Allocation* allocation = free_list.back();
    free_list.pop_back();
    free_bytes_ -= kAlignment << size_class;
    allocation->reference_count = 1;
    return allocation;
  }

  void release(Allocation* released) {
    auto* const allocation = static_cast<PooledAllocation*>(released);
    used_buffer_bytes -= allocation->get_capacity();
    allocation->returns == returns_ ? add_free_allocation(allocation)
                                    : return_allocation(allocation);
  }

 private:
#ifdef __SANITIZE_ADDRESS__
  static constexpr size_t kMaxFreeBytes = 0;  // Reuse would hide use-after-free errors.
#else
  static constexpr size_t kMaxFreeBytes = size_t{32} << 20;
#endif

  struct PooledAllocation;
  // A lock-free stack of the allocations that other threads have released. It outlives its pool.
  struct alignas(64) ReturnStack {
    std::atomic<PooledAllocation*> top = nullptr;
    std::atomic<size_t> size_bytes = 0;
    std::atomic<bool> is_closed = false;
  };
  struct PooledAllocation : Allocation {
    PooledAllocation(uint32_t size_class, std::shared_ptr<ReturnStack> returns)
        : Allocation{static_cast<std::byte*>(operator new(kAlignment << size_class,
                                                          std::align_val_t{kAlignment})),
                     1, size_class},
          returns(std::move(returns)) {}
    PooledAllocation(const PooledAllocation&) = delete;
    PooledAllocation& operator=(const PooledAllocation&) = delete;
    ~PooledAllocation() { operator delete(memory, std::align_val_t{kAlignment}); }

    size_t get_capacity() const { return kAlignment << size_class; }

    std::shared_ptr<ReturnStack> returns;  // Of the pool that has allocated it.
    PooledAllocation* next = nullptr;
  };

  void add_free_allocation(PooledAllocation* allocation) {
    if (free_bytes_ + allocation->get_capacity() > kMaxFreeBytes) {
      delete allocation;
      return;
    }
    free_bytes_ += allocation->get_capacity();
    free_lists_[allocation->size_class].push_back(allocation);
  }

  static void return_allocation(PooledAllocation* allocation) {
    const std::shared_ptr<ReturnStack> returns = allocation->returns;
    if (returns->size_bytes + allocation->get_capacity() > kMaxFreeBytes) {
      delete allocation;
      return;
    }
    returns->size_bytes += allocation->get_capacity();
    allocation->next = returns->top;
    while (!returns->top.compare_exchange_weak(allocation->next, allocation)) {
    }
    if (returns->is_closed) {
      destroy_returns(*returns);
    }
  }

  void collect_returns() {
    size_t size_bytes = 0;
    for (PooledAllocation* next = returns_->top.exchange(nullptr); next != nullptr;) {
      size_bytes += next->get_capacity();
      add_free_allocation(std::exchange(next, next->next));
    }
    returns_->size_bytes -= size_bytes;
  }

  static void destroy_returns(ReturnStack& returns) {
    for (PooledAllocation* next = returns.top.exchange(nullptr); next != nullptr;) {
      delete std::exchange(next, next->next);
    }
  }

  std::array<std::vector<PooledAllocation*>, 24> free_lists_;
  size_t free_bytes_ = 0;
  std::shared_ptr<ReturnStack> returns_ = std::make_shared<ReturnStack>();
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
