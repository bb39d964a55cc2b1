#pragma once

#include "manager/state/group_health.h"

namespace steadydisk {

// The part of the status that concerns spare members.
class SpareAssessment {
 public:
  explicit SpareAssessment(const ClusterState& state) : state_(state) {}

  // Call for each unsettled group. A settled one has a ready spare or none.
  void add_group(const GroupEntry& group, const GroupHealth& health);
  // Returns true if the cluster is degraded.
  bool fill_status(proto::ClusterStatus& status) const;

 private:
  const ClusterState& state_;
  uint64_t unready_count_ = 0;
  uint64_t unusable_count_ = 0;
};

}  // namespace steadydisk
