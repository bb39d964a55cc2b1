#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "group/block_version.h"
#include "store/versions/extent_table.h"

namespace steadydisk {

// A step returns one data block even if that exceeds a limit. It ends between two pages of 8 KiB
// unless one page fills it, so the reads of its last page can exceed `read_count`.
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
  size_t read_count = 0;  // The runs of adjacent slots among `data_versions`, in any order.
};

// The numbers of the extents that `blocks` overlap.
inline Interval get_extent_numbers(BlockRange blocks) {
  return {blocks.first / kBlocksPerExtent, (blocks.get_end() - 1) / kBlocksPerExtent + 1};
}

// The offsets of `blocks` in each of their extents. They lie in one extent, or are whole extents.
inline std::pair<uint32_t, uint32_t> get_extent_offsets(BlockRange blocks) {
  const uint32_t first = blocks.first % kBlocksPerExtent;
  return {first, std::min(first + blocks.count, kBlocksPerExtent)};
}

// The block versions of one replica.
class VersionMap {
 public:
  // Null if the extent of `block` has never had a version.
  const ExtentVersions* find_extent(BlockNumber block) const;
  StoredVersion resolve_block(BlockNumber block, LogIndex as_of_index) const;
  const ExtentTable& get_extents() const { return extents_; }
  const VersionUsage& get_usage() const { return usage_; }

  // The first range at or after `first` that one step can process. It lies in one existing extent,
  // or is the whole extents up to the end of their run.
  std::optional<BlockRange> find_step_range(
      BlockNumber first, size_t retained_count = kRetainedVersionsPerImage) const;
  // Appends the slots of all versions of a range from find_step_range(). Returns the
  // number of entries examined.
  size_t collect_slots(BlockRange blocks, std::vector<Slot>& slots) const;
  // Returns the images of consecutive thin extents from `next_block` on, up to about 4 KiB, and
  // moves `next_block` behind them.
  std::vector<uint64_t> make_thin_images(BlockNumber& next_block) const;
  // With `as_of_index`, it finds only the data versions that resolve_block() returns for it.
  VersionScan scan_versions(const VersionQuery& query, ScanLimits limits, const GroupState& state,
                            std::optional<LogIndex> as_of_index = std::nullopt) const;

  // Calls `function` with the extent of `block`, which it creates if necessary.
  template <typename Function>
  void modify_extent(BlockNumber block, Function function) {
    const uint32_t number = block / kBlocksPerExtent;
    modify_extents({number, number + 1}, function);
  }
  // The same for several extents, with one call for each run. It may add only whole trims.
  template <typename Function>
  void modify_extents(Interval numbers, Function function) {
    while (numbers.begin < numbers.end) {
      ExtentRun* run = extents_.find_run(numbers.begin);
      if (run == nullptr || run->first != numbers.begin || run->end > numbers.end) {
        run = &isolate_run(numbers.begin, numbers.end);
      }
      numbers.begin = run->end;
      const VersionUsage old_usage = run->get_usage();
      function(run->versions);
      usage_.replace_part(old_usage, run->get_usage());
      if (run->versions.has_only_whole_trims()) {
        join_runs_at(run->first);
        if (numbers.begin == numbers.end) {
          join_runs_at(numbers.end);
        }
      }
    }
  }
  // Removes all versions of a range from find_step_range(), and the extent after its last range.
  void erase_range(BlockRange blocks);
  // For a range from find_step_range(). It changes only addresses.
  void compact_memory(BlockRange blocks) {
    const auto [first, end] = get_extent_offsets(blocks);
    extents_.compact_run(blocks.first / kBlocksPerExtent).versions.compact_memory(first, end);
  }

 private:
  // Returns a run that starts at `first` and ends at or before `max_end`.
  ExtentRun& isolate_run(uint32_t first, uint32_t max_end);
  // Ends `run` at `number`, and returns the rest.
  ExtentRun& split_run(ExtentRun& run, uint32_t number);
  // Joins the runs that end and start at `number`, if they have the same versions.
  void join_runs_at(uint32_t number);
  void set_run_end(ExtentRun& run, uint32_t end);
  ExtentRun& create_run(uint32_t first, uint32_t end);
  void erase_run(const ExtentRun& run);

  ExtentTable extents_;
  VersionUsage usage_;
};

}  // namespace steadydisk
