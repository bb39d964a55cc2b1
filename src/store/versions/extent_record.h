#pragma once

#include <optional>

#include "store/versions/extent_versions.h"
#include "store/versions/page_descriptor.h"

// Operations on all versions of an extent at once.
namespace steadydisk {

ExtentRecord make_extent_record(const ExtentVersions& extent);
// None if `record` is malformed.
std::optional<ExtentVersions> load_extent_record(const ExtentRecord& record);
// The encoded record. Empty if `extent` is null.
std::vector<std::byte> encode_extent(const ExtentVersions* extent);
ExtentVersions copy_extent(const ExtentVersions& extent);

std::vector<Slot> list_extent_slots(const ExtentVersions& extent);
bool has_tombstone(const ExtentVersions& extent);

// Adds the versions of `buffer` to `page`, and releases the slots of either that the union does not
// need. Returns true if `page` may then hold versions that only reclaim_versions() drops.
bool merge_buffered_versions(ExtentVersions& page, const ExtentVersions& buffer,
                             const RetentionContext& context);

// What a block resolves to after merge_buffered_versions(), given what it resolves to in each.
// The buffer has data at an index of the page only after a repair.
inline StoredVersion select_version(const StoredVersion& paged, const StoredVersion& buffered) {
  const bool is_repair = buffered.index == paged.index && buffered.has_data() && paged.has_data();
  return buffered.index > paged.index || is_repair ? buffered : paged;
}

}  // namespace steadydisk
