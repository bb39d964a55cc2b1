#pragma once

#include <map>
#include <set>
#include <vector>

#include "catalog/catalog.pb.h"

namespace steadydisk {

// One volume's records.
struct VolumeRecords {
  proto::VolumeRecord volume;
  std::vector<proto::GroupRecord> groups;
  std::map<uint64_t, proto::SnapshotRecord> snapshots;  // By epoch. A new one has no id yet.
};

// What the inventories say about one volume. The pointers refer to them.
struct VolumeEvidence {
  struct Group {
    const proto::ReplicaInventory* newest = nullptr;  // The member with the longest log.
    std::set<uint64_t> member_ids;
  };

  std::map<uint32_t, Group> groups;  // By group index.
  std::vector<uint64_t> sizes;       // That the volume has had, or was about to have.
  std::map<std::string, const proto::VolumeAssignment*> assignments;  // By gateway.
};

// Updates `records`, which has only an id for a volume that the catalog does not know. Returns
// false if such a volume lacks a group. Sets incomplete_merge unless two voters of each group have
// answered.
bool merge_volume(VolumeRecords& records, const VolumeEvidence& evidence, int64_t unix_seconds);

}  // namespace steadydisk
