#include "restore/volume_evidence.h"

#include <algorithm>
#include <tuple>

namespace steadydisk {
namespace {

// An abandoned group has received nothing but its first fence. Ids ascend only within one catalog.
auto get_service_rank(const proto::ReplicaInventory& replica) {
  return std::tuple(replica.grant(), replica.snapshot_epoch(), replica.volume_size_bytes(),
                    replica.generation(), replica.group_id());
}

// Only a ready group gets a snapshot update, and one precedes each attach and follows each resize.
bool has_served(const proto::ReplicaInventory& replica) { return replica.volume_size_bytes() != 0; }

void add_replica(VolumeEvidence& evidence, const proto::ReplicaInventory& replica) {
  const proto::ReplicaLabel& label = replica.label();
  std::set<uint64_t> snapshot_sizes(replica.live_sizes().begin(), replica.live_sizes().end());
  snapshot_sizes.erase(0);
  evidence.sizes.push_back(label.volume_size_bytes());
  evidence.sizes.push_back(std::max(label.volume_size_bytes(), replica.volume_size_bytes()));
  evidence.sizes.insert(evidence.sizes.end(), snapshot_sizes.begin(), snapshot_sizes.end());
  VolumeEvidence::Group& group = evidence.groups[label.group_index()];
  group.member_ids.insert(replica.member_id());
  group.has_served |= has_served(replica);
  const auto get_position = [](const proto::ReplicaInventory& each) {
    return std::pair(each.last_term(), each.last_index());
  };
  if (group.newest == nullptr || get_position(replica) > get_position(*group.newest)) {
    group.newest = &replica;
  }
}

}  // namespace

uint64_t VolumeEvidence::get_exported_size() const {
  uint64_t size_bytes = 0;
  for (const auto& [gateway, assignment] : assignments) {
    size_bytes = std::max(size_bytes, assignment->size_bytes());
  }
  return size_bytes;
}

void VolumeEvidence::recover_layout(proto::VolumeRecord& volume) const {
  if (!replicas.empty()) {
    copy_layout(replicas.front()->label(), volume);
  } else if (!assignments.empty()) {
    copy_layout(*assignments.begin()->second, volume);
  }
}

const proto::GroupPlacement* VolumeEvidence::find_placement(uint32_t index) const {
  for (const auto& [gateway, assignment] : assignments) {
    if (std::cmp_less(index, assignment->groups_size())) {
      return &assignment->groups(static_cast<int>(index));
    }
  }
  return nullptr;
}

void select_groups(const VolumeRecords& records, int silent_node_count, VolumeEvidence& evidence) {
  std::map<uint64_t, int> member_counts;  // By group id.
  std::set<uint64_t> served_group_ids;
  std::map<uint32_t, const proto::ReplicaInventory*> highest_ranked;
  for (const proto::ReplicaInventory* replica : evidence.replicas) {
    ++member_counts[replica->group_id()];
    if (has_served(*replica)) {
      served_group_ids.insert(replica->group_id());
    }
    auto*& best = highest_ranked[replica->label().group_index()];
    best = best == nullptr || get_service_rank(*replica) > get_service_rank(*best) ? replica : best;
  }
  const auto select_group_id = [&](uint32_t index) {
    if (index < records.get_ready_group_count() && records.groups[index].generation() != 0) {
      // A catalog from an earlier backup may have placed it again while it was still unused.
      const uint64_t recorded_id = records.groups[index].id();
      const proto::ReplicaInventory& other = *highest_ranked.at(index);
      if (has_served(other) && !served_group_ids.contains(recorded_id) &&
          (member_counts[recorded_id] > 0 || other.grant() > records.volume.grant())) {
        return other.group_id();  // The recorded members may have outlived their replacement.
      }
      if (member_counts[recorded_id] + silent_node_count >= 2 ||
          member_counts[other.group_id()] < 2) {
        return recorded_id;
      }
    }
    const proto::GroupPlacement* placement = evidence.find_placement(index);
    return placement != nullptr ? placement->group_id() : highest_ranked.at(index)->group_id();
  };
  std::erase_if(evidence.replicas, [&](const proto::ReplicaInventory* replica) {
    return replica->group_id() != select_group_id(replica->label().group_index());
  });
  for (const proto::ReplicaInventory* replica : evidence.replicas) {
    add_replica(evidence, *replica);
  }
  if (evidence.groups.contains(0) &&
      !evidence.description.ParseFromString(evidence.groups.at(0).newest->description())) {
    evidence.description.Clear();
  }
  for (const auto& [gateway, assignment] : evidence.assignments) {
    evidence.sizes.push_back(assignment->size_bytes());
  }
}

}  // namespace steadydisk
