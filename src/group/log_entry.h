#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/buffer.h"
#include "base/checksum.h"
#include "base/interval_set.h"
#include "group/layout.h"
#include "group/membership.h"
#include "group/types.h"

namespace steadydisk {

using ChecksumList = absl::InlinedVector<Checksum, 4>;

// One checksum for each block of `data`, whose size is a multiple of kBlockSize.
ChecksumList compute_block_checksums(const Buffer& data);

// True if `blocks` are two or more whole extents of a group.
inline bool is_several_extents(BlockRange blocks) {
  return blocks.count > kBlocksPerExtent && (blocks.first | blocks.count) % kBlocksPerExtent == 0 &&
         uint64_t{blocks.first} + blocks.count <= kBlocksPerGroup;
}

// Changes nothing. A new primary commits one before it answers.
struct Barrier {
  STEADYDISK_FIELDS()
};

// Marks the substitute for a write whose data was unreadable after a restart. The write was either
// torn and never committed, or committed with a silent voter and corrupted afterwards.
struct Doubt {
  // Version 2 records `has_lost_copy_flag` as this id among `silent_voter_ids`.
  static constexpr MemberId kVersion2LostCopyId = 0;

  std::vector<MemberId> silent_voter_ids;
  // The substitute's data is the previous contents of its blocks. They become readable again once
  // every silent voter has answered that it lacks the write.
  bool has_previous_data = false;
  // Set if the write may have been secured with a spare that is silent. It counts as a silent
  // voter.
  Member silent_spare;
  bool has_lost_copy_flag = false;
  // Empty if `has_previous_data` is set, or the previous contents are unknown or no longer needed.
  // Otherwise the index of each block's previous version, which the store retains, or 0 for a hole.
  std::vector<LogIndex> previous_indexes;

  STEADYDISK_FIELDS(silent_voter_ids, has_previous_data, silent_spare)
  STEADYDISK_FIELDS_SINCE(4, has_lost_copy_flag, previous_indexes)
  bool operator==(const Doubt&) const = default;

  bool names_voter(MemberId member_id) const;
  // True if a second member may have lost its copy of the original. The write is never undone then.
  bool has_lost_copy() const { return has_lost_copy_flag || names_voter(kVersion2LostCopyId); }
  void record_lost_copy(FormatVersion cluster_version);
};

// A gateway's write or trim, applied atomically and at most once.
struct Mutation {
  enum class Kind : uint8_t {
    kWrite,  // Up to kMaxTransferBlocks of one extent.
    kTrim,   // Up to one extent, or a wide trim. The blocks then read as zero.
    kEmpty,  // Consumes the sequence number of a write that was refused for lack of space.
  };

  Kind kind = Kind::kEmpty;
  // Contiguous from 1 for each attachment and group.
  uint64_t sequence = 0;
  // If above the group's epoch, the group takes that snapshot before this mutation.
  SnapshotEpoch snapshot_epoch = 0;
  BlockRange blocks;
  ChecksumList checksums;  // kWrite only.
  Buffer data;             // kWrite only.
  // kWrite only, one bit for each block. Reads of these blocks fail until they are overwritten, as
  // after NVMe's Write Uncorrectable. A revert restores a lost version this way.
  uint32_t uncorrectable_mask = 0;
  std::optional<Doubt> doubt;  // If set, every block is uncorrectable.

  STEADYDISK_FIELDS(kind, sequence, snapshot_epoch, blocks, checksums, data, uncorrectable_mask)
  STEADYDISK_FIELDS_SINCE(2, doubt)
  FormatVersion get_min_version() const { return is_wide_trim() ? 2 : 1; }

  // Only a primary makes one, to merge the tombstones of extents without data.
  bool is_wide_trim() const { return kind == Kind::kTrim && is_several_extents(blocks); }
  bool is_uncorrectable(uint32_t offset) const { return (uncorrectable_mask >> offset & 1) != 0; }
  // The data of an uncorrectable block fails it.
  Checksum get_version_checksum(uint32_t offset) const {
    return is_uncorrectable(offset) ? ~checksums[offset] : checksums[offset];
  }
};

// Volumes that are reverted together commit in two phases. Their fences tell a restored catalog how
// far that had come.
struct RevertIntent {
  enum class Phase : uint8_t {
    kPrepared,  // The fence changes no block. The revert may have started in another volume.
    kStarted,   // Every group of every volume has committed kPrepared.
  };

  uint64_t revert_id = 0;  // Random, and equal in all the volumes.
  Phase phase = Phase::kPrepared;
  SnapshotEpoch snapshot_epoch = 0;  // To which this volume is reverted.

