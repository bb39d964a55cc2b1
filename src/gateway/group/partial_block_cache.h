#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "base/buffer.h"
#include "group/types.h"

namespace steadydisk {

// The committed contents of the blocks that a group's latest sub-block writes changed. Database
// logs rewrite such a block many times. An entry is current only while no write changes it.
class PartialBlockCache {
 public:
  // Null if absent.
  const Buffer* find_block(BlockNumber block) const {
    const auto entry = std::ranges::find(entries_, block, &Entry::block);
    return entry == entries_.end() ? nullptr : &entry->data;
  }

  void insert_block(BlockNumber block, std::span<const std::byte> bytes) {
    erase_blocks({block, 1});
    if (entries_.size() == kCapacity) {
      entries_.erase(entries_.begin());
    }
    entries_.push_back({block, Buffer::copy_from(bytes)});
  }

  void erase_blocks(BlockRange blocks) {
    std::erase_if(entries_, [&](const Entry& entry) { return blocks.overlaps({entry.block, 1}); });
  }

 private:
  static constexpr size_t kCapacity = 8;

  struct Entry {
    BlockNumber block;
    Buffer data;
  };
  std::vector<Entry> entries_;  // Least recently written first.
};

}  // namespace steadydisk
