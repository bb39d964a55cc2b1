#pragma once

#include <string>
#include <string_view>

#include "manager/state/cluster_model.h"

namespace steadydisk {

struct ResourceFraction {
  std::string_view name;  // "data", "metadata" or "memory".
  // Data is a fraction of the capacity, and the others of the limit at which writes are refused.
  double used_fraction = 0;
};

// The resource that is nearest to making `node` refuse writes.
ResourceFraction find_scarcest_resource(const NodeState& node);
// Such as "node 'a' is 97% full (metadata)".
std::string describe_fullness(const NodeState& node);

}  // namespace steadydisk
