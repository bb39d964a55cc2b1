#include "store/versions/trim_analysis.h"

#include <algorithm>

namespace steadydisk {
namespace {

using Runs = std::span<const std::unique_ptr<ExtentRun>>;

// A write into a run copies its whole trims twice, so wide trims leave it no more than this.
constexpr size_t kMaxWholeTrimCount = 4;
// Snapshots keep runs apart that one wide trim has covered. The next one visits them all again, and
// each tombstone that it merges may cost this many visits.
constexpr size_t kMaxRunsPerTombstone = 8;
// A snapshot retains each partial tombstone that a trim replaces as up to 18 segments. This keeps a
// wide trim's growth near that of the ordinary one for which it was admitted.
constexpr size_t kMaxRetainingRunCount = 4;
// The changes since a snapshot include every hole of a later wide trim. So a group with a
// snapshot widens no trim while it has fewer runs without data than this.
constexpr ptrdiff_t kMinEmptyRunCountUnderSnapshot = 16;

Runs find_overlapping_runs(const ExtentTable& extents, Interval numbers) {
  const Runs runs = Runs(extents.get_runs()).subspan(extents.find_run_index(numbers.begin));
  return {runs.begin(), std::ranges::partition_point(
                            runs, [&](const auto& run) { return run->first < numbers.end; })};
}

bool may_add_whole_trim(const ExtentVersions& extent, const GroupState& state) {
  const std::span<const LogIndex> trims = extent.get_whole_trims();
  return trims.size() < kMaxWholeTrimCount ||
         !state.is_version_retained(trims.back(), kMaxLogIndex + 1);
}

bool retains_partial_trim(const ExtentVersions& extent, const GroupState& state) {
  const std::span<const LogIndex> whole_trims = extent.get_whole_trims();
  return (whole_trims.empty() || extent.get_highest_index() > whole_trims.back()) &&
         extent.is_trim_retaining(0, kBlocksPerExtent, state);
}

// The consecutive runs around the extent of `blocks` that have no data once those are trimmed.
// Empty if that extent keeps any.
Runs find_runs_without_data(const ExtentTable& extents, BlockRange blocks, Interval extent_numbers,
                            const GroupState& state) {
  const Runs runs = extents.get_runs();
  const uint32_t number = blocks.first / kBlocksPerExtent;
  size_t first_index = extents.find_run_index(number);
  size_t end_index = first_index;
  if (const ExtentRun* run = extents.find_run(number)) {
    const auto [first, end] = get_extent_offsets(blocks);
    if (!run->versions.is_emptied_by_trim(first, end, state) ||
        !may_add_whole_trim(run->versions, state)) {
      return {};
    }
    ++end_index;
  }
  size_t retaining_count = 0;
  const auto is_included = [&](const ExtentRun& run) {
    return run.end > extent_numbers.begin && run.first < extent_numbers.end &&
           !run.versions.has_data() && may_add_whole_trim(run.versions, state) &&
           (!retains_partial_trim(run.versions, state) ||
            ++retaining_count <= kMaxRetainingRunCount);
  };
  while (first_index > 0 && is_included(*runs[first_index - 1])) {
    --first_index;
  }
  while (end_index < runs.size() && is_included(*runs[end_index])) {
    ++end_index;
  }
  return runs.subspan(first_index, end_index - first_index);
}

}  // namespace

bool can_trim_free_space(const VersionMap& versions, BlockRange blocks) {
  const Runs runs = find_overlapping_runs(versions.get_extents(), get_extent_numbers(blocks));
  const auto [first, end] = get_extent_offsets(blocks);
  return runs.size() > 1 || (!runs.empty() && runs[0]->versions.can_trim_free_space(first, end));
}

bool is_trim_retaining(const VersionMap& versions, BlockRange blocks, const GroupState& state) {
  return std::ranges::any_of(
      find_overlapping_runs(versions.get_extents(), get_extent_numbers(blocks)),
      [&](const auto& run) {
        const auto [first, end] = get_extent_offsets(blocks);
        // A run with retained versions cannot join the runs that a wide trim creates beside it.
        return run->versions.is_trim_retaining(first, end, state) ||
               (is_several_extents(blocks) && run->versions.count_retained_versions() > 0);
      });
}

BlockRange widen_trim(const VersionMap& versions, BlockRange blocks, Interval extent_numbers,
                      const GroupState& state) {
  const Runs runs = find_runs_without_data(versions.get_extents(), blocks, extent_numbers, state);
  size_t merged_count = 0;
  for (size_t index = 1; index < runs.size(); ++index) {
    merged_count += static_cast<size_t>(runs[index]->versions.get_highest_index() !=
                                        runs[index - 1]->versions.get_highest_index());
  }
  if (merged_count == 0 || runs.size() > merged_count * kMaxRunsPerTombstone) {
    return blocks;
  }
  const auto is_empty = [](const auto& run) { return !run->versions.has_data(); };
  if (!state.snapshots.empty() &&
      std::ranges::count_if(versions.get_extents().get_runs(), is_empty) <
          kMinEmptyRunCountUnderSnapshot) {
    return blocks;
  }
  const uint32_t number = blocks.first / kBlocksPerExtent;
  const auto first = std::clamp<uint32_t>(runs.front()->first, extent_numbers.begin, number);
  const auto end = std::clamp<uint32_t>(runs.back()->end, number + 1, extent_numbers.end);
  return {first * kBlocksPerExtent, (end - first) * kBlocksPerExtent};
}

}  // namespace steadydisk
