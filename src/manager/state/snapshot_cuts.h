#pragma once

#include <fmt/format.h>

#include <string>

#include "catalog/catalog.pb.h"

namespace steadydisk {

// A catalog restore has rebuilt the record from the groups, which know only the epoch.
inline bool is_recovered_snapshot(const proto::SnapshotRecord& snapshot) {
  return snapshot.create_request_id() == 0;
}

// Identifies the snapshot's cut in every cluster, or is empty if the cut is unknown. A cut_id
// repeats in other clusters, but a request id is random.
inline std::string get_cut_identity(const proto::SnapshotRecord& snapshot) {
  if (!snapshot.recovered_cut_identity().empty()) {
    return snapshot.recovered_cut_identity();
  }
  return snapshot.imported_cut_identity().empty() && snapshot.cut_id() != 0
             ? fmt::format("{:016x}{:016x}", snapshot.create_request_id(), snapshot.cut_id())
             : snapshot.imported_cut_identity();
}

// True if the two snapshots are known to be one cut of a consistency group.
inline bool were_taken_together(const proto::SnapshotRecord& first,
                                const proto::SnapshotRecord& second) {
  // A snapshot without a cut_id is a cut of its own.
  return first.id() == second.id() ||
         (first.cut_id() != 0 && get_cut_identity(first) == get_cut_identity(second));
}

}  // namespace steadydisk
