#pragma once

#include <map>
#include <set>
#include <vector>

#include "catalog/catalog.pb.h"
#include "group/layout.h"

namespace steadydisk {

// One volume's records.
struct VolumeRecords {
  proto::VolumeRecord volume;
  std::vector<proto::GroupRecord> groups;
  std::map<uint64_t, proto::SnapshotRecord> snapshots;  // By epoch. A new one has no id yet.

  uint32_t get_ready_group_count() const {
    return volume.is_ready() ? get_layout(volume).get_group_count(volume.size_bytes()) : 0;
  }
  // As far as the catalog knows. An incomplete merge can adopt the grant of another group.
  bool was_never_attached() const {
    return volume.grant() == 0 || volume.incomplete_merge().was_never_attached();
  }
};

// What the inventories say about one volume. The pointers refer to them.
struct VolumeEvidence {
  struct Group {
    const proto::ReplicaInventory* newest = nullptr;  // The member with the longest log.
    std::set<uint64_t> member_ids;
    bool has_served = false;  // A member has a snapshot update, so no catalog replaces the group.
  };

  std::vector<const proto::ReplicaInventory*> replicas;
  std::map<std::string, const proto::VolumeAssignment*> assignments;  // By gateway.
  // select_groups() derives these.
  std::vector<const proto::ReplicaInventory*> unselected_replicas;
  std::set<uint32_t> competing_node_ids;  // As in VolumeRecord.IncompleteMerge.
  // Of the selected groups that a gateway has reported, by group index.
  std::map<uint32_t, const proto::GroupPlacement*> placements;
  std::map<uint32_t, Group> groups;      // By group index.
  std::vector<uint64_t> sizes;           // That the volume has had, or was about to have.
  proto::VolumeDescription description;  // Empty unless the first group has one.

  // The largest that a gateway exports, or zero.
  uint64_t get_exported_size() const;
  // Every replica and assignment has the same stripe size and key.
  void recover_layout(proto::VolumeRecord& volume) const;
  // True unless `assignment` has a group that was not selected.
  bool has_selected_groups(const proto::VolumeAssignment& assignment) const;
  // Derives `groups`, `sizes` and `description` from the selected replicas.
  void summarize_replicas();
};

// Only a ready group gets a snapshot update, and one precedes each attach and follows each resize.
inline bool has_served(const proto::ReplicaInventory& replica) {
  return replica.volume_size_bytes() != 0;
}

}  // namespace steadydisk
