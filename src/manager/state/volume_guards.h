#pragma once

#include "manager/state/cluster_model.h"

namespace steadydisk {

inline Result<> check_origin_not_lost(const proto::VolumeRecord& record) {
  if (record.has_lost_origin() && record.has_incomplete_merge()) {
    return make_error(ErrorCode::kUnavailable,
                      "too few copies of clone '{}' have reported since a catalog restore to show "
                      "whether it was finished; start its nodes",
                      record.name());
  }
  if (record.has_lost_origin()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "volume '{}' is an unfinished clone of a snapshot that was deleted before a "
                      "catalog restore; delete it",
                      record.name());
  }
  return {};
}

// A standby finds its source by name. A record that a merge has created has no create_request_id,
// and lacks its consistency group even if it has its name.
inline Result<> check_standby_name_not_lost(const proto::VolumeRecord& record) {
  const bool may_lack_group = record.create_request_id() == 0 && record.consistency_group().empty();
  if (!record.is_lost_standby() ||
      (!may_lack_group && record.name() != fmt::format("recovered-{}", record.id()))) {
    return {};
  }
  return make_error(
      ErrorCode::kFailedPrecondition,
      "volume '{0}' belonged to a standby that a catalog restore has lost, with its name or "
      "consistency group; delete it and run `steadydisk standby create` to follow the source "
      "again, or run `steadydisk standby remove {0}` to use the present contents, which may be "
      "from different snapshots in different volumes",
      record.name());
}

// The standby's volumes may be at different snapshots of their source.
inline Result<> check_standby_not_lost(const proto::VolumeRecord& record) {
  if (Result<> named = check_standby_name_not_lost(record); !named || !record.is_lost_standby()) {
    return named;
  }
  return make_error(
      ErrorCode::kFailedPrecondition,
      "volume '{0}' belonged to a standby that a catalog restore has lost; run `steadydisk standby "
      "demote {1}` to follow the source again, or `steadydisk standby remove {1}` to use the "
      "present contents, which may be from different snapshots in different volumes",
      record.name(),
      record.consistency_group().empty() ? record.name()
                                         : "--consistency-group " + record.consistency_group());
}

// Fails while an operation that rewrites the volume is unfinished. Its contents are then a mixture,
// which no client may see and no snapshot may keep.
inline Result<> check_volume_is_idle(const VolumeState& volume) {
  const proto::VolumeRecord& record = volume.record;
  if (record.has_import_state() && record.import_state().identity().empty()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "volume '{0}' has an unfinished import from before a catalog restore; run "
                      "`steadydisk snapshot abort-import {0}`",
                      record.name());
  }
  if (record.has_import_state()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "volume '{0}' has an unfinished import of the snapshot '{1}'; resume it, or "
                      "run `steadydisk snapshot abort-import {0}`",
                      record.name(), record.import_state().snapshot());
  }
  if (record.has_revert()) {
    return make_error(
        ErrorCode::kFailedPrecondition,
        "volume '{0}' is being reverted to snapshot '{0}@{1}'; `steadydisk volume "
        "wait {0}` shows the progress, and `steadydisk snapshot revert --abort {0}@{1}` stops it",
        record.name(), record.revert().name());
  }
  return check_origin_not_lost(record);
}

}  // namespace steadydisk
