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
  if (first.cut_id() != 0 || second.cut_id() != 0) {
    return first.cut_id() == second.cut_id();
  }
  // The records of earlier releases have no better evidence.
  return first.id() == second.id() ||
         (!is_recovered_snapshot(first) && first.epoch() == second.epoch() &&
          first.create_request_id() == second.create_request_id());
}

}  // namespace steadydisk
