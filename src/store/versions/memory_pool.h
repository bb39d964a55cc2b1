#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <iterator>
#include <memory>
#include <vector>

// The allocator of the block maps, which have millions of objects: malloc takes milliseconds to
// sort that many free blocks, and its small pages make every lookup miss the TLB.
//
// Each span of 12 KiB holds objects of one size class, and an empty span serves any class. Memory
// that a dense volume has freed is therefore available to a thin one. It is returned to the kernel
// only when the process ends. All functions are thread-safe.
namespace steadydisk {

inline constexpr size_t kPoolSpanBytes = size_t{12} << 10;

// The bytes that an allocation of `size_bytes` occupies. The classes are the divisors of a span.
constexpr size_t round_to_size_class(size_t size_bytes) {
  if (size_bytes <= 32) {
    return (size_bytes + 15) / 16 * 16;
  }
  if (size_bytes > kPoolSpanBytes / 2) {
    size_bytes = std::max(size_bytes, kPoolSpanBytes);
  }
  const size_t power = std::bit_ceil(size_bytes);
  return size_bytes <= power / 4 * 3 ? power / 4 * 3 : power;
}

// `size_bytes` is positive. An object that exceeds a span comes from operator new.
void* allocate_pooled_bytes(size_t size_bytes);
// `size_bytes` is in the size class of the allocation.
void free_pooled_bytes(void* object, size_t size_bytes);
// True if a new allocation would fill a hole of another span. Moving every such object leaves each
// size class with one partly used span.
bool should_move_pooled_object(void* object, size_t size_bytes);
// The largest size that the spans in use have had in this process.
size_t get_peak_pooled_bytes();

// While it exists, its thread takes small objects from the pool in batches, and keeps those that it
// frees. The threads of a replay otherwise mostly wait for the pool's lock.
class PoolThreadCache {
 public:
  PoolThreadCache();
  PoolThreadCache(const PoolThreadCache&) = delete;
  PoolThreadCache& operator=(const PoolThreadCache&) = delete;
  ~PoolThreadCache();

  // The unused objects of a size class. Null if this thread does not cache it.
  static std::vector<void*>* find_objects(size_t object_bytes);

 private:
  static constexpr size_t kMaxObjectBytes = 1024;

  PoolThreadCache* outer_cache_;
  std::array<std::vector<void*>, kMaxObjectBytes / round_to_size_class(1) + 1> objects_;
};

// The resident memory of the pool that holds no object.
struct PoolUsage {
  uint64_t fragmented_bytes = 0;  // In spans that are in use, so it serves only their size classes.
  uint64_t empty_span_bytes = 0;
  uint64_t compactable_bytes = 0;  // The part of fragmented_bytes that moving objects removes.
};
PoolUsage get_pool_usage();

// Asks for huge pages for the aligned part of a region that is not yet in use.
void request_huge_pages(void* memory, size_t size_bytes);

// Makes `new` and `delete` of the derived class T use the pool.
template <typename T>
struct PooledObject {
  static void* operator new(size_t size_bytes) { return allocate_pooled_bytes(size_bytes); }
  static void operator delete(void* object) { free_pooled_bytes(object, sizeof(T)); }
};

template <typename T>
struct PoolAllocator {
  using value_type = T;

  PoolAllocator() = default;
  template <typename Other>
  explicit PoolAllocator(const PoolAllocator<Other>& /*other*/) {}

  T* allocate(size_t count) { return static_cast<T*>(allocate_pooled_bytes(count * sizeof(T))); }
  void deallocate(T* objects, size_t count) { free_pooled_bytes(objects, count * sizeof(T)); }
  bool operator==(const PoolAllocator&) const = default;
};

template <typename T>
using PooledVector = std::vector<T, PoolAllocator<T>>;

template <typename T>
size_t count_allocated_bytes(const PooledVector<T>& values) {
  return round_to_size_class(values.capacity() * sizeof(T));
}

// These move an object if should_move_pooled_object() says so. Its size class stays.
template <typename T>
void compact_object(std::unique_ptr<T>& object) {
  if (object && should_move_pooled_object(object.get(), sizeof(T))) {
    object = std::make_unique<T>(std::move(*object));
  }
}

template <typename T>
void compact_vector(PooledVector<T>& values) {
  if (values.capacity() > 0 &&
      should_move_pooled_object(values.data(), values.capacity() * sizeof(T))) {
    PooledVector<T> moved;
    moved.reserve(values.capacity());
    std::ranges::move(values, std::back_inserter(moved));
    values = std::move(moved);
  }
}

}  // namespace steadydisk
