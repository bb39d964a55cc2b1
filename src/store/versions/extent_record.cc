#include "store/versions/extent_record.h"

#include <algorithm>
#include <tuple>

#include "base/check.h"

namespace steadydisk {
namespace {

// Ascending by index, as a log would have applied them.
std::vector<VersionRun> list_runs(const ExtentVersions& extent) {
  std::vector<VersionRun> runs;
  for (const LogIndex index : extent.get_whole_trims()) {
    runs.push_back({0, kBlocksPerExtent, {index}});
  }
  if (const RetainedTrims* trims = extent.get_retained_trims()) {
    for (uint32_t offset = trims->find_next_start(0, kBlocksPerExtent); offset < kBlocksPerExtent;
         offset = trims->find_next_start(offset + 1, kBlocksPerExtent)) {
      trims->visit_trims(offset, offset, [&](const RetainedTrims::Trim& trim) {
        runs.push_back({trim.first, trim.end, {trim.index}});
      });
    }
  }
  extent.visit_versions(0, 0, kBlocksPerExtent, [&](const VersionRun& run) {
    runs.push_back(run);
    return true;
  });
  std::ranges::sort(runs, {}, [](const VersionRun& run) {
    return std::tuple(run.version.index, run.first, run.end);
  });
  return runs;
}

}  // namespace

ExtentRecord make_extent_record(const ExtentVersions& extent) {
  ExtentRecord record{extent.make_image(0, kBlocksPerExtent)};
  if (const RetainedTrims* trims = extent.get_retained_trims()) {
    record.retained_trims = trims->make_image(0, kBlocksPerExtent);
  }
  return record;
}

std::optional<ExtentVersions> load_extent_record(const ExtentRecord& record) {
  ExtentVersions extent;
  if (!extent.load_image(0, kBlocksPerExtent, record.image) ||
      (!record.retained_trims.empty() && !extent.load_retained_trims(record.retained_trims))) {
    return std::nullopt;
  }
  return extent;
}

std::vector<std::byte> encode_extent(const ExtentVersions* extent) {
  std::vector<std::byte> bytes;
  if (extent != nullptr) {
    Encoder(bytes).encode(make_extent_record(*extent));
  }
  return bytes;
}

ExtentVersions copy_extent(const ExtentVersions& extent) {
  std::optional<ExtentVersions> copy = load_extent_record(make_extent_record(extent));
  STEADYDISK_CHECK(copy.has_value());
  return *std::move(copy);
}

std::vector<Slot> list_extent_slots(const ExtentVersions& extent) {
  std::vector<Slot> slots;
  extent.collect_slots(0, kBlocksPerExtent, slots);
  return slots;
}

bool has_tombstone(const ExtentVersions& extent) {
  return !extent.get_whole_trims().empty() || extent.get_retained_trims() != nullptr ||
         !extent.visit_versions(0, 0, kBlocksPerExtent,
                                [](const VersionRun& run) { return run.version.has_data(); });
}

bool merge_buffered_versions(ExtentVersions& page, const ExtentVersions& buffer,
                             const RetentionContext& context) {
  bool needs_reclaim = false;
  for (const VersionRun& run : list_runs(buffer)) {
    if (run.version.has_data()) {
      page.insert_version(run.first, run.version, /*is_repair=*/true, context);
    } else {
      needs_reclaim |= page.insert_trim(run.first, run.end, run.version.index, context);
    }
  }
  return needs_reclaim;
}

}  // namespace steadydisk
