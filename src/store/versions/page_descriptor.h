#pragma once

#include <absl/container/inlined_vector.h>

#include <vector>

#include "base/version.h"
#include "store/versions/stored_version.h"

// The stored types of the paged block map. See journal/paged-block-map.md.
namespace steadydisk {

inline constexpr FormatVersion kPagedMapVersion = kRelease05Version;

// Names the pages of one replica. A member id does not, because a deleted replica's pages can
// outlast the creation of another replica with that id.
using MapId = uint64_t;

struct PagedMapLabel {
  MapId map_id = 0;
  MemberId member_id = 0;
  bool is_deleted = false;  // Its pages only await the release of their slots.

  STEADYDISK_FIELDS(map_id, member_id, is_deleted)
  bool operator==(const PagedMapLabel&) const = default;
};

// All versions of one extent. A map page is its encoding, padded with zeros to whole blocks.
struct ExtentRecord {
  ExtentImage image;
  std::vector<uint64_t> retained_trims;  // See RetainedTrims::make_image().

  STEADYDISK_FIELDS(image, retained_trims)
};

// Consecutive blocks of the page area, which are numbered from 1.
struct PageBlockRun {
  uint32_t first = 0;
  uint32_t count = 0;

  STEADYDISK_FIELDS(first, count)
};

using PageBlocks = absl::InlinedVector<PageBlockRun, 2>;

// What the store knows of a map page without reading it.
struct PageDescriptor {
  PageBlocks blocks;
  uint32_t size_bytes = 0;  // Without the padding.
  uint32_t slot_count = 0;
  uint32_t retained_slot_count = 0;
  uint32_t retained_version_count = 0;  // Includes trims.
  LogIndex highest_index = 0;
  uint64_t hash = 0;  // Of the first `size_bytes`.

  STEADYDISK_FIELDS(blocks, size_bytes, slot_count, retained_slot_count, retained_version_count,
                    highest_index, hash)
};

}  // namespace steadydisk
