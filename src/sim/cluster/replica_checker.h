#pragma once

#include <functional>
#include <string>
#include <vector>

#include "sim/cluster/cluster.h"

namespace steadydisk::sim {

// What one stored replica holds.
struct ReplicaSummary {
  std::string node;
  GroupId group_id = 0;
  MemberId member_id = 0;
  GroupState state;
  bool has_gaps = false;
  // Current and retained versions with data. Members may merge tombstones differently.
  std::vector<BlockVersion> versions;
  size_t corrupt_version_count = 0;
  // Corrupt versions that a fault may have left without any intact copy. They are not counted
  // above.
  std::vector<BlockVersion> lost_versions;
};

// What one stored spare holds.
struct SpareSummary {
  std::string node;
  GroupId group_id = 0;
  MemberId member_id = 0;
  size_t entry_count = 0;
  uint64_t used_bytes = 0;
  bool is_intact = true;
};

// In a healed cluster each group has exactly its three voters, which hold the same intact versions
// and the same snapshots.
Violation compare_replicas(const std::vector<ReplicaSummary>& replicas);

// In a healed cluster the spares are exactly those that `replicas` name. Each is intact, empty and
// on a node that has no voter of its group.
Violation compare_spares(const std::vector<SpareSummary>& spares,
                         const std::vector<ReplicaSummary>& replicas);

// Whether a block, which is numbered within its volume, may have no intact copy.
using LossPredicate = std::function<bool(uint64_t volume_id, uint64_t volume_block)>;

// Runs the world while it reads every version on every node, then compares the replicas and checks
// each store's slot accounting.
Violation check_replicas(Cluster& cluster, const LossPredicate& may_be_lost = nullptr);

// After all volumes are deleted, no store has a replica or a used slot.
Violation check_stores_empty(const Cluster& cluster);

// A repair from another copy would otherwise hide a store that overwrites its own blocks.
Violation check_no_spurious_corruption(const Cluster& cluster, const proto::ClusterStatus& status);

}  // namespace steadydisk::sim
