#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <vector>

// A node has too many connections and members for the cache. A message passes through dozens of
// their objects, and would otherwise wait for each one's miss in turn. See
// journal/unbatched-cost.md.
namespace steadydisk {

// GCC would remove a call that is not inlined, since a prefetch is no side effect.
[[gnu::always_inline]] inline void prefetch_bytes(uintptr_t address, size_t size) {
  constexpr size_t kCacheLineBytes = 64;
  for (uintptr_t line = address - address % kCacheLineBytes; line < address + size;
       line += kCacheLineBytes) {
    __builtin_prefetch(reinterpret_cast<const void*>(line));  // NOLINT(performance-no-int-to-ptr)
  }
}

// Starts loading all of `object` into the cache.
[[gnu::always_inline]] inline void prefetch_object(const auto& object) {
  prefetch_bytes(reinterpret_cast<uintptr_t>(&object), sizeof(object));
}

// Memory that is used together. It is only a hint: the memory may be freed while it is listed, and
// a full list ignores additions.
class PrefetchList {
 public:
  void add_bytes(const void* data, size_t size) {
    if (count_ < kCapacity && size > 0) {
      addresses_[count_] = reinterpret_cast<uintptr_t>(data);
      sizes_[count_++] = static_cast<uint16_t>(size);
    }
  }
  void add_object(const auto& object) { add_bytes(&object, sizeof(object)); }
  template <typename T>
  void add_elements(const std::vector<T>& elements) {
    add_bytes(elements.data(), elements.size() * sizeof(T));
  }

  [[gnu::always_inline]] void prefetch_all() const {
    for (size_t index = 0; index < count_; ++index) {
      prefetch_bytes(addresses_[index], sizes_[index]);
    }
  }

 private:
  static constexpr size_t kCapacity = 24;

  uint16_t count_ = 0;
  std::array<uint16_t, kCapacity> sizes_{};
  std::array<uintptr_t, kCapacity> addresses_{};
};

}  // namespace steadydisk
