#include "store/versions/version_map.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "base/check.h"
#include "store/versions/thin_image.h"

namespace steadydisk {
namespace {

constexpr size_t kMaxVisitsPerScan = 4096;
constexpr size_t kMaxVersionsPerScan = 256;
// The receiver merges a partial trim block by block if the extent is dense or has replaced it.
constexpr size_t kMaxTrimmedBlocksPerScan = size_t{16} * kBlocksPerExtent;
constexpr size_t kThinImageWordsPerStep = 512;
// The receiver gives adjacent slots only to the blocks of one step.
constexpr BlockNumber kBlocksPerPage = 2;

// Builds one VersionScan, extent by extent.
class VersionScanner {
 public:
  VersionScanner(const VersionQuery& query, ScanLimits limits, const GroupState& state,
                 std::optional<LogIndex> as_of_index)
      : query_(query), limits_(limits), state_(state), as_of_index_(as_of_index) {}

  // Scans from `start` to `end_block`, both in `extent`. Returns false if the step is full.
  bool scan_extent(const ExtentVersions& extent, VersionCursor start, BlockNumber end_block) {
    if (is_full()) {
      scan_.next = start;
      return false;
    }
    if (!query_.indexes.intersects({0, extent.get_highest_index() + 1})) {
      ++scan_.visited_count;
      return true;
    }
    const BlockNumber base = start.block - start.block % kBlocksPerExtent;
    for (const LogIndex index : extent.get_whole_trims()) {
      if (!as_of_index_ && query_.indexes.contains(index) &&
          extent.is_whole_trim_needed(index, state_)) {
        scan_.versions.push_back({{base, kBlocksPerExtent}, index, true});
      }
    }
    tombstone_runs_.clear();
    // The retained trims cut the blocks into ranges, each of which only its first block's trims
    // overlap. A step that starts inside a trim repeats it, as another source may have begun the
    // scan.
    const RetainedTrims* trims = as_of_index_ ? nullptr : extent.get_retained_trims();
    const uint32_t end = end_block - base;
    for (uint32_t first = start.block - base, min_first = 0; first < end; min_first = first) {
      if (trims != nullptr) {
        if (min_first > 0 && is_full()) {
          scan_.next = {base + first, 0};
          return false;
        }
        add_retained_trims(*trims, base + first, min_first);
      }
      // The trims at the cursor do not count, or many snapshots would leave one version a step.
      if (scan_.visited_count == 0) {
        max_version_count_ += scan_.versions.size();
        trimmed_block_count_ = 0;
      }
      const uint32_t range_end = trims != nullptr ? trims->find_next_start(first + 1, end) : end;
      if (!extent.visit_versions(
              first, std::exchange(start.index, 0), range_end,
              [&](const VersionRun& run) { return visit_run(extent, base, run); })) {
        return false;
      }
      ++scan_.visited_count;
      first = range_end;
    }
    return true;
  }

  VersionScan& get_scan() { return scan_; }

 private:
  // The scan's sizes before the first data version of a page.
  struct PageStart {
    BlockNumber block = 0;
    size_t version_count = 0;
    size_t data_version_count = 0;
    size_t read_count = 0;
  };

  // Never true before the first visit, so that the cursor advances.
  bool is_full() const {
    return scan_.visited_count >= kMaxVisitsPerScan ||
           (scan_.visited_count > 0 && (scan_.versions.size() >= max_version_count_ ||
                                        trimmed_block_count_ >= kMaxTrimmedBlocksPerScan));
  }

  void add_retained_trims(const RetainedTrims& trims, BlockNumber block, uint32_t min_first) {
    const uint32_t offset = block % kBlocksPerExtent;
    trims.visit_trims(offset, min_first, [&](const RetainedTrims::Trim& trim) {
      if (query_.indexes.contains(trim.index) && trim.is_needed(state_)) {
        add_version({block - offset + trim.first, trim.end - trim.first}, {trim.index});
      }
    });
  }

  bool is_selected(const ExtentVersions& extent, const VersionRun& run) const {
    const LogIndex index = run.version.index;
    return query_.indexes.contains(index) &&
           (as_of_index_ ? run.version.has_data() &&
                               extent.resolve_block(run.first, *as_of_index_).index == index
                         : extent.is_version_needed(run.first, index, state_));
  }

