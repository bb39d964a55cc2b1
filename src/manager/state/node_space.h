#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "group/replica_cost.h"
#include "manager/state/cluster_model.h"

namespace steadydisk {

struct ResourceFraction {
  std::string_view name;  // "data", "metadata" or "memory".
  // Data is a fraction of the capacity, and the others of the limit at which writes are refused.
  double used_fraction = 0;
};

// The voters and spares that the catalog has placed on `node`, and that it has not reported.
uint64_t count_uncreated_members(const NodeState& node);
// The resource that is nearest to making `node` refuse writes.
ResourceFraction find_scarcest_resource(const NodeState& node);
// False if `node` is full, or makes reverts pause.
bool has_space_for_revert(const NodeState& node);
// The metadata that `node` can reach through entries that it may not refuse. Every admission uses
// this, because a store whose metadata is far above its capacity fails.
uint64_t get_reserved_metadata_bytes(const NodeState& node);
// For a node that has not reported its limit, this is a lower bound.
uint64_t get_metadata_limit_bytes(const NodeState& node, ResourceThreshold threshold);
// The used fraction of the fullest of at least three hosts, in the best placement. A host holds at
// most one copy of each group, so the capacity of the two largest can be unusable.
double compute_highest_fraction(uint64_t used_bytes, std::vector<uint64_t> host_capacities);
// Such as "node 'a' is 97% full (metadata)".
std::string describe_fullness(const NodeState& node);

}  // namespace steadydisk
