#pragma once

#include <algorithm>
#include <optional>

#include "store/persistence/superblock.h"

namespace steadydisk {

// The ring of the checkpoint log. It is the log's whole area, until a split gives half of that to
// the pages of the block maps. The log keeps the half that starts at the block of `split_position`,
// so the split moves no page of a log that starts there and fits that half.
class LogRing {
 public:
  explicit LogRing(const Superblock& superblock)
      : area_(Geometry(superblock.block_count).checkpoint_log),
        split_position_(superblock.log_split_position) {}

  static uint64_t count_split_blocks(const BlockRing& area) { return area.block_count / 2; }

  uint64_t get_block_count() const {
    return split_position_ ? count_split_blocks(area_) : area_.block_count;
  }
  uint64_t get_block(uint64_t position) const {
    return area_.get_block(get_area_position(position));
  }
  // The positions from `position` on whose blocks are adjacent.
  uint64_t count_adjacent_blocks(uint64_t position) const {
    return std::min(get_block_count() - get_offset(position),
                    area_.count_blocks_before_wrap(get_area_position(position)));
  }

 private:
  uint64_t get_offset(uint64_t position) const {
    return (position - split_position_.value_or(0)) % get_block_count();
  }
  uint64_t get_area_position(uint64_t position) const {
    return split_position_.value_or(0) + get_offset(position);
  }

  BlockRing area_;
  std::optional<uint64_t> split_position_;
};

}  // namespace steadydisk
