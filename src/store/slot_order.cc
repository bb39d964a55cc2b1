#include "store/slot_order.h"

#include <algorithm>
#include <cstring>
#include <numeric>
#include <tuple>

namespace steadydisk {
namespace {

template <typename GetKey>
BlockOrder sort_indexes(size_t count, GetKey get_key) {
  BlockOrder order(count);
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {}, get_key);
  return order;
}

}  // namespace

BlockOrder make_read_order(std::span<const StoredVersion> versions) {
  return sort_indexes(versions.size(), [&](uint32_t index) { return versions[index].slot; });
}

BlockOrder make_allocation_order(std::span<const BlockVersion> versions) {
  return sort_indexes(versions.size(), [&](uint32_t index) {
    const BlockVersion& version = versions[index];
    const bool is_replaced =
        index + 1 < versions.size() && versions[index + 1].blocks.first == version.blocks.first;
    return std::tuple(is_replaced ? version.index : 0, version.blocks.first, index);
  });
}

Buffer gather_blocks(const Buffer& data, std::span<const uint32_t> order) {
  const auto is_gap = [](uint32_t index, uint32_t next_index) { return next_index != index + 1; };
  if (std::ranges::adjacent_find(order, is_gap) == order.end()) {
    return data.get_slice(order.empty() ? 0 : size_t{order.front()} * kBlockSize,
                          order.size() * kBlockSize);
  }
  Buffer blocks = Buffer::allocate(order.size() * kBlockSize);
  for (size_t index = 0; index < order.size(); ++index) {
    std::memcpy(blocks.data() + index * kBlockSize, data.data() + size_t{order[index]} * kBlockSize,
                kBlockSize);
  }
  return blocks;
}

}  // namespace steadydisk
