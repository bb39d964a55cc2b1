#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <vector>

#include "base/checksum.h"
#include "group/types.h"

namespace steadydisk {

// The number of a device block that holds data. Block 0 holds a superblock, so it means none.
using Slot = uint32_t;
using SlotList = absl::InlinedVector<Slot, 4>;
inline constexpr Slot kNoSlot = 0;

inline constexpr int kLogIndexBits = 54;
inline constexpr LogIndex kMaxLogIndex = (LogIndex{1} << kLogIndexBits) - 1;

// One version of one block. Without a slot it is a tombstone, or no version if `index` is 0.
struct StoredVersion {
  LogIndex index = 0;
  Slot slot = kNoSlot;
  Checksum checksum = 0;

  STEADYDISK_FIELDS(index, slot, checksum)
  bool has_data() const { return slot != kNoSlot; }
};

// A version with its block's offset in the extent. Keys order by offset, then by index.
struct KeyedVersion {
  // An `offset` of kBlocksPerExtent would overflow.
  static uint64_t make_key(uint32_t offset, LogIndex index) {
    return uint64_t{offset} << kLogIndexBits | std::min(index, kMaxLogIndex);
  }
  static KeyedVersion make_from_version(uint32_t offset, const StoredVersion& version) {
    return {make_key(offset, version.index), version.checksum, version.slot};
  }
  static KeyedVersion parse_words(const uint64_t* words) {
    return {words[0], static_cast<Checksum>(words[1]), static_cast<Slot>(words[1] >> 32)};
  }

  uint32_t get_offset() const { return key >> kLogIndexBits; }
  LogIndex get_index() const { return key & kMaxLogIndex; }
  StoredVersion get_version() const { return {get_index(), slot, checksum}; }
  void append_words(std::vector<uint64_t>& words) const {
    words.push_back(key);
    words.push_back(uint64_t{slot} << 32 | checksum);
  }

  uint64_t key;
  Checksum checksum;
  Slot slot;
};

// All versions of a range of one extent, as a checkpoint stores them. A version is the two words
// of a KeyedVersion. In `newest`, a tombstone stands for a run of blocks, whose length replaces the
// checksum. A dense `newest` is instead a 32-bit index, slot and checksum for every block.
struct ExtentImage {
  std::vector<LogIndex> whole_trims;  // Only in the range that starts the extent.
  bool is_newest_dense = false;
  std::vector<uint64_t> newest;
  std::vector<uint64_t> retained;

  STEADYDISK_FIELDS(whole_trims, is_newest_dense, newest, retained)
};

}  // namespace steadydisk