  // Returns false if the step is full. `base` is the first block of `extent`.
  bool visit_run(const ExtentVersions& extent, BlockNumber base, const VersionRun& run) {
    scan_.next = {base + run.first, run.version.index};
    if (is_full() || (is_selected(extent, run) &&
                      !add_version({base + run.first, run.end - run.first}, run.version))) {
      return false;
    }
    ++scan_.visited_count;
    return true;
  }

  bool add_version(BlockRange blocks, const StoredVersion& version) {
    if (!version.has_data()) {
      trimmed_block_count_ += blocks.count;
      const auto [run, is_new] = tombstone_runs_.try_emplace(version.index);
      if (!is_new && scan_.versions[run->second].blocks.get_end() == blocks.first) {
        scan_.versions[run->second].blocks.count += blocks.count;
        return true;
      }
      run->second = scan_.versions.size();
    } else if (!add_data_version(blocks.first, version)) {
      return false;
    }
    scan_.versions.push_back({blocks, version.index, !version.has_data(), version.checksum});
    return true;
  }

  bool add_data_version(BlockNumber block, const StoredVersion& version) {
    std::vector<StoredVersion>& data = scan_.data_versions;
    const size_t neighbor_count = std::ranges::count_if(data, [&](const StoredVersion& other) {
      return other.slot + 1 == version.slot || other.slot == version.slot + 1;
    });
    const BlockNumber page_block = block - block % kBlocksPerPage;
    if (data.empty() || page_block != page_start_.block) {
      if (!data.empty() && neighbor_count == 0 && scan_.read_count >= limits_.read_count) {
        return false;
      }
      page_start_ = {page_block, scan_.versions.size(), data.size(), scan_.read_count};
    }
    if (!data.empty() && data.size() >= limits_.data_block_count) {
      remove_partial_page();
      return false;
    }
    scan_.read_count = scan_.read_count + 1 - neighbor_count;
    data.push_back(version);
    return true;
  }

  // Leaves the last page to the next step, unless it is the only one.
  void remove_partial_page() {
    if (page_start_.data_version_count == 0 ||
        page_start_.data_version_count == scan_.data_versions.size()) {
      return;
    }
    const BlockVersion& first = scan_.versions[page_start_.version_count];
    scan_.next = {first.blocks.first, first.index};
    scan_.versions.resize(page_start_.version_count);
    scan_.data_versions.resize(page_start_.data_version_count);
    scan_.read_count = page_start_.read_count;
  }

