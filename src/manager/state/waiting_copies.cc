#include "manager/state/waiting_copies.h"

#include <algorithm>
#include <set>

#include "manager/state/names.h"

namespace steadydisk {

std::string describe_move_confirmation(const std::vector<std::string>& node_names) {
  return fmt::format(
      "if the original stopped for good before it was copied, run `node confirm-move {}`",
      fmt::join(node_names, " "));
}

// Retired members count, because they vote until the change of membership has committed.
std::optional<std::string> describe_waiting_copy(const ClusterState& state, const GroupEntry& group,
                                                 const GroupHealth& health) {
  std::set<std::string> copy_names;
  std::set<std::string> awaited_names;
  std::set<std::string> down_names;
  for (const auto* members : {&group.record.voters(), &group.record.retired()}) {
    for (const proto::MemberRecord& member : *members) {
      const auto [condition, report] = assess_member(state, group, member);
      const proto::NodeRecord& node = state.get_node(member.node_id()).record;
      if (condition == MemberCondition::kDown ||
          (condition == MemberCondition::kFaulty && !node.is_store_copy())) {
        down_names.insert(node.name());
      } else if (report != nullptr && node.is_store_copy()) {
        copy_names.insert(node.name());
        if (const NodeId id = report->awaited_node_id; id != 0 && id <= state.get_nodes().size()) {
          awaited_names.insert(state.get_node(id).record.name());
        }
      }
    }
  }
  visit_spares(group.record, [&](const proto::MemberRecord& spare) {
    const NodeState& node = state.get_node(spare.node_id());
    if (node.is_up() && node.record.is_store_copy()) {
      copy_names.insert(node.record.name());
    }
  });
  // A copy that has heard every voter votes only for the best of their logs. Beside a copied spare,
  // a restarted voter needs both other voters.
  if (awaited_names.empty() && !health.has_primary()) {
    awaited_names = down_names;
  }
  if (copy_names.empty() || awaited_names.empty()) {
    return std::nullopt;
  }
  const std::vector names(copy_names.begin(), copy_names.end());
  return fmt::format(
      "in group {}, the copied store of {} waits for {}, which must start or repair its device or "
      "network; {}",
      group.record.id(), format_name_list(names),
      format_name_list({awaited_names.begin(), awaited_names.end()}),
      describe_move_confirmation(names));
}

}  // namespace steadydisk
