#pragma once

#include <string>
#include <variant>
#include <vector>

#include "group/replica_metadata.h"
#include "store/versions/extent_versions.h"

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

// Creates a replica, or replaces everything but its block versions.
struct DefineReplica {
  MemberId member_id = 0;
  GroupId group_id = 0;
  GroupState state;
  ReplicaMetadata metadata;
  std::vector<AppendEntry> tail;

  STEADYDISK_FIELDS(member_id, group_id, state, metadata, tail)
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

  STEADYDISK_FIELDS(member_id, is_repair, versions)
};

// Drops the versions of `blocks` that no snapshot retains.
struct ReclaimVersions {
  MemberId member_id = 0;
  BlockRange blocks;

  STEADYDISK_FIELDS(member_id, blocks)
};

// Replaces all versions of `blocks`. It occurs only in the checkpoint log.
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

}  // namespace steadydisk::change

namespace steadydisk {

using Change = std::variant<change::SetNodeMetadata, change::DefineReplica, change::DeleteReplica,
                            change::SetMetadata, change::AppendEntry, change::TruncateLog,
                            change::ApplyEntry, change::InstallState, change::MergeVersions,
                            change::ReclaimVersions, change::DefineVersions, change::Padding>;

}  // namespace steadydisk
