#include "manager/state/node_space.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>
#include <span>

#include "group/space_level.h"

namespace steadydisk {
namespace {

double get_fraction(uint64_t used_bytes, uint64_t limit_bytes) {
  return limit_bytes == 0 ? 0 : static_cast<double>(used_bytes) / static_cast<double>(limit_bytes);
}

}  // namespace

uint64_t count_uncreated_members(const NodeState& node) {
  const uint64_t member_count = uint64_t{node.voter_count} + node.spare_count;
  return member_count - std::min<uint64_t>(member_count, node.replicas.size());
}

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

bool has_space_for_revert(const NodeState& node) {
  const proto::NodeStatistics& statistics = node.statistics;
  return !statistics.is_full() &&
         find_revert_limit(statistics.capacity_bytes(),
                           {statistics.used_bytes(), statistics.write_limit_bytes()},
                           {statistics.metadata_bytes(), statistics.metadata_limit_bytes()},
                           {statistics.memory_bytes(), statistics.memory_limit_bytes()}) ==
             SpaceResource::kUnknown;
}

uint64_t get_reserved_metadata_bytes(const NodeState& node) {
  const proto::NodeStatistics& statistics = node.statistics;
  return statistics.metadata_bytes() + count_uncreated_members(node) * kReplicaMetadataBytes +
         node.max_history_bytes - std::min(node.max_history_bytes, statistics.history_bytes());
}

uint64_t get_metadata_limit_bytes(const NodeState& node, ResourceThreshold threshold) {
  const uint64_t reported_bytes = node.statistics.metadata_limit_bytes();
  const uint64_t percent_bytes =
      reported_bytes != 0
          ? reported_bytes / static_cast<uint64_t>(ResourceThreshold::kFull)
          : get_metadata_capacity_bytes(node.record.capacity_bytes() / kBlockSize) / 100;
  return percent_bytes * static_cast<uint64_t>(threshold);
}

double compute_highest_fraction(uint64_t used_bytes, std::vector<uint64_t> host_capacities) {
  std::ranges::sort(host_capacities, std::greater());
  double fraction = 0;
  for (size_t large_count = 0; large_count < kReplicaCount; ++large_count) {
    const auto others = std::span(host_capacities).subspan(large_count);
    fraction = std::max(
        fraction,
        static_cast<double>(used_bytes * (kReplicaCount - large_count)) /
            static_cast<double>(kReplicaCount * std::reduce(others.begin(), others.end())));
  }
  return fraction;
}

std::string describe_fullness(const NodeState& node) {
  const ResourceFraction resource = find_scarcest_resource(node);
  return fmt::format("node '{}' is {:.0f}% full ({})", node.record.name(),
                     100 * resource.used_fraction, resource.name);
}

}  // namespace steadydisk
