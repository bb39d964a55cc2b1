#pragma once

#include <compare>
#include <span>
#include <vector>

#include "base/buffer.h"
#include "base/checksum.h"
#include "base/interval_set.h"
#include "group/types.h"

namespace steadydisk {

// What the committed entry at `index` wrote: one block of data, or a run of tombstones in one
// extent.
struct BlockVersion {
  BlockRange blocks;
  LogIndex index = 0;
  bool is_tombstone = false;
  Checksum checksum = 0;  // Zero for tombstones.

  STEADYDISK_FIELDS(blocks, index, is_tombstone, checksum)
  bool operator==(const BlockVersion&) const = default;
};

// A position in a scan of a group's versions, which is ordered by block, then by index. It means
// the same on every member, so a scan can continue from another source.
struct VersionCursor {
  BlockNumber block = 0;
  LogIndex index = 0;

  STEADYDISK_FIELDS(block, index)
  auto operator<=>(const VersionCursor&) const = default;
};

// One step of a scan: the current and retained versions at or after `start`, below `end_block`,
// whose index is in `indexes`.
struct VersionQuery {
  IntervalSet indexes;
  VersionCursor start;
  BlockNumber end_block = kBlocksPerGroup;
  uint32_t max_data_blocks = kMaxTransferBlocks;  // From 1 to kMaxTransferBlocks.

  STEADYDISK_FIELDS(indexes, start, end_block, max_data_blocks)

  static VersionQuery make_single(VersionCursor version) {
    return {{{version.index, version.index + 1}}, version, version.block + 1};
  }
};

struct VersionBatch {
  std::vector<BlockVersion> versions;
  // Every matching version from `start` up to this cursor has been returned. It is always above
  // `start`. The scan is finished when `next.block` reaches the query's `end_block`.
  VersionCursor next;
  // One block for each version that is not a tombstone, in the order of `versions`.
  Buffer data;

  STEADYDISK_FIELDS(versions, next, data)

  // Checks a batch received from the network, including its data against its checksums.
  bool is_valid() const;
  // Appends each of `corrupt_versions` with data that fails its checksum. A store that merges such
  // a placeholder holds the version as a corrupt one, so it never returns an older version instead.
  void append_placeholders(std::span<const BlockVersion> corrupt_versions);
};

}  // namespace steadydisk
