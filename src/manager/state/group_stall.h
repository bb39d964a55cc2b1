#pragma once

#include "manager/state/cluster_state.h"

// Finds the groups that cannot serve although enough of their nodes are up. The manager sends a
// barrier to each group without a primary, so this needs no request of a guest.
namespace steadydisk {

// Maintains the start times in GroupEntry. Call whenever the group is reconciled.
void track_group_stall(const ClusterState& state, GroupEntry& group, Instant now);

// The voters of a takeover report its term before the winner reports that it leads. A voter whose
// node has just been absent may have missed entries.
bool is_changing_primary(const ClusterState& state, const GroupEntry& group, Instant now);

// True if no complete copy has been reachable for kUnavailabilityDelay, so that reads wait.
bool lacks_complete_copy(const ClusterState& state, const GroupEntry& group, Instant now);

// None unless the group has been unable to commit for kUnavailabilityDelay.
std::optional<std::string> describe_group_stall(const ClusterState& state, const GroupEntry& group,
                                                Instant now);

}  // namespace steadydisk
