#pragma once

#include <optional>

#include "base/interval_set.h"
#include "group/types.h"

namespace steadydisk {

// Selects the blocks whose newest version at or below `as_of_index` is above `base_index`.
struct ChangeQuery {
  BlockRange blocks;  // May span extents.
  LogIndex base_index = 0;
  LogIndex as_of_index = 0;  // The applied index, or that of a live snapshot.
  // If set, only versions that had been replaced by this index match. It is the applied index, or
  // that of a live snapshot.
  std::optional<LogIndex> replaced_by_index;
  // If false, a block that is a hole at both indexes does not match. If true, every tombstone above
  // `base_index` matches, because it may have replaced a write that is also above it.
  bool includes_all_tombstones = false;
};

// The answer for a nonempty prefix of a ChangeQuery's blocks.
struct BlockChanges {
  BlockNumber end_block = 0;
  IntervalSet changed_blocks;
  IntervalSet data_blocks;  // The changed blocks that were not trimmed.

  STEADYDISK_FIELDS(end_block, changed_blocks, data_blocks)

  // Checks an answer received from the network.
  bool is_valid(BlockRange requested) const {
    return end_block > requested.first && end_block <= requested.get_end() &&
           changed_blocks.is_valid() && data_blocks.is_valid() &&
           IntervalSet{{requested.first, end_block}}.contains_all(changed_blocks) &&
           changed_blocks.contains_all(data_blocks);
  }
};

}  // namespace steadydisk
