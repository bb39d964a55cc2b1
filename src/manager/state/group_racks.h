#pragma once

#include "manager/state/cluster_state.h"

// A node without a rack label shares a rack with no other.
namespace steadydisk {

// True if a voter other than the one at `ignored_index` is in the rack of `node`.
bool shares_rack_with_voter(const ClusterState& state, const proto::GroupRecord& group,
                            int ignored_index, const NodeState& node);

// True if the voter shares a rack with another, and `member` in its position would not.
bool restores_rack(const ClusterState& state, const GroupEntry& group, int voter_index,
                   const proto::MemberRecord& member);

// True unless the group has working, committed voters in three racks, and no spare in those. A
// retired spare counts, because its removal may not have committed.
bool is_rack_exposed(const ClusterState& state, const GroupEntry& group);

}  // namespace steadydisk
