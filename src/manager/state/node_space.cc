#include "manager/state/node_space.h"

#include <fmt/format.h>

#include <algorithm>

namespace steadydisk {
namespace {

double get_fraction(uint64_t used_bytes, uint64_t limit_bytes) {
  return limit_bytes == 0 ? 0 : static_cast<double>(used_bytes) / static_cast<double>(limit_bytes);
}

}  // namespace

ResourceFraction find_scarcest_resource(const NodeState& node) {
  const proto::NodeStatistics& statistics = node.statistics;
  const ResourceFraction data{"data", node.get_used_fraction()};
  if (get_fraction(statistics.used_bytes(), statistics.write_limit_bytes()) >= 1) {
    return data;
  }
  return std::ranges::max(
      {data,
       {"metadata", get_fraction(statistics.metadata_bytes(), statistics.metadata_limit_bytes())},
       {"memory", get_fraction(statistics.memory_bytes(), statistics.memory_limit_bytes())}},
      {}, &ResourceFraction::used_fraction);
}

std::string describe_fullness(const NodeState& node) {
  const ResourceFraction resource = find_scarcest_resource(node);
  return fmt::format("node '{}' is {:.0f}% full ({})", node.record.name(),
                     100 * resource.used_fraction, resource.name);
}

}  // namespace steadydisk
