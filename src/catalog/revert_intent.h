#pragma once

#include <cstdint>
#include <span>

#include "base/version.h"
#include "catalog/catalog.pb.h"
#include "catalog/packed_fields.h"

// Volumes that are reverted together commit in two phases, and their fences tell a restored catalog
// how far that had come. All first commit one prepared grant, which changes no block. Only then
// does any start. See journal/bug-group-revert-after-restore.md.
namespace steadydisk {

// The intent of the current grant of `holder`, which is a VolumeRecord or a ReplicaInventory. Its
// phase is NONE for an ordinary grant.
proto::RevertIntent get_revert_intent(const auto& holder, FormatVersion cluster_version) {
  if (holder.revert_intent().grant() == holder.grant()) {
    return holder.revert_intent();
  }
  return cluster_version < kUnpackedFieldsVersion ? unpack_revert_intent(holder.grant())
                                                  : proto::RevertIntent();
}

inline bool is_revert_prepared(const proto::VolumeRecord& volume, FormatVersion cluster_version) {
  return get_revert_intent(volume, cluster_version).phase() == proto::RevertIntent::PREPARED;
}

uint64_t get_revert_id(const proto::VolumeRecord::JointRevert& revert);

// `snapshots` has the snapshot of each volume of the revert, and so one of `volume`. Raises the
// grant to at least `min_grant`. Equal arguments give all volumes the same grant and revert id.
void set_revert_prepared(proto::VolumeRecord& volume, uint64_t min_grant,
                         std::span<const proto::SnapshotRecord> snapshots,
                         FormatVersion cluster_version);
// True if the volume is prepared for exactly `snapshots`. A restored catalog completes a started
// revert in every volume with its id, so no other selection may start that id.
bool is_revert_prepared_for(const proto::VolumeRecord& volume,
                            std::span<const proto::SnapshotRecord> snapshots,
                            FormatVersion cluster_version);
// Raises the grant of a prepared volume.
void set_revert_started(proto::VolumeRecord& volume);
// True while some group may lack a started revert that only its grant identifies. The cluster
// version must not rise then, because a restored catalog could no longer complete that revert.
bool is_packed_revert_starting(const proto::VolumeRecord& volume);

const proto::LatestRevert& get_latest_revert(const proto::VolumeRecord& volume);
// For the revert with the record's revert_request_id.
void set_latest_revert(proto::VolumeRecord& volume, uint64_t snapshot_id, uint64_t snapshot_epoch,
                       FormatVersion cluster_version);

}  // namespace steadydisk
