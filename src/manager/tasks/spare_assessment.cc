#include "manager/tasks/spare_assessment.h"

#include <set>
#include <string_view>
#include <utility>

#include "manager/placement/spare_placement.h"

namespace steadydisk {

void SpareAssessment::add_group(const GroupEntry& group, const GroupHealth& health) {
  if (group.is_ready()) {
    unready_count_ += group.record.has_spare() && !is_spare_ready(state_, group, health) ? 1 : 0;
    unusable_count_ += has_unusable_spare(state_, group) ? 1 : 0;
  }
}

bool SpareAssessment::fill_status(proto::ClusterStatus& status) const {
  std::set<std::string_view> hosts;
  // A host without a rack label is a failure domain by itself.
  std::set<std::pair<std::string_view, std::string_view>> domains;
  uint64_t spare_count = 0;
  for (const NodeState& node : state_.get_nodes()) {
    spare_count += node.spare_count;
    if (!node.record.is_replaced() && hosts.size() <= kReplicaCount) {
      hosts.insert(node.record.host());
    }
    if (!node.record.is_replaced() && domains.size() <= kReplicaCount) {
      const std::string_view rack = node.record.rack();
      domains.emplace(rack, rack.empty() ? node.record.host() : std::string_view());
    }
  }
  // Voters in three racks leave no node for a spare if there are only three.
  if (hosts.size() > kReplicaCount && domains.size() != kReplicaCount &&
      state_.get_cluster_record().format_version() >= kSpareVersion) {
    status.set_missing_spare_count(state_.get_group_count() - spare_count + unready_count_);
  }
  if (unusable_count_ > 0) {
    status.add_causes(
        fmt::format("{} groups have a spare member that is unreachable or lost", unusable_count_));
  }
  return unusable_count_ > 0;
}

}  // namespace steadydisk
