#include "store/versions/version_map.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "base/check.h"

namespace steadydisk {
namespace {

constexpr size_t kMaxVisitsPerScan = 4096;
constexpr size_t kMaxVersionsPerScan = 256;

// Builds one VersionScan, extent by extent.
class VersionScanner {
 public:
  VersionScanner(const VersionQuery& query, ScanLimits limits, const GroupState& state)
      : query_(query), limits_(limits), state_(state) {}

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
      if (query_.indexes.contains(index) && extent.is_whole_trim_needed(index, state_)) {
        scan_.versions.push_back({{base, kBlocksPerExtent}, index, true});
      }
    }
    tombstone_runs_.clear();
    const bool is_complete = extent.visit_versions(
        start.block - base, start.index, end_block - base,
        [&](uint32_t offset, const StoredVersion& version) {
          scan_.next = {base + offset, version.index};
          if (is_full() || (query_.indexes.contains(version.index) &&
                            extent.is_version_needed(offset, version.index, state_) &&
                            !add_version(base + offset, version))) {
            return false;
          }
          ++scan_.visited_count;
          return true;
        });
    ++scan_.visited_count;
    return is_complete;
  }

  VersionScan& get_scan() { return scan_; }

 private:
  // Never true before the first visit, so that the cursor advances.
  bool is_full() const {
    return scan_.visited_count >= kMaxVisitsPerScan ||
           (scan_.visited_count > 0 && scan_.versions.size() >= kMaxVersionsPerScan);
  }

  bool add_version(BlockNumber block, const StoredVersion& version) {
    if (!version.has_data()) {
      const auto [run, is_new] = tombstone_runs_.try_emplace(version.index);
      if (!is_new && scan_.versions[run->second].blocks.get_end() == block) {
        ++scan_.versions[run->second].blocks.count;
        return true;
      }
      run->second = scan_.versions.size();
    } else {
      std::vector<StoredVersion>& data = scan_.data_versions;
      const bool starts_read = data.empty() || data.back().slot + 1 != version.slot;
      if (!data.empty() && (data.size() >= limits_.data_block_count ||
                            (starts_read && scan_.read_count >= limits_.read_count))) {
        return false;
      }
      scan_.read_count += starts_read ? 1 : 0;
      data.push_back(version);
    }
    scan_.versions.push_back({{block, 1}, version.index, !version.has_data(), version.checksum});
    return true;
  }

  const VersionQuery& query_;
  const ScanLimits limits_;
  const GroupState& state_;
  VersionScan scan_;
  absl::flat_hash_map<LogIndex, size_t> tombstone_runs_;  // The last run of each index.
};

}  // namespace

const ExtentVersions* VersionMap::find_extent(BlockNumber block) const {
  const size_t number = block / kBlocksPerExtent;
  return number < extents_.size() ? extents_[number].get() : nullptr;
}

StoredVersion VersionMap::resolve_block(BlockNumber block, LogIndex as_of_index) const {
  const ExtentVersions* extent = find_extent(block);
  return extent != nullptr ? extent->resolve_block(block % kBlocksPerExtent, as_of_index)
                           : StoredVersion{};
}

std::optional<BlockRange> VersionMap::find_step_range(BlockNumber first,
                                                      size_t retained_count) const {
  for (uint32_t number = first / kBlocksPerExtent; number < extents_.size(); ++number) {
    if (extents_[number]) {
      first = std::max(first, number * kBlocksPerExtent);
      const uint32_t offset = first % kBlocksPerExtent;
      return BlockRange{first, extents_[number]->find_step_end(offset, retained_count) - offset};
    }
  }
  return std::nullopt;
}

size_t VersionMap::collect_slots(BlockRange blocks, std::vector<Slot>& slots) const {
  const uint32_t offset = blocks.first % kBlocksPerExtent;
  return find_extent(blocks.first)->collect_slots(offset, offset + blocks.count, slots);
}

VersionScan VersionMap::scan_versions(const VersionQuery& query, ScanLimits limits,
                                      const GroupState& state) const {
  VersionScanner scanner(query, limits, state);
  const auto end_block = std::min<BlockNumber>(query.end_block, extents_.size() * kBlocksPerExtent);
  for (VersionCursor start = query.start; start.block < end_block;) {
    const BlockNumber extent_end = (start.block / kBlocksPerExtent + 1) * kBlocksPerExtent;
    const ExtentVersions* extent = find_extent(start.block);
    if (extent != nullptr &&
        !scanner.scan_extent(*extent, start, std::min(extent_end, end_block))) {
      return std::move(scanner.get_scan());
    }
    start = {extent_end, 0};
  }
  scanner.get_scan().next = std::max(VersionCursor{query.end_block, 0},
                                     VersionCursor{query.start.block, query.start.index + 1});
  return std::move(scanner.get_scan());
}

void VersionMap::erase_range(BlockRange blocks) {
  const uint32_t offset = blocks.first % kBlocksPerExtent;
  if (offset + blocks.count < kBlocksPerExtent) {
    modify_extent(blocks.first, [&](ExtentVersions& extent) {
      STEADYDISK_CHECK(extent.load_image(offset, offset + blocks.count, {}));
    });
    return;
  }
  std::unique_ptr<ExtentVersions>& extent = extents_[blocks.first / kBlocksPerExtent];
  usage_.replace_part(extent->get_usage(), {});
  extent.reset();
}

}  // namespace steadydisk
