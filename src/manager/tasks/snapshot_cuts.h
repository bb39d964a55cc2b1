#pragma once

#include "catalog/catalog.pb.h"

namespace steadydisk {

// A catalog restore has rebuilt the record from the groups, which know only the epoch.
inline bool is_recovered_snapshot(const proto::SnapshotRecord& snapshot) {
  return snapshot.create_request_id() == 0;
}

// True if the two snapshots are known to be one cut of a consistency group.
inline bool were_taken_together(const proto::SnapshotRecord& first,
                                const proto::SnapshotRecord& second) {
  // A snapshot without a cut_id is a cut of its own.
  return first.id() == second.id() || (first.cut_id() != 0 && first.cut_id() == second.cut_id());
}

}  // namespace steadydisk
