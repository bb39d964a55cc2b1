#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "group/layout.h"
#include "repository/format/pack.h"

namespace steadydisk::repository {

// It holds the references of four times the largest volume.
inline constexpr uint64_t kMaxManifestBytes = 512 << 20;
inline constexpr uint32_t kMaxLayerCount = 64;

struct SnapshotDescription {
  std::string volume;
  std::string name;
  std::string identity;
  std::string cut_identity;  // Shared by a consistency group's snapshots. Empty if unknown.
  uint64_t created_unix_seconds = 0;
  uint64_t size_bytes = 0;
  VolumeLayout layout;
  std::string wrapped_key;          // Empty exactly if `layout` has no key.
  std::string consistency_group;    // Empty for none.
  std::string schedule;             // That has started the backup, and prunes it. Empty for none.
  uint64_t epoch = 0;               // Orders the snapshots of a lineage.
  uint32_t group_volume_count = 0;  // Of its consistency group, which the cut need not cover.

  STEADYDISK_FIELDS(volume, name, identity, cut_identity, created_unix_seconds, size_bytes, layout,
                    wrapped_key, consistency_group, schedule, epoch, group_volume_count)
  bool operator==(const SnapshotDescription&) const = default;
  uint64_t get_block_count() const { return (size_bytes + kBlockSize - 1) / kBlockSize; }
};

struct BackupHeader {
  JobId id;
  SnapshotDescription snapshot;
  // The snapshot against which the last layer holds the changes. Empty in a full backup.
  std::string base_identity;
  // If not empty, the backup is visible only once this GroupCommit lists it.
  std::string group_commit_id;
  uint64_t retain_until_unix_seconds = 0;  // The end of the object lock. Zero is none.

  STEADYDISK_FIELDS(id, snapshot, base_identity, group_commit_id, retain_until_unix_seconds)
  bool operator==(const BackupHeader&) const = default;
};

// Packs whose block ranges are ascending and disjoint.
using Layer = std::vector<PackReference>;

// It lists every pack that a restore needs, so it depends on no other manifest.
struct Manifest {
  BackupHeader header;
  // Oldest first. A block has its value in the last layer that contains it, and is otherwise zero.
  std::vector<Layer> layers;

  STEADYDISK_FIELDS(header, layers)
  bool operator==(const Manifest&) const = default;
};

// Fails with kInvalidArgument, and names the first invalid field.
Result<> validate_header(const BackupHeader& header);

std::string encode_manifest(const Manifest& manifest);
// Safe on arbitrary input. The result has a valid header, at least one layer, and only valid pack
// references within the volume.
Result<Manifest> decode_manifest(const JobId& id, std::string_view bytes);

}  // namespace steadydisk::repository
