#pragma once

#include <vector>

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

  // Accepts a clone's kNoSpace only if the data stored so far can explain it.
  // `max_clone_count` bounds the unfinished clones, the refused one included.
  Violation check_clone_refusal(const Error& error, size_t max_clone_count);

 private:
  void schedule_check();
  void record_peak_usage();

  Cluster& cluster_;
  ViolationLog& violations_;
  // In the order of Cluster::get_nodes(). The manager may have any earlier report of a node.
  std::vector<uint64_t> peak_used_bytes_;
  uint64_t store_capacity_bytes_ = 0;  // All stores have the same.
  Lifetime lifetime_;
};

}  // namespace steadydisk::sim
