#include "manager/state/revert_peers.h"

#include <algorithm>

#include "catalog/revert_intent.h"
#include "manager/state/rollback_evidence.h"

namespace steadydisk {

// A leader stores a prepared grant for all its volumes in one transaction. A merge can store it for
// only some, but then has seen every committed start unless two nodes missed the merge.
bool are_revert_peers_confirmed(const ClusterState& state, const VolumeState& volume) {
  const auto get_revert_id = [&](const VolumeState& other) {
    return get_revert_intent(other.record, state.get_cluster_version()).revert_id();
  };
  return check_merge_is_complete(state) &&
         std::ranges::all_of(state.get_volumes(), [&](const auto& entry) {
           const VolumeState& other = *entry.second;
           const bool is_peer =
               get_revert_id(other) == get_revert_id(volume) ||
               other.record.consistency_group_id() == volume.record.consistency_group_id();
           return !is_peer || is_record_confirmed(other);
         });
}

}  // namespace steadydisk
