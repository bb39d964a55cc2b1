#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "group/block_version.h"
#include "store/versions/extent_table.h"

namespace steadydisk {

// A step returns one data block even if that exceeds a limit.
struct ScanLimits {
  size_t data_block_count = 0;
  size_t read_count = 0;
};

// The result of VersionMap::scan_versions().
struct VersionScan {
  std::vector<BlockVersion> versions;
  std::vector<StoredVersion> data_versions;  // One for each of `versions` that is not a tombstone.
  VersionCursor next;
  size_t visited_count = 0;
  size_t read_count = 0;  // The runs of adjacent slots in `data_versions`.
};

// The block versions of one replica.
class VersionMap {
 public:
  // Null if the extent of `block` has never had a version.
  const ExtentVersions* find_extent(BlockNumber block) const;
  StoredVersion resolve_block(BlockNumber block, LogIndex as_of_index) const;
  const VersionUsage& get_usage() const { return usage_; }

  // The first range at or after `first` that one step can process, in an existing extent.
  std::optional<BlockRange> find_step_range(
      BlockNumber first, size_t retained_count = kRetainedVersionsPerImage) const;
  // Appends the slots of all versions of `blocks`, which lie in an existing extent. Returns the
  // number of entries examined.
  size_t collect_slots(BlockRange blocks, std::vector<Slot>& slots) const;
  // Returns the images of consecutive thin extents from `next_block` on, up to about 4 KiB, and
  // moves `next_block` behind them.
  std::vector<uint64_t> make_thin_images(BlockNumber& next_block) const;
  VersionScan scan_versions(const VersionQuery& query, ScanLimits limits,
                            const GroupState& state) const;

  // Calls `function` with the extent of `block`, which it creates if necessary.
  template <typename Function>
  void modify_extent(BlockNumber block, Function function) {
    ExtentVersions* extent = extents_.find_extent(block / kBlocksPerExtent);
    if (extent == nullptr) {
      extent = &create_extent(block / kBlocksPerExtent);
    }
    const VersionUsage old_usage = extent->get_usage();
    function(*extent);
    usage_.replace_part(old_usage, extent->get_usage());
  }
  // Removes all versions of a range from find_step_range(), and the extent after its last range.
  void erase_range(BlockRange blocks);

 private:
  ExtentVersions& create_extent(uint32_t number);

  ExtentTable extents_;
  VersionUsage usage_;
};

}  // namespace steadydisk
