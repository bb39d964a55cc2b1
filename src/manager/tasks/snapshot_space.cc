#include "manager/tasks/snapshot_space.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "manager/state/node_space.h"

namespace steadydisk {
namespace {

// Below the level at which writes are refused, so that snapshots are refused first.
constexpr uint64_t kMaxUsedPercent = 90;

// After a catalog restore, the record of a node that has not registered has no capacity.
bool has_known_store(const NodeState& node) {
  return !node.record.is_replaced() && node.record.capacity_bytes() >= kBlockSize;
}

Result<> check_node_space(const NodeState& node, const VolumeState& volume, uint64_t cut_count) {
  if (node.is_working() && (node.statistics.is_full() ||
                            100 * find_scarcest_resource(node).used_fraction >= kMaxUsedPercent)) {
    return make_error(ErrorCode::kNoSpace, "no space for a snapshot of volume '{}': {}",
                      volume.record.name(), describe_fullness(node));
  }
  // A node that is down installs the snapshot when it returns.
  const uint64_t final_bytes = get_reserved_metadata_bytes(node) + cut_count * sizeof(SnapshotCut);
  const uint64_t max_bytes =
      get_metadata_limit_bytes(node, ResourceThreshold::kFull) * kMaxUsedPercent / 100;
  if (final_bytes > max_bytes && has_known_store(node)) {
    return make_error(ErrorCode::kNoSpace,
                      "no space for a snapshot of volume '{}': node '{}' would reserve "
                      "metadata_bytes={}, and its limit for snapshots is {}; delete some first",
                      volume.record.name(), node.record.name(), final_bytes, max_bytes);
  }
  return {};
}

}  // namespace

Result<> check_snapshot_space(ClusterState& state, std::span<const VolumeId> volume_ids) {
  absl::flat_hash_map<NodeId, uint64_t> cut_counts;
  for (const VolumeId id : volume_ids) {
    const VolumeState& volume = *state.find_volume(id);
    for (const GroupEntry& group : volume.groups) {
      for (const proto::MemberRecord& voter : group.record.voters()) {
        if (Result<> allowed = check_node_space(state.get_node(voter.node_id()), volume,
                                                ++cut_counts[voter.node_id()]);
            !allowed) {
          return allowed;
        }
      }
    }
  }
  return {};
}

Result<> check_import_space(const ClusterState& state, const VolumeState& volume,
                            const std::map<VolumeId, uint64_t>& import_bytes) {
  absl::flat_hash_map<NodeId, uint64_t> added_bytes;
  for (const auto& [id, size_bytes] : import_bytes) {
    const auto& groups = state.get_volume(id).groups;
    for (const GroupEntry& group : groups) {
      for (const proto::MemberRecord& voter : group.record.voters()) {
        added_bytes[voter.node_id()] += size_bytes / groups.size();
      }
    }
  }
  for (const GroupEntry& group : volume.groups) {
    for (const proto::MemberRecord& voter : group.record.voters()) {
      const NodeState& node = state.get_node(voter.node_id());
      // A restore often follows the deletion of its volume.
      const uint64_t used_bytes =
          node.statistics.used_bytes() -
          std::min(node.statistics.used_bytes(), node.statistics.reclaim_backlog_bytes());
      if (node.is_working() && has_known_store(node) &&
          100 * (used_bytes + added_bytes[voter.node_id()]) >=
              kMaxUsedPercent * node.record.capacity_bytes()) {
        return make_error(ErrorCode::kNoSpace,
                          "no space for an import into volume '{}': node '{}' has used_bytes={} of "
                          "capacity_bytes={}, imports would add {}, and its limit for snapshots "
                          "is {}%",
                          volume.record.name(), node.record.name(), used_bytes,
                          node.record.capacity_bytes(), added_bytes[voter.node_id()],
                          kMaxUsedPercent);
      }
    }
  }
  return {};
}

Result<> check_deletion_space(const ClusterState& state, const VolumeState& volume,
                              const proto::SnapshotRecord& snapshot) {
  if (!volume.live_epochs.contains(snapshot.epoch() - 1) ||
      !volume.live_epochs.contains(snapshot.epoch() + 1)) {
    return {};
  }
  for (const GroupEntry& group : volume.groups) {
    for (const proto::MemberRecord& voter : group.record.voters()) {
      const NodeState& node = state.get_node(voter.node_id());
      const uint64_t reserved_bytes = get_reserved_metadata_bytes(node);
      const uint64_t capacity_bytes = get_metadata_limit_bytes(node, ResourceThreshold::kCapacity);
      if (reserved_bytes > capacity_bytes && has_known_store(node)) {
        return make_error(ErrorCode::kNoSpace,
                          "the deletion of snapshot '{}@{}' can add metadata, and node '{}' has "
                          "reserved metadata_bytes={} of capacity_bytes={}; delete the oldest or "
                          "the newest snapshots first",
                          volume.record.name(), snapshot.name(), node.record.name(), reserved_bytes,
                          capacity_bytes);
      }
    }
  }
  return {};
}

}  // namespace steadydisk
