#pragma once

#include <set>

#include "sim/cluster/cluster.h"

namespace steadydisk::sim {

// While it exists, checks every few milliseconds that two replicas hold each committed log index.
// A lost second copy is otherwise noticed only if a fault also destroys the first. No volume may be
// created or deleted meanwhile.
class RedundancyChecker {
 public:
  // The arguments must outlive the checker.
  RedundancyChecker(Cluster& cluster, ViolationLog& violations);

 private:
  void schedule_check();

  Cluster& cluster_;
  ViolationLog& violations_;
  Lifetime lifetime_;
};

// The groups in which a running member has a gap that no running member can fill.
std::set<GroupId> list_groups_without_source(const Cluster& cluster);

}  // namespace steadydisk::sim
