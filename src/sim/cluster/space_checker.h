#pragma once

#include "sim/cluster/cluster.h"

namespace steadydisk::sim {

// The highest ratio of used_bytes to write_limit_bytes among the open stores.
double get_highest_fill_ratio(const Cluster& cluster);

// While it exists, checks that only stored data makes a store refuse writes. Clients accept ENOSPC,
// so a store that trims or snapshots have filled with metadata would otherwise pass.
class SpaceChecker {
 public:
  // The arguments must outlive the checker.
  SpaceChecker(Cluster& cluster, ViolationLog& violations);

 private:
  void schedule_check();

  Cluster& cluster_;
  ViolationLog& violations_;
  Lifetime lifetime_;
};

}  // namespace steadydisk::sim
