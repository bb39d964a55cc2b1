#pragma once

#include "manager/state/cluster_model.h"

// Upper bounds on the encoded size of a VolumeAssignment, for names of the maximum length.
namespace steadydisk {

inline constexpr uint64_t kAssignmentBytesPerSnapshot = 240;

// `group_count` includes the groups of a clone's origin. Each group has an access ticket, which
// lists the epochs of the `attached_snapshot_count` separately attached snapshots.
inline uint64_t estimate_assignment_bytes(size_t group_count, size_t snapshot_count,
                                          size_t attached_snapshot_count) {
  constexpr uint64_t kBytesPerVolume = 392;
  constexpr uint64_t kBytesPerGroup = 128;
  return kBytesPerVolume + snapshot_count * kAssignmentBytesPerSnapshot +
         group_count * (kBytesPerGroup + attached_snapshot_count * sizeof(Interval));
}

// The bound once `volume` has that many more groups and separately attached snapshots.
inline uint64_t estimate_assignment_bytes(const VolumeState& volume, size_t new_group_count = 0,
                                          size_t new_attached_count = 0) {
  const size_t attached_count = std::ranges::count_if(
      volume.snapshots, [](const auto& entry) { return !entry.second.gateways().empty(); });
  constexpr uint64_t kLabelHeaderBytes = 4;
  uint64_t label_bytes = 0;
  for (const proto::VolumeLabel& label : volume.record.labels()) {
    label_bytes += kLabelHeaderBytes + label.ByteSizeLong();
  }
  return label_bytes +
         estimate_assignment_bytes(
             volume.groups.size() * (volume.record.has_origin() ? 2 : 1) + new_group_count,
             volume.snapshots.size(), attached_count + new_attached_count);
}

}  // namespace steadydisk
