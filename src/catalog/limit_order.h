#pragma once

#include "catalog/catalog.pb.h"

namespace steadydisk {

// True if the limits that a gateway has may have been set after those of `volume`. `holder` is a
// VolumeAssignment or an AssignmentVersion.
bool has_later_limits(const auto& holder, const proto::VolumeRecord& volume) {
  return holder.limit_stamp_id() > volume.limit_stamp().id() &&
         (!volume.are_limits_newest() ||
          (holder.overriding_limit_stamp_id() != 0 &&
           holder.overriding_limit_stamp_id() == volume.limit_stamp().id()));
}

}  // namespace steadydisk
