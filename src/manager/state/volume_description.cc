#include "manager/state/volume_description.h"

#include <algorithm>
#include <functional>
#include <ranges>
#include <vector>

#include "manager/state/snapshot_cuts.h"

namespace steadydisk {
namespace {

constexpr FormatVersion kDescriptionVersion = 5;
// Each takes about 145 bytes of every update. The older ones are in the catalog's backup.
constexpr size_t kMaxDescribedSnapshotCount = 128;

}  // namespace

bool needs_description(const ClusterState& state, const proto::VolumeRecord& record) {
  return state.get_cluster_version() >= kDescriptionVersion &&
         (!record.labels().empty() || record.label_stamp().id() != 0);
}

std::optional<VolumeDescription> make_description(const ClusterState& state,
                                                  const GroupEntry& group) {
  const proto::VolumeRecord& record = group.volume->record;
  if (group.index != 0 || !needs_description(state, record)) {
    return std::nullopt;
  }
  std::vector<const proto::SnapshotRecord*> snapshots;
  for (const auto& [name, snapshot] : group.volume->snapshots) {
    if (snapshot.schedule().empty()) {
      snapshots.push_back(&snapshot);
    }
  }
  std::ranges::sort(snapshots, std::greater(), &proto::SnapshotRecord::epoch);
  proto::VolumeDescription message;
  message.set_name(record.name());
  *message.mutable_labels() = record.labels();
  message.set_label_stamp_id(record.label_stamp().id());
  // Ids ascend, and every change of the labels and every new snapshot allocates one.
  uint64_t revision = std::max(record.label_stamp().id(), record.newest_deleted_snapshot().id());
  for (const auto* snapshot : std::views::take(snapshots, kMaxDescribedSnapshotCount)) {
    *message.add_snapshots() = make_snapshot_export(*snapshot);
    revision = std::max(revision, snapshot->id());
  }
  return VolumeDescription{revision, message.SerializeAsString()};
}

bool has_stored_description(const VolumeState& volume, uint64_t revision) {
  return !volume.record.is_snapshot_update_pending() ||
         volume.have_groups_committed(GroupEntry::kSnapshots, revision, 0, 1);
}

proto::SnapshotExport make_snapshot_export(const proto::SnapshotRecord& snapshot) {
  proto::SnapshotExport snapshot_export;
  snapshot_export.set_name(snapshot.name());
  snapshot_export.set_epoch(snapshot.epoch());
  snapshot_export.set_size_bytes(snapshot.size_bytes());
  snapshot_export.set_id(snapshot.id());
  snapshot_export.set_identity(snapshot.identity());
  snapshot_export.set_created_unix_seconds(snapshot.created_unix_seconds());
  snapshot_export.set_cut_identity(get_cut_identity(snapshot));
  return snapshot_export;
}

}  // namespace steadydisk
