#pragma once

#include "manager/state/cluster_model.h"

// Upper bounds on the encoded size of a VolumeAssignment, for names of the maximum length.
namespace steadydisk {

inline constexpr uint64_t kAssignmentBytesPerSnapshot = 160;

// `group_count` includes the groups of a clone's origin. Each group has an access ticket, which
// lists the epochs of the `attached_snapshot_count` separately attached snapshots.
inline uint64_t estimate_assignment_bytes(size_t group_count, size_t snapshot_count,
                                          size_t attached_snapshot_count) {
  constexpr uint64_t kBytesPerVolume = 256;
  constexpr uint64_t kBytesPerGroup = 128;
  return kBytesPerVolume + snapshot_count * kAssignmentBytesPerSnapshot +
         group_count * (kBytesPerGroup + attached_snapshot_count * sizeof(Interval));
}

// What the values for a catalog restore need beyond those constants.
inline uint64_t count_restore_bytes(const VolumeState& volume) {
  constexpr uint64_t kFieldHeaderBytes = 4;
  constexpr uint64_t kFixedBytesPerSnapshot = 56;
  const std::string& group = volume.record.consistency_group();
  uint64_t size_bytes = group.empty() ? 0 : kFieldHeaderBytes + group.size();
  for (const proto::VolumeLabel& label : volume.record.labels()) {
    size_bytes += kFieldHeaderBytes + label.ByteSizeLong();
  }
  for (const auto& [name, snapshot] : volume.snapshots) {
    size_bytes += std::max(kAssignmentBytesPerSnapshot,
                           kFixedBytesPerSnapshot + name.size() + snapshot.identity().size()) -
                  kAssignmentBytesPerSnapshot;
  }
  return size_bytes;
}

// The bound once `volume` has that many more groups and separately attached snapshots.
inline uint64_t estimate_assignment_bytes(const VolumeState& volume, size_t new_group_count = 0,
                                          size_t new_attached_count = 0) {
  const size_t attached_count = std::ranges::count_if(
      volume.snapshots, [](const auto& entry) { return !entry.second.gateways().empty(); });
  return count_restore_bytes(volume) +
         estimate_assignment_bytes(
             volume.groups.size() * (volume.record.has_origin() ? 2 : 1) + new_group_count,
             volume.snapshots.size(), attached_count + new_attached_count);
}

}  // namespace steadydisk
