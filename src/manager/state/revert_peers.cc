#include "manager/state/revert_peers.h"

#include <algorithm>

#include "manager/state/rollback_evidence.h"

namespace steadydisk {

// A leader stores a prepared grant for all its volumes in one transaction. A merge can store it for
// only some, but then has seen every committed start unless two nodes missed the merge.
bool are_revert_peers_confirmed(const ClusterState& state, const VolumeState& volume) {
  return check_merge_is_complete(state) &&
         std::ranges::all_of(state.get_volumes(), [&](const auto& entry) {
           const VolumeState& other = *entry.second;
           const bool is_peer =
               other.record.grant() == volume.record.grant() ||
               other.record.consistency_group_id() == volume.record.consistency_group_id();
           return !is_peer || is_record_confirmed(other);
         });
}

}  // namespace steadydisk