  STEADYDISK_FIELDS(revert_id, phase, snapshot_epoch)
  bool operator==(const RevertIntent&) const = default;
};

// Makes `attachment` the group's only writer, and restarts the sequence numbers.
struct Fence {
  AttachmentEpoch attachment;
  // Random for each gateway session, so that two sessions can never share one attachment.
  // Zero in the manager's own fences.
  uint64_t session_id = 0;
  // If set, the primary restores this snapshot with ordinary mutations. Zero restores an empty
  // group, for one that is newer than the snapshot.
  std::optional<SnapshotEpoch> revert_epoch;
  // The reverted snapshot, also in a group that is newer. Only kept for a catalog restore.
  SnapshotEpoch volume_revert_epoch = 0;
  std::optional<RevertIntent> revert_intent;
  // The last grant with which the volume's writer has changed. See
  // gateway/export/handover_record.h.
  std::optional<uint64_t> handover_grant;
  VolumeLayout layout;  // The writer's, which must be the group's. Unused if `session_id` is zero.

  STEADYDISK_FIELDS(attachment, session_id, revert_epoch, volume_revert_epoch)
  STEADYDISK_FIELDS_SINCE(4, layout, handover_grant, revert_intent)
};

// The voters of `generation` have copied the clone's origin, which may be deleted from here on.
// It has no effect in another generation, whose voters may not have.
struct BaseCopyEnd {
  uint64_t generation = 0;

  STEADYDISK_FIELDS(generation)
};

// A grant that the manager gives to a gateway once a group has committed this record.
struct PendingGrant {
  uint64_t grant = 0;
  uint32_t gateway_hash = 0;  // Of the gateway's name. Zero if any gateway may get the grant.

  STEADYDISK_FIELDS(grant, gateway_hash)
  bool operator==(const PendingGrant&) const = default;
};

// The import_base_epoch of a mark without an unfinished import, if a standby has imported the
// volume's contents. Release 0.3.0 ignores it, as it does any epoch without a snapshot.
inline constexpr SnapshotEpoch kStandbyImportEpoch = UINT64_MAX;

// What a volume's groups keep of its catalog record, so that a restored catalog can learn it.
struct CatalogMark {
  uint64_t revision = 0;  // Rises with each mark. A catalog with a lower one is out of date.
  // Is set in every group before an import writes, and cleared in every group before it ends.
  bool is_import_unfinished = false;
  SnapshotEpoch import_base_epoch = 0;        // Zero for a full stream.
  std::optional<PendingGrant> pending_grant;  // The latest.

  STEADYDISK_FIELDS(revision, is_import_unfinished, import_base_epoch, pending_grant)
  bool operator==(const CatalogMark&) const = default;
};

// A CatalogMark from below cluster version 4.
struct ImportMark {
  uint64_t version =
      0;  // The revision, from which catalog/packed_fields.h derives the other facts.
  SnapshotEpoch base_epoch = 0;

  STEADYDISK_FIELDS(version, base_epoch)
  bool operator==(const ImportMark&) const = default;
};

// The names and ids by which an orchestrator knows a volume. Only its first group has them.
struct VolumeDescription {
  uint64_t revision = 0;  // An update with a lower one does not replace it.
  std::string message;    // A proto::VolumeDescription, which only a manager parses.

  STEADYDISK_FIELDS(revision, message)
  bool operator==(const VolumeDescription&) const = default;
};

// Takes the snapshots up to `epoch` that the group has not yet taken, then deletes those up to
// `epoch` that are not in `live_epochs`. A deleted epoch never becomes live again, so a repeated
// or delayed update is harmless.
struct SnapshotUpdate {
  SnapshotEpoch epoch = 0;
  IntervalSet live_epochs;
  // These are only kept for a catalog restore.
  uint64_t volume_size_bytes = 0;
  ImportMark import_mark;  // Unless there is a `catalog_mark`.
  std::optional<CatalogMark> catalog_mark;
  std::optional<VolumeDescription> description;

  STEADYDISK_FIELDS(epoch, live_epochs, volume_size_bytes, import_mark)
  STEADYDISK_FIELDS_SINCE(4, catalog_mark)
  STEADYDISK_FIELDS_SINCE(5, description)
  bool operator==(const SnapshotUpdate&) const = default;
};

// A Membership takes effect when it is appended, and the other operations when they are applied.
using Operation = std::variant<Barrier, Mutation, Fence, SnapshotUpdate, Membership, BaseCopyEnd>;

// Checks an operation received from the network, including its data against its checksums.
bool is_valid_operation(const Operation& operation);

struct LogEntry {
  LogPosition position;
  Operation operation;

  STEADYDISK_FIELDS(position, operation)

  // Null unless the operation is a Mutation.
  const Mutation* get_mutation() const { return std::get_if<Mutation>(&operation); }
  // False for a write of a recovered log tail whose data failed its checksums.
  bool is_readable() const {
    const Mutation* mutation = get_mutation();
    return mutation == nullptr || mutation->kind != Mutation::Kind::kWrite ||
           !mutation->data.empty();
  }
  bool is_doubtful() const { return get_mutation() != nullptr && get_mutation()->doubt; }
};

}  // namespace steadydisk
