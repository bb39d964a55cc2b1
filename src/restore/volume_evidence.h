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
  std::map<uint32_t, Group> groups;      // By group index.
  std::vector<uint64_t> sizes;           // That the volume has had, or was about to have.
  proto::VolumeDescription description;  // Empty unless the first group has one.

  // The largest that a gateway exports, or zero.
  uint64_t get_exported_size() const;
  // Every replica and assignment has the same stripe size and key.
  void recover_layout(proto::VolumeRecord& volume) const;
  // Null unless a gateway has reported the group. One of release 0.2.0 reports none.
  const proto::GroupPlacement* find_placement(uint32_t index) const;
};

// A group that was placed again before it was ready may have left members. So this selects one
// group for each index, and drops the replicas of the others.
void select_groups(const VolumeRecords& records, int silent_node_count, VolumeEvidence& evidence);

}  // namespace steadydisk
