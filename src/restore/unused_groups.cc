#include "restore/unused_groups.h"

#include <algorithm>

#include "catalog/silent_nodes.h"

namespace steadydisk {

UnusedGroups::UnusedGroups(const CatalogContents& catalog,
                           const std::map<uint64_t, VolumeRecords>& volumes, bool is_continuation) {
  const proto::ClusterRecord& cluster = *catalog.cluster;
  may_replacement_be_silent_ = may_silent_nodes_hold(
      cluster, /*copy_count=*/2,
      [&](uint32_t id) -> const proto::NodeRecord& { return catalog.nodes[id - 1]; });
  for (const auto& [id, records] : volumes) {
    const proto::VolumeRecord& volume = records.volume;
    const bool was_incomplete = volume.has_incomplete_merge();
    recorded_epochs_[id] =
        was_incomplete ? volume.incomplete_merge().snapshot_epoch() : volume.snapshot_epoch();
    for (size_t index = 0; is_continuation && index < records.groups.size(); ++index) {
      // A merge makes a new group ready without the wait for its abandoned voters.
      if (const proto::GroupRecord& group = records.groups[index];
          (!was_incomplete && index < records.get_ready_group_count()) ||
          (group.id() >= cluster.next_id_after_merge() && group.abandoned_voters().empty())) {
        confirmed_group_ids_.insert(group.id());
      }
    }
  }
}

bool UnusedGroups::mark_volumes(std::map<uint64_t, VolumeRecords>& volumes,
                                const std::map<uint64_t, VolumeEvidence>& evidence) const {
  if (!may_replacement_be_silent_) {
    return false;
  }
  bool is_any_marked = false;
  for (auto& entry : volumes) {
    const uint64_t id = entry.first;
    VolumeRecords& records = entry.second;
    const auto may_be_replaced = [&](const auto& group) {
      return group.first < records.get_ready_group_count() && !group.second.has_served &&
             !confirmed_group_ids_.contains(records.groups[group.first].id());
    };
    // Another merge follows for a volume that is incomplete already.
    if (!records.volume.has_incomplete_merge() &&
        std::ranges::any_of(evidence.at(id).groups, may_be_replaced)) {
      proto::VolumeRecord::IncompleteMerge& merge = *records.volume.mutable_incomplete_merge();
      merge.set_snapshot_epoch(recorded_epochs_.at(id));
      merge.set_may_have_replaced_groups(true);
      is_any_marked = true;
    }
  }
  return is_any_marked;
}

}  // namespace steadydisk
