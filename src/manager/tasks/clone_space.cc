#include "manager/tasks/clone_space.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <string_view>
#include <vector>

#include "group/space_level.h"
#include "manager/state/group_health.h"
#include "manager/state/node_space.h"
#include "manager/state/volume_copy.h"

namespace steadydisk {
namespace {

// An upper bound: members report only the sum over their volume and all its snapshots.
uint64_t estimate_snapshot_bytes(const ClusterState& state, const proto::SnapshotRecord& snapshot,
                                 uint32_t group_index) {
  const GroupEntry& group = state.get_volume(snapshot.volume_id()).groups[group_index];
  return std::min(assess_group(state, group).used_bytes,
                  get_layout(state.get_volume(snapshot.volume_id()).record)
                      .get_group_size(snapshot.size_bytes(), group_index));
}

uint64_t count_uncopied_bytes(const ClusterState& state, const VolumeState& clone) {
  const proto::SnapshotRecord& snapshot = get_referenced_snapshot(state, clone.record.origin());
  uint64_t size_bytes = 0;
  for (uint32_t index = 0; index < get_layout(state.get_volume(snapshot.volume_id()).record)
                                       .get_group_count(snapshot.size_bytes());
       ++index) {
    const GroupEntry& group = clone.groups[index];
    const uint64_t final_bytes = estimate_snapshot_bytes(state, snapshot, index);
    for (const proto::MemberRecord& voter : group.record.voters()) {
      if (const MemberReport* report = group.find_report(voter); report == nullptr) {
        size_bytes += final_bytes;
      } else if (report->base_cursor < kBlocksPerGroup) {
        size_bytes += final_bytes - std::min(final_bytes, report->used_bytes);
      }
    }
  }
  return size_bytes;
}

// The use of the working nodes once every rebuild, deletion and clone has ended.
uint64_t count_committed_bytes(const ClusterState& state) {
  uint64_t size_bytes = 0;
  for (const NodeState& node : state.get_nodes()) {
    if (node.is_working()) {
      const uint64_t used_bytes = node.statistics.used_bytes() + node.incoming_bytes;
      size_bytes += used_bytes - std::min(used_bytes, node.statistics.reclaim_backlog_bytes());
      continue;
    }
    for (const GroupId id : node.group_ids) {
      const GroupEntry& group = *state.find_group(id);
      if (std::ranges::count(group.record.voters(), node.record.id(),
                             &proto::MemberRecord::node_id) > 0) {
        size_bytes += assess_group(state, group).used_bytes;
      }
    }
  }
  for (const VolumeState* volume : state.get_volumes() | std::views::values) {
    size_bytes += volume->record.has_origin() ? count_uncopied_bytes(state, *volume) : 0;
  }
  return size_bytes;
}

std::vector<uint64_t> list_host_capacities(const ClusterState& state) {
  std::map<std::string_view, uint64_t> capacities_by_host;
  for (const NodeState& node : state.get_nodes()) {
    if (node.is_working() && !node.record.is_draining()) {
      capacities_by_host[node.record.host()] += node.record.capacity_bytes();
    }
  }
  const auto capacities = capacities_by_host | std::views::values;
  return {capacities.begin(), capacities.end()};
}

// The hosts that must hold all copies, and how much more of their capacity may be used.
struct FreeSpace {
  std::vector<uint64_t> host_capacities;  // Empty with fewer than kReplicaCount hosts.
  bool reserves_rebuild = false;
  double fraction = 0;
};

FreeSpace find_free_space(const ClusterState& state) {
  std::vector<uint64_t> capacities = list_host_capacities(state);
  if (capacities.size() < kReplicaCount) {
    return {};
  }
  // With three hosts, a failure starts no rebuild. While a node is out, the reserve is in use.
  const bool reserves_rebuild = capacities.size() > kReplicaCount &&
                                std::ranges::none_of(state.get_nodes(), [](const NodeState& node) {
                                  return node.is_out_of_service() && !node.record.is_replaced();
                                });
  if (reserves_rebuild) {
    capacities.erase(std::ranges::max_element(capacities));
  }
  const double used_fraction = compute_highest_fraction(count_committed_bytes(state), capacities);
  return {capacities, reserves_rebuild, std::max(0.0, kMaxUsedFractionForCopy - used_fraction)};
}

}  // namespace

uint64_t estimate_available_bytes(const ClusterState& state) {
  const FreeSpace space = find_free_space(state);
  if (space.host_capacities.empty()) {
    return 0;
  }
  return static_cast<uint64_t>(space.fraction /
                               compute_highest_fraction(kReplicaCount, space.host_capacities));
}

Result<> check_clone_space(const ClusterState& state, const proto::SnapshotReference& origin,
                           size_t clone_count) {
  const proto::SnapshotRecord& snapshot = get_referenced_snapshot(state, origin);
  uint64_t clone_bytes = 0;
  for (uint32_t index = 0; index < get_layout(state.get_volume(snapshot.volume_id()).record)
                                       .get_group_count(snapshot.size_bytes());
       ++index) {
    clone_bytes += kReplicaCount * estimate_snapshot_bytes(state, snapshot, index);
  }
  const FreeSpace space = find_free_space(state);
  if (clone_bytes == 0 || space.host_capacities.empty()) {
    return {};  // Placement::check_capacity() names a lack of hosts.
  }
  const double max_count =
      space.fraction / compute_highest_fraction(clone_bytes, space.host_capacities);
  if (static_cast<double>(clone_count) <= max_count) {
    return {};
  }
  return make_error(
      ErrorCode::kNoSpace,
      "no space for clone_count={} of '{}@{}': three copies need up to required_bytes={}, and "
      "available_bytes={} keep the nodes under {:.0f}%{}; {} would fit",
      clone_count, state.get_volume(origin.volume_id()).record.name(), origin.name(),
      clone_count * clone_bytes,
      static_cast<uint64_t>(max_count * static_cast<double>(clone_bytes)),
      100 * kMaxUsedFractionForCopy, space.reserves_rebuild ? " after the rebuild of one host" : "",
      static_cast<uint64_t>(max_count));
}

}  // namespace steadydisk
