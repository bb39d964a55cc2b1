#include "restore/volume_evidence.h"

#include <algorithm>
#include <utility>

namespace steadydisk {
namespace {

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

bool VolumeEvidence::has_selected_groups(const proto::VolumeAssignment& assignment) const {
  for (int index = 0; index < assignment.groups_size(); ++index) {
    if (const auto selected = placements.find(index);
        selected == placements.end() ||
        selected->second->group_id() != assignment.groups(index).group_id()) {
      return false;
    }
  }
  return true;
}

void VolumeEvidence::summarize_replicas() {
  for (const proto::ReplicaInventory* replica : replicas) {
    add_replica(*this, *replica);
  }
  if (groups.contains(0) && !description.ParseFromString(groups.at(0).newest->description())) {
    description.Clear();
  }
  for (const auto& [gateway, assignment] : assignments) {
    sizes.push_back(assignment->size_bytes());
  }
}

}  // namespace steadydisk
