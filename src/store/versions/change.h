#pragma once

#include <optional>
#include <span>
#include <string>
#include <variant>
#include <vector>

#include "group/partial_copy.h"
#include "group/replica_metadata.h"
#include "store/versions/extent_versions.h"
#include "store/versions/page_descriptor.h"

// The records of the journal and the checkpoint log. Changing one changes the format version.
namespace steadydisk::change {

struct SetNodeMetadata {
  std::string metadata;

  STEADYDISK_FIELDS(metadata)
};

// Also the form of a tail entry in DefineReplica.
struct AppendEntry {
  MemberId member_id = 0;
  LogEntry entry;
  SlotList slots;  // One for each block of a write.
  // The entry replaces the tail's entry with the same position, whose successors stay.
  bool is_replacement = false;

  STEADYDISK_FIELDS(member_id, entry, slots)
  STEADYDISK_FIELDS_SINCE(2, is_replacement)
};

// Replaces any copy with the same position and holder. Also the form of a copy in DefineReplica.
struct SavePartialCopy {
  MemberId member_id = 0;
  PartialCopy copy;
  SlotList slots;  // One for each block.

  STEADYDISK_FIELDS(member_id, copy, slots)
  static FormatVersion get_min_version() { return 4; }
  // A slot has one owner, so it identifies the record.
  bool operator==(const SavePartialCopy& other) const { return slots == other.slots; }
};

struct ReleasePartialCopies {
  MemberId member_id = 0;
  LogPosition position;

  STEADYDISK_FIELDS(member_id, position)
  static FormatVersion get_min_version() { return 4; }
};

// Creates a replica, or replaces everything but its block versions. It writes no slot, so those
// that it names are the replica's already.
struct DefineReplica {
  MemberId member_id = 0;
  GroupId group_id = 0;
  GroupState state;
  ReplicaMetadata metadata;
  std::vector<AppendEntry> tail;
  std::vector<SavePartialCopy> partial_copies;

  STEADYDISK_FIELDS(member_id, group_id, state, metadata, tail)
  STEADYDISK_FIELDS_SINCE(4, partial_copies)
};

struct DeleteReplica {
  MemberId member_id = 0;

  STEADYDISK_FIELDS(member_id)
};

struct SetMetadata {
  MemberId member_id = 0;
  ReplicaMetadata metadata;

  STEADYDISK_FIELDS(member_id, metadata)
};

struct TruncateLog {
  MemberId member_id = 0;
  LogIndex first_index = 0;

  STEADYDISK_FIELDS(member_id, first_index)
};

struct ApplyEntry {
  MemberId member_id = 0;

  STEADYDISK_FIELDS(member_id)
};

struct InstallState {
  MemberId member_id = 0;
  GroupState state;
  ReplicaMetadata metadata;

  STEADYDISK_FIELDS(member_id, state, metadata)
};

// One block of data, or a run of tombstones.
struct MergedVersion {
  BlockRange blocks;
  StoredVersion version;

  STEADYDISK_FIELDS(blocks, version)
};

struct MergeVersions {
  MemberId member_id = 0;
  bool is_repair = false;
  std::vector<MergedVersion> versions;
  // The store's format at the time. Version 1 releases the slots below a merged trim at once, and a
  // replay must do the same, because they may have been reused.
  FormatVersion format_version = kOldestVersion;

  STEADYDISK_FIELDS(member_id, is_repair, versions)
  STEADYDISK_FIELDS_SINCE(2, format_version)
};

// Drops the versions of `blocks` that no snapshot retains.
struct ReclaimVersions {
  MemberId member_id = 0;
  BlockRange blocks;

  STEADYDISK_FIELDS(member_id, blocks)
};

// Replaces the versions of `blocks` other than retained trims. It occurs only in the checkpoint
// log.
struct DefineVersions {
  MemberId member_id = 0;
  BlockRange blocks;
  ExtentImage image;

  STEADYDISK_FIELDS(member_id, blocks, image)
};

// Changes nothing. It makes the journal and the checkpoint log advance.
struct Padding {
  STEADYDISK_FIELDS()
};

// Acts as a DefineVersions for each of several whole extents. It occurs only in the checkpoint log.
struct DefineThinExtents {
  MemberId member_id = 0;
  std::vector<uint64_t> words;  // See thin_image.h.

  STEADYDISK_FIELDS(member_id, words)
  static FormatVersion get_min_version() { return kSparseFormatVersion; }
};

// Follows the DefineVersions of each range that the trims overlap.
struct AddRetainedTrims {
  MemberId member_id = 0;
  uint32_t extent_number = 0;
  std::vector<uint64_t> words;  // See RetainedTrims::make_image().

  STEADYDISK_FIELDS(member_id, extent_number, words)
  static FormatVersion get_min_version() { return kSparseFormatVersion; }
};

// Replaces the page of an extent, and the versions that the replica holds beside that page. It
// releases no slot. Its journal record also holds the matching UpdatePagedSlots.
struct ReplacePage {
  PagedMapLabel map;
  uint16_t extent_number = 0;
  std::optional<PageDescriptor> page;
  std::optional<ExtentRecord> buffer;

  STEADYDISK_FIELDS(map, extent_number, page, buffer)
  static FormatVersion get_min_version() { return kPagedMapVersion; }
};

// Changes the set of the slots that pages own. It names no member, so that a parallel replay keeps
// the order in which a slot has passed from one replica to another.
struct UpdatePagedSlots {
  std::vector<Slot> added_slots;
  std::vector<Slot> removed_slots;

  STEADYDISK_FIELDS(added_slots, removed_slots)
  static FormatVersion get_min_version() { return kPagedMapVersion; }
};

struct NumberedPage {
  uint16_t extent_number = 0;
  PageDescriptor descriptor;

  STEADYDISK_FIELDS(extent_number, descriptor)
};

// It occurs only in the checkpoint log.
struct DefinePages {
  PagedMapLabel map;
  std::vector<NumberedPage> pages;

  STEADYDISK_FIELDS(map, pages)
  static FormatVersion get_min_version() { return kPagedMapVersion; }
};

// Replaces one chunk of the set of UpdatePagedSlots. It occurs only in the checkpoint log.
struct DefinePagedSlots {
  uint16_t chunk_number = 0;
  std::vector<uint64_t> words;  // See SlotBitmap::get_chunk_words().

  STEADYDISK_FIELDS(chunk_number, words)
  static FormatVersion get_min_version() { return kPagedMapVersion; }
};

}  // namespace steadydisk::change

namespace steadydisk {

using Change =
    std::variant<change::SetNodeMetadata, change::DefineReplica, change::DeleteReplica,
                 change::SetMetadata, change::AppendEntry, change::TruncateLog, change::ApplyEntry,
                 change::InstallState, change::MergeVersions, change::ReclaimVersions,
                 change::DefineVersions, change::Padding, change::DefineThinExtents,
                 change::AddRetainedTrims, change::SavePartialCopy, change::ReleasePartialCopies,
                 change::ReplacePage, change::UpdatePagedSlots, change::DefinePages,
                 change::DefinePagedSlots>;

// The slots to which the journal writes the payload of `change`.
inline std::span<const Slot> get_payload_slots(const Change& change) {
  if (const auto* append = std::get_if<change::AppendEntry>(&change)) {
    return append->slots;
  }
  if (const auto* save = std::get_if<change::SavePartialCopy>(&change)) {
    return save->slots;
  }
  return {};
}

}  // namespace steadydisk