  const VersionQuery& query_;
  const ScanLimits limits_;
  const GroupState& state_;
  const std::optional<LogIndex> as_of_index_;
  VersionScan scan_;
  PageStart page_start_;  // Of the last data version.
  size_t max_version_count_ = kMaxVersionsPerScan;
  size_t trimmed_block_count_ = 0;                        // Without whole trims.
  absl::flat_hash_map<LogIndex, size_t> tombstone_runs_;  // The last run of each index.
};

}  // namespace

const ExtentVersions* VersionMap::find_extent(BlockNumber block) const {
  const ExtentRun* run = extents_.find_run(block / kBlocksPerExtent);
  return run != nullptr ? &run->versions : nullptr;
}

StoredVersion VersionMap::resolve_block(BlockNumber block, LogIndex as_of_index) const {
  const ExtentVersions* extent = find_extent(block);
  return extent != nullptr ? extent->resolve_block(block % kBlocksPerExtent, as_of_index)
                           : StoredVersion{};
}

std::optional<BlockRange> VersionMap::find_step_range(BlockNumber first,
                                                      size_t retained_count) const {
  first = std::max(first, extents_.find_next_number(first / kBlocksPerExtent) * kBlocksPerExtent);
  if (first >= kBlocksPerGroup) {
    return std::nullopt;
  }
  const uint32_t offset = first % kBlocksPerExtent;
  const ExtentRun& run = *extents_.find_run(first / kBlocksPerExtent);
  if (offset == 0 && run.end > run.first + 1) {
    return BlockRange{first, run.end * kBlocksPerExtent - first};
  }
  return BlockRange{first, run.versions.find_step_end(offset, retained_count) - offset};
}

size_t VersionMap::collect_slots(BlockRange blocks, std::vector<Slot>& slots) const {
  const auto [first, end] = get_extent_offsets(blocks);
  return find_extent(blocks.first)->collect_slots(first, end, slots);
}

std::vector<uint64_t> VersionMap::make_thin_images(BlockNumber& next_block) const {
  std::vector<uint64_t> words;
  for (auto blocks = find_step_range(next_block);
       blocks && blocks->count >= kBlocksPerExtent && find_extent(blocks->first)->is_thin() &&
       words.size() < kThinImageWordsPerStep;
       blocks = find_step_range(next_block)) {
    append_thin_image(get_extent_numbers(*blocks),
                      find_extent(blocks->first)->make_image(0, kBlocksPerExtent), words);
    next_block = blocks->get_end();
  }
  return words;
}

VersionScan VersionMap::scan_versions(const VersionQuery& query, ScanLimits limits,
                                      const GroupState& state,
                                      std::optional<LogIndex> as_of_index) const {
  VersionScanner scanner(query, limits, state, as_of_index);
  const BlockNumber end_block = std::min(query.end_block, kBlocksPerGroup);
  for (uint32_t number = extents_.find_next_number(query.start.block / kBlocksPerExtent);
       std::max(number * kBlocksPerExtent, query.start.block) < end_block;
       number = extents_.find_next_number(number + 1)) {
    const BlockNumber base = number * kBlocksPerExtent;
    if (!scanner.scan_extent(*find_extent(base), std::max(query.start, {base, 0}),
                             std::min(base + kBlocksPerExtent, end_block))) {
      return std::move(scanner.get_scan());
    }
  }
  scanner.get_scan().next = std::max(VersionCursor{query.end_block, 0},
                                     VersionCursor{query.start.block, query.start.index + 1});
  return std::move(scanner.get_scan());
}

void VersionMap::erase_range(BlockRange blocks) {
  const uint32_t offset = blocks.first % kBlocksPerExtent;
  if (offset + blocks.count < kBlocksPerExtent) {
    modify_extent(blocks.first, [&](ExtentVersions& extent) {
      extent.erase_versions(offset, offset + blocks.count);
    });
    return;
  }
  erase_run(*extents_.find_run(blocks.first / kBlocksPerExtent));
}

ExtentRun& VersionMap::isolate_run(uint32_t first, uint32_t max_end) {
  ExtentRun* run = extents_.find_run(first);
  if (run == nullptr) {
    return create_run(first, std::min(max_end, extents_.find_next_number(first)));
  }
  if (run->first < first) {
    run = &split_run(*run, first);
  }
  if (run->end > max_end) {
    split_run(*run, max_end);
  }
  return *run;
}

ExtentRun& VersionMap::split_run(ExtentRun& run, uint32_t number) {
  const uint32_t end = run.end;
  set_run_end(run, number);
  ExtentRun& rest = create_run(number, end);
  const VersionUsage old_usage = rest.get_usage();
  STEADYDISK_CHECK(
      rest.versions.load_image(0, kBlocksPerExtent, run.versions.make_image(0, kBlocksPerExtent)));
  usage_.replace_part(old_usage, rest.get_usage());
  return rest;
}

void VersionMap::join_runs_at(uint32_t number) {
  ExtentRun* left = number > 0 ? extents_.find_run(number - 1) : nullptr;
  const ExtentRun* right = extents_.find_run(number);
  if (left != nullptr && right != nullptr && left->versions.has_only_whole_trims() &&
      right->versions.has_only_whole_trims() && left->versions.is_thin() &&
      std::ranges::equal(left->versions.get_whole_trims(), right->versions.get_whole_trims())) {
    const uint32_t end = right->end;
    erase_run(*right);
    set_run_end(*left, end);
  }
}

void VersionMap::set_run_end(ExtentRun& run, uint32_t end) {
  const VersionUsage old_usage = run.get_usage();
  run.end = end;
  usage_.replace_part(old_usage, run.get_usage());
}

ExtentRun& VersionMap::create_run(uint32_t first, uint32_t end) {
  usage_.memory_bytes -= extents_.get_memory_bytes();
  ExtentRun& run = extents_.create_run(first, end);
  usage_.memory_bytes += extents_.get_memory_bytes();
  usage_.replace_part({}, run.get_usage());
  return run;
}

void VersionMap::erase_run(const ExtentRun& run) {
  usage_.replace_part(run.get_usage(), {});
  usage_.memory_bytes -= extents_.get_memory_bytes();
  extents_.erase_run(run.first);
  usage_.memory_bytes += extents_.get_memory_bytes();
}

}  // namespace steadydisk
