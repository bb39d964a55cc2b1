#include "store/versions/change_scan.h"

#include <algorithm>

namespace steadydisk {
namespace {

constexpr size_t kMaxExtentsPerScan = 4;
constexpr size_t kMaxIntervalsPerScan = 512;

// Collects ascending blocks, with one insertion for each run.
class RunBuilder {
 public:
  explicit RunBuilder(IntervalSet& output) : output_(output) {}
  ~RunBuilder() { output_.insert(run_); }

  void add_block(BlockNumber block) {
    if (block != run_.end) {
      output_.insert(run_);
      run_.begin = block;
    }
    run_.end = block + 1;
  }

 private:
  IntervalSet& output_;
  Interval run_;
};

void scan_extent(const ExtentVersions& extent, Interval blocks, const ChangeQuery& query,
                 BlockNumber base_end, BlockChanges& changes) {
  RunBuilder changed_blocks(changes.changed_blocks);
  RunBuilder data_blocks(changes.data_blocks);
  for (BlockNumber block = blocks.begin; block < blocks.end; ++block) {
    const uint32_t offset = block % kBlocksPerExtent;
    const StoredVersion version = extent.resolve_block(offset, query.as_of_index);
    if (version.index <= query.base_index ||
        (query.replaced_by_index &&
         extent.resolve_block(offset, *query.replaced_by_index).index == version.index)) {
      continue;
    }
    if (!version.has_data() && !query.includes_all_tombstones) {
      const StoredVersion base_version = extent.resolve_block(offset, query.base_index);
      if (!base_version.has_data() && (base_version.index != 0 || block < base_end)) {
        continue;
      }
    }
    changed_blocks.add_block(block);
    if (version.has_data()) {
      data_blocks.add_block(block);
    }
  }
}

}  // namespace

BlockChanges scan_changes(const VersionMap& versions, const ChangeQuery& query,
                          BlockNumber base_end) {
  BlockChanges changes{.end_block = query.blocks.first};
  const LogIndex threshold = query.replaced_by_index ? query.as_of_index : query.base_index;
  for (size_t extent_count = 0; changes.end_block < query.blocks.get_end();) {
    const BlockNumber first = changes.end_block;
    const BlockNumber end =
        std::min(query.blocks.get_end(), (first / kBlocksPerExtent + 1) * kBlocksPerExtent);
    const ExtentVersions* extent = versions.find_extent(first);
    const bool has_newer_version = extent != nullptr && extent->get_highest_index() > threshold;
    if (has_newer_version && query.includes_all_tombstones && extent->has_only_whole_trims()) {
      if (changes.changed_blocks.get_intervals().size() > kMaxIntervalsPerScan) {
        break;
      }
      if (extent->resolve_block(0, query.as_of_index).index > query.base_index) {
        changes.changed_blocks.insert({first, end});
      }
    } else if (has_newer_version &&
               (query.includes_all_tombstones || extent->has_data() || end > base_end)) {
      if (++extent_count > kMaxExtentsPerScan ||
          changes.changed_blocks.get_intervals().size() +
                  changes.data_blocks.get_intervals().size() >
              kMaxIntervalsPerScan) {
        break;
      }
      scan_extent(*extent, {first, end}, query, base_end, changes);
    }
    changes.end_block = end;
  }
  return changes;
}

}  // namespace steadydisk
