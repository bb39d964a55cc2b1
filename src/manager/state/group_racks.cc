#include "manager/state/group_racks.h"

#include <algorithm>
#include <string>
#include <string_view>

#include "manager/state/group_health.h"

namespace steadydisk {

bool shares_rack_with_voter(const ClusterState& state, const proto::GroupRecord& group,
                            int ignored_index, const NodeState& node) {
  for (int index = 0; !node.record.rack().empty() && index < group.voters_size(); ++index) {
    if (index != ignored_index &&
        state.get_node(group.voters(index).node_id()).record.rack() == node.record.rack()) {
      return true;
    }
  }
  return false;
}

bool restores_rack(const ClusterState& state, const GroupEntry& group, int voter_index,
                   const proto::MemberRecord& member) {
  return group.is_rack_shared[voter_index] &&
         !shares_rack_with_voter(state, group.record, voter_index,
                                 state.get_node(member.node_id()));
}

bool is_rack_exposed(const ClusterState& state, const GroupEntry& group) {
  absl::InlinedVector<std::string_view, kReplicaCount> racks;
  for (const auto* members : {&group.record.voters(), &group.record.retired()}) {
    for (const proto::MemberRecord& member : *members) {
      const std::string& rack = state.get_node(member.node_id()).record.rack();
      if (assess_member(state, group, member).is_voting() &&
          (rack.empty() || std::ranges::count(racks, rack) == 0)) {
        racks.push_back(rack);
      }
    }
  }
  bool is_exposed = racks.size() < kReplicaCount;
  visit_spares(group.record, [&](const proto::MemberRecord& spare) {
    const std::string& rack = state.get_node(spare.node_id()).record.rack();
    is_exposed |= !rack.empty() && std::ranges::count(racks, rack) > 0;
  });
  return is_exposed;
}

}  // namespace steadydisk
