#include "manager/state/inherited_snapshots.h"

#include "base/rare_path.h"
#include "catalog/catalog_mark.h"
#include "manager/state/rollback_evidence.h"

namespace steadydisk {
namespace {

bool was_snapshot_cut(const VolumeState& volume, SnapshotEpoch epoch) {
  const uint64_t size_bytes =
      volume.snapshots.at(volume.inherited_snapshot_names.at(epoch)).size_bytes();
  return std::all_of(
      volume.groups.begin(),
      volume.groups.begin() + get_layout(volume.record).get_group_count(size_bytes),
      [&](const GroupEntry& group) { return group.reported_snapshot_epoch >= epoch; });
}

void finish_snapshot(ClusterState& state, VolumeState& volume, const std::string& name) {
  proto::SnapshotRecord snapshot = volume.snapshots.at(name);
  snapshot.set_is_ready(true);
  state.put_snapshot(volume, snapshot);
  if (volume.record.import_state().identity() == snapshot.identity() &&
      !is_import_unfinished(volume.record)) {
    volume.record.clear_import_state();
    state.save_volume(volume);
  }
}

}  // namespace

void settle_inherited_snapshots(ClusterState& state, VolumeState& volume) {
  while (!volume.inherited_snapshot_names.empty() && !volume.record.is_snapshot_update_pending()) {
    const SnapshotEpoch epoch = volume.inherited_snapshot_names.begin()->first;
    std::vector<VolumeState*> peers = state.list_epoch_peers(volume);
    std::erase_if(peers,
                  [&](auto* peer) { return !peer->inherited_snapshot_names.contains(epoch); });
    if (std::ranges::any_of(peers, [&](const VolumeState* peer) {
          return peer->record.is_snapshot_update_pending() || !is_record_confirmed(*peer);
        })) {
      return;
    }
    const bool is_cut =
        std::ranges::all_of(peers, [&](auto* peer) { return was_snapshot_cut(*peer, epoch); });
    state.get_writer().reserve_changes(2 * peers.size());
    for (VolumeState* peer : peers) {
      const std::string name = peer->inherited_snapshot_names.extract(epoch).mapped();
      if (is_cut) {
        count_rare_path<"manager.snapshot_finished_at_failover">();
        finish_snapshot(state, *peer, name);
      } else {
        count_rare_path<"manager.snapshot_abandoned_at_failover">();
        state.erase_snapshot(*peer, name);
      }
    }
  }
}

}  // namespace steadydisk
