#pragma once

#include <cstddef>

namespace steadydisk {

// Starts loading all of `*object` into the cache, so that its misses overlap. It may be null.
// GCC would remove a call that is not inlined, since a prefetch is no side effect.
template <typename T>
[[gnu::always_inline]] inline void prefetch_object(const T* object) {
  constexpr size_t kCacheLineBytes = 64;
  if (object != nullptr) {
    const auto* bytes = reinterpret_cast<const std::byte*>(object);
    for (size_t offset = 0; offset < sizeof(T); offset += kCacheLineBytes) {
      __builtin_prefetch(bytes + offset);
    }
    __builtin_prefetch(bytes + sizeof(T) - 1);
  }
}

}  // namespace steadydisk
