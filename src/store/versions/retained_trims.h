#pragma once

#include <absl/functional/function_ref.h>

#include <bitset>

#include "group/group_state.h"
#include "store/versions/retained_versions.h"

namespace steadydisk {

// The trimmed ranges of one extent that have been replaced, and that a snapshot may retain.
//
// They form a segment tree. A segment has 2^n blocks, at least 2, and starts at a multiple of its
// size, so a range is at most 16 segments and 2 single blocks. A block lies in 10 segments, which
// bounds a lookup whatever the number of snapshots and trims.
class RetainedTrims : public PooledObject<RetainedTrims> {
 public:
  struct Trim {
    uint32_t first = 0;
    uint32_t end = 0;
    LogIndex index = 0;
    // Every block has a later version at or below this index. If versions arrive out of order, it
    // can be too high, and the trim is then kept for more snapshots than those that read it.
    LogIndex successor_index = 0;

    bool is_needed(const GroupState& state) const {
      return state.is_version_retained(index, successor_index);
    }
  };

  // The end of the largest segment or single block that starts at `first` and fits below `end`.
  static uint32_t get_segment_end(uint32_t first, uint32_t end);

  size_t size() const { return trims_.size(); }
  size_t get_memory_bytes() const {
    return round_to_size_class(sizeof(RetainedTrims)) + trims_.get_memory_bytes();
  }
  // The next two search the trims that contain the segment or single block [first, end).
  // The highest index at or below `as_of_index`, or 0.
  LogIndex find_last_index(uint32_t first, uint32_t end, LogIndex as_of_index) const;
  // The lowest index above `index`, or `max_index` if that is lower.
  LogIndex find_next_index(uint32_t first, uint32_t end, LogIndex index, LogIndex max_index) const;
  // The first offset in [first, end) at which a trim starts, or `end`.
  uint32_t find_next_start(uint32_t first, uint32_t end) const;
  // Visits the trims of `offset` that start at or after `min_first`.
  void visit_trims(uint32_t offset, uint32_t min_first,
                   absl::FunctionRef<void(const Trim&)> visitor) const;

  // `trim` is one segment. It drops the segment's previous trim if that is then unneeded.
  void insert_trim(const Trim& trim, const GroupState& state);

  // The remaining methods work in steps. A trim belongs to the range that holds its last block.

  // The end of the range from `first` that has about `trim_count` trims.
  uint32_t find_step_end(uint32_t first, size_t trim_count) const;
  bool has_unneeded_trim(uint32_t first, uint32_t end, const GroupState& state) const;
  void reclaim_trims(uint32_t first, uint32_t end, const GroupState& state);
  // The trims that contain both `offset` and the block before it.
  size_t count_crossing_trims(uint32_t offset) const;
  // Two words for each trim: a key with its segment's number as the offset, and its successor. It
  // includes the trims that cross `end`, without which a replay would keep versions that they
  // replace.
  std::vector<uint64_t> make_image(uint32_t first, uint32_t end) const;
  // Adds the trims of `words`. False if they are malformed.
  [[nodiscard]] bool load_image(std::span<const uint64_t> words);
  void compact_memory(uint32_t first, uint32_t end) {
    trims_.compact_memory(find_range_start(first), find_range_start(end));
  }

 private:
  void visit_crossing_spans(uint32_t offset,
                            absl::FunctionRef<void(std::span<const KeyedVersion>)> visitor) const;
  void store_trim(const Trim& trim);
  RetainedVersions::Iterator find_range_start(uint32_t first) const;

  // The offset of a key is a segment's number, and the other word is the successor index.
  RetainedVersions trims_;
  std::bitset<kBlocksPerExtent> used_segments_;  // By number. A lookup skips the others.
};

}  // namespace steadydisk
