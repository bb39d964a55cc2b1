#include "catalog/revert_intent.h"

#include <algorithm>
#include <array>

#include "base/checksum.h"
#include "catalog/grant_margin.h"

namespace steadydisk {
namespace {

// The order of `snapshots` does not matter.
uint64_t hash_selection(std::span<const proto::SnapshotRecord> snapshots, uint64_t seed) {
  uint64_t hash = 0;
  for (const proto::SnapshotRecord& snapshot : snapshots) {
    const std::array<uint64_t, 2> key = {snapshot.volume_id(), snapshot.epoch()};
    hash += compute_hash(std::as_bytes(std::span(key)), seed);
  }
  return hash;
}

}  // namespace

uint64_t get_revert_id(const proto::VolumeRecord::JointRevert& revert) {
  return revert.revert_id() != 0 ? revert.revert_id()
                                 : unpack_revert_intent(revert.grant()).revert_id();
}

void set_revert_prepared(proto::VolumeRecord& volume, uint64_t min_grant,
                         std::span<const proto::SnapshotRecord> snapshots,
                         FormatVersion cluster_version) {
  if (cluster_version < kUnpackedFieldsVersion) {
    volume.set_grant(pack_prepared_grant(min_grant, hash_selection(snapshots, /*seed=*/0)));
    return;
  }
  volume.set_grant(min_grant);
  proto::RevertIntent& intent = *volume.mutable_revert_intent();
  intent.set_revert_id(hash_selection(snapshots, min_grant) | 1);
  intent.set_phase(proto::RevertIntent::PREPARED);
  intent.set_grant(min_grant);
  intent.set_snapshot_epoch(
      std::ranges::find(snapshots, volume.id(), &proto::SnapshotRecord::volume_id)->epoch());
}

bool is_revert_prepared_for(const proto::VolumeRecord& volume,
                            std::span<const proto::SnapshotRecord> snapshots,
                            FormatVersion cluster_version) {
  return is_revert_prepared(volume, cluster_version) &&
         (cluster_version < kUnpackedFieldsVersion
              ? has_packed_hash(volume.grant(), hash_selection(snapshots, /*seed=*/0))
              : volume.revert_intent().revert_id() ==
                    (hash_selection(snapshots, volume.grant()) | 1));
}

void set_revert_started(proto::VolumeRecord& volume) {
  const uint64_t started_grant = volume.grant() + kJointRevertMargin;
  if (volume.revert_intent().grant() == volume.grant()) {
    volume.mutable_revert_intent()->set_phase(proto::RevertIntent::STARTED);
    volume.mutable_revert_intent()->set_grant(started_grant);
  }
  volume.set_grant(started_grant);
}

bool is_packed_revert_starting(const proto::VolumeRecord& volume) {
  return volume.has_revert() && volume.is_fence_pending() &&
         unpack_revert_intent(volume.grant()).phase() == proto::RevertIntent::STARTED;
}

const proto::LatestRevert& get_latest_revert(const proto::VolumeRecord& volume) {
  return volume.has_latest_revert() ? volume.latest_revert()
                                    : volume.attachment_stamp().latest_revert();
}

void set_latest_revert(proto::VolumeRecord& volume, uint64_t snapshot_id, uint64_t snapshot_epoch,
                       FormatVersion cluster_version) {
  proto::LatestRevert revert;
  revert.set_request_id(volume.revert_request_id());
  revert.set_snapshot_id(snapshot_id);
  revert.set_snapshot_epoch(snapshot_epoch);
  if (cluster_version < kUnpackedFieldsVersion) {
    *volume.mutable_attachment_stamp()->mutable_latest_revert() = revert;
    return;
  }
  *volume.mutable_latest_revert() = revert;
  if (volume.has_attachment_stamp()) {
    volume.mutable_attachment_stamp()->clear_latest_revert();
  }
}

}  // namespace steadydisk
