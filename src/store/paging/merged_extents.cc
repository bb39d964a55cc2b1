#include "store/paging/merged_extents.h"

#include <algorithm>

#include "store/versions/extent_record.h"

namespace steadydisk {
namespace {

constexpr size_t kMaxEntryCount = 32;

}  // namespace

std::shared_ptr<const VersionMap> make_merged_extent(const ExtentVersions& page,
                                                     uint32_t extent_number,
                                                     const ExtentVersions* buffer,
                                                     const GroupState& state) {
  auto merged = std::make_shared<VersionMap>();
  merged->modify_extent(extent_number * kBlocksPerExtent, [&](ExtentVersions& extent) {
    extent = copy_extent(page);
    if (buffer != nullptr) {
      std::vector<Slot> unneeded_slots;
      merge_buffered_versions(extent, *buffer, {state, unneeded_slots, kPagedMapVersion});
    }
  });
  return merged;
}

std::shared_ptr<const VersionMap> MergedExtentCache::get_merged_extent(const PageHandle& page,
                                                                       uint32_t extent_number,
                                                                       const ExtentVersions* buffer,
                                                                       const GroupState& state) {
  auto entry =
      std::ranges::find_if(entries_, [&](const Entry& other) { return other.page.lock() == page; });
  if (entry == entries_.end()) {
    if (entries_.size() == kMaxEntryCount) {
      entries_.pop_front();
    }
    entry = entries_.insert(entries_.end(), {page});
  }
  std::vector<std::byte> buffer_image = encode_extent(buffer);
  if (!entry->merged || entry->buffer_image != buffer_image) {
    entry->buffer_image = std::move(buffer_image);
    entry->merged = make_merged_extent(*page->get_versions(), extent_number, buffer, state);
  }
  return entry->merged;
}

}  // namespace steadydisk
