#pragma once

#include <cstddef>
#include <memory>
#include <mutex>
#include <type_traits>
#include <vector>

namespace steadydisk {

// Asks for huge pages for the aligned part of a region that is not yet in use.
void request_huge_pages(void* memory, size_t size_bytes);

// Allocates the objects of one size. A block map has millions of them: malloc takes
// milliseconds to sort that many free blocks, and its small pages make every lookup miss the TLB.
// Freed objects are reused, and the memory is released only when the process ends.
class MemoryPool {
 public:
  explicit MemoryPool(size_t object_bytes) : object_bytes_(object_bytes) {}
  MemoryPool(const MemoryPool&) = delete;
  MemoryPool& operator=(const MemoryPool&) = delete;
  ~MemoryPool();

  void* allocate_object();
  void free_object(void* object);

 private:
  const size_t object_bytes_;
  std::mutex mutex_;  // Recovery allocates on several threads.
  std::vector<std::byte*> slabs_;
  std::byte* unused_memory_ = nullptr;  // The rest of the last slab.
  size_t unused_bytes_ = 0;
  void* first_free_object_ = nullptr;  // Each free object starts with a pointer to the next.
};

template <typename T>
struct PoolDeleter {
  static MemoryPool& get_pool() {
    static MemoryPool pool(sizeof(T));
    return pool;
  }
  void operator()(T* object) const { get_pool().free_object(object); }
};

template <typename T>
using PooledPointer = std::unique_ptr<T, PoolDeleter<T>>;

// The object is not initialized.
template <typename T>
PooledPointer<T> allocate_pooled() {
  static_assert(std::is_trivial_v<T>);
  return PooledPointer<T>(new (PoolDeleter<T>::get_pool().allocate_object()) T);
}

}  // namespace steadydisk
