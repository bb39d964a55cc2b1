#pragma once

#include <vector>

#include "base/random.h"
#include "manager/state/cluster_model.h"

namespace steadydisk {

// Up to `count` groups of `node`, chosen and ordered at random.
inline std::vector<GroupId> sample_groups(const NodeState& node, size_t count, Random& random) {
  const std::vector<GroupId> all_ids(node.group_ids.begin(), node.group_ids.end());
  std::vector<GroupId> ids;
  std::ranges::sample(all_ids, std::back_inserter(ids), static_cast<ptrdiff_t>(count),
                      random.get_engine());
  std::ranges::shuffle(ids, random.get_engine());
  return ids;
}

// Returns the index of the group's voter on `node`, or -1.
inline int find_voter_index(const proto::GroupRecord& group, const NodeState& node) {
  const auto voter =
      std::ranges::find(group.voters(), node.record.id(), &proto::MemberRecord::node_id);
  return voter == group.voters().end() ? -1 : static_cast<int>(voter - group.voters().begin());
}

}  // namespace steadydisk
