#pragma once

#include "backup/change_walk.h"

namespace steadydisk::backup {

// Finds a snapshot's data within ascending ranges. A wide trim changes one range for each stripe
// unit, so one query serves all ranges of a window.
class AllocationCursor {
 public:
  // A null `snapshot` stands for the empty volume.
  AllocationCursor(const DirectClient& client, Volume* snapshot)
      : client_(client), snapshot_(snapshot) {}

  // Visits the data within `bytes`, which must not begin before an earlier call's.
  Result<> visit_data(Interval bytes, absl::FunctionRef<Result<>(Interval)> visitor);

 private:
  const DirectClient& client_;
  Volume* snapshot_;
  Volume::Changes window_;
};

}  // namespace steadydisk::backup
