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
  bool operator==(const StoredVersion&) const = default;
  bool has_data() const { return slot != kNoSlot; }
};

// The version of the blocks [first, end) of one extent. A version with data has one block.
struct VersionRun {
  uint32_t first = 0;
  uint32_t end = 0;
  StoredVersion version;

  bool empty() const { return first == end; }
  // The run must overlap [range_first, range_end).
  VersionRun get_intersection(uint32_t range_first, uint32_t range_end) const {
    return {std::max(first, range_first), std::min(end, range_end), version};
  }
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
  // The length of a run of tombstones replaces the checksum.
  static KeyedVersion make_from_run(const VersionRun& run) {
    return {make_key(run.first, run.version.index),
            run.version.has_data() ? run.version.checksum : run.end - run.first, run.version.slot};
  }
  static KeyedVersion parse_words(const uint64_t* words) {
    return {words[0], static_cast<Checksum>(words[1]), static_cast<Slot>(words[1] >> 32)};
  }

  uint32_t get_offset() const { return key >> kLogIndexBits; }
  LogIndex get_index() const { return key & kMaxLogIndex; }
  StoredVersion get_version() const { return {get_index(), slot, checksum}; }
  // The inverse of make_from_run().
  VersionRun get_run() const {
    return slot != kNoSlot ? VersionRun{get_offset(), get_offset() + 1, get_version()}
                           : VersionRun{get_offset(), get_offset() + checksum, {get_index()}};
  }
  void append_words(std::vector<uint64_t>& words) const {
    words.push_back(key);
    words.push_back(uint64_t{slot} << 32 | checksum);
  }

  uint64_t key;
  Checksum checksum;
  Slot slot;
};

// The versions of a range of one extent other than its RetainedTrims, as a checkpoint stores them.
// A version is the two words of a KeyedVersion, which in `newest` is made from a run. A dense
// `newest` is instead a 32-bit index, slot and checksum for every block.
struct ExtentImage {
  std::vector<LogIndex> whole_trims;  // Only in the range that starts the extent.
  bool is_newest_dense = false;
  std::vector<uint64_t> newest;
  std::vector<uint64_t> retained;

  STEADYDISK_FIELDS(whole_trims, is_newest_dense, newest, retained)
};

}  // namespace steadydisk
