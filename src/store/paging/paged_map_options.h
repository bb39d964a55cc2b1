#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

namespace steadydisk {

// Only tests and benchmarks change these. None is part of the format.
struct PagedMapOptions {
  // The cache gets at most what the memory budget leaves.
  std::optional<uint64_t> max_cache_bytes;
  // The buffered versions above which flushes start. More of them save device writes, and lengthen
  // a start. The default follows the store's size.
  std::optional<uint64_t> buffer_slot_count;
  // A smaller extent stays in memory, because a page takes whole blocks.
  size_t min_page_bytes = 2048;
};

}  // namespace steadydisk
