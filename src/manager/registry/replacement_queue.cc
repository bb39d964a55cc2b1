#include "manager/registry/replacement_queue.h"

#include <algorithm>
#include <utility>

namespace steadydisk {
namespace {

// The groups of one tick share a catalog transaction, and each gateway's update.
constexpr Duration kTickInterval = 5ms;

}  // namespace

std::vector<GroupId> list_groups_in_replacement_order(const ClusterState& state,
                                                      const NodeState& node) {
  struct RankedGroup {
    std::pair<bool, uint64_t> priority;
    GroupId id;
  };
  std::vector<RankedGroup> groups;
  for (const GroupId id : node.group_ids) {
    const GroupEntry& group = *state.find_group(id);
    const bool has_slow_voter = std::ranges::any_of(group.record.voters(), [&](const auto& voter) {
      return voter.node_id() != node.record.id() && state.get_node(voter.node_id()).is_slow;
    });
    const auto largest = std::ranges::max_element(group.reports, {}, &MemberReport::used_bytes);
    groups.push_back(
        {{has_slow_voter, largest == group.reports.end() ? 0 : largest->used_bytes}, id});
  }
  std::ranges::stable_sort(groups, std::greater(), &RankedGroup::priority);
  std::vector<GroupId> ids;
  std::ranges::transform(groups, std::back_inserter(ids), &RankedGroup::id);
  return ids;
}

void ReplacementQueue::add_node(const NodeState& node, Instant down_time) {
  const Instant now = context_.get_time();
  const std::vector<GroupId> ids = list_groups_in_replacement_order(context_.state, node);
  entries_[node.record.id()] = {.group_ids = ids,
                                .unmarked_ids = {ids.begin(), ids.end()},
                                .next_time = now,
                                .interval = (down_time - now) / (std::ssize(ids) + 1)};
  mark_due_groups();
}

bool ReplacementQueue::contains_group(GroupId id) const {
  return std::ranges::any_of(
      entries_, [&](const auto& item) { return item.second.unmarked_ids.contains(id); });
}

void ReplacementQueue::mark_due_groups() {
  for (auto& [node_id, entry] : entries_) {
    const NodeState& node = context_.state.get_node(node_id);
    if (!node.is_late && !node.is_down()) {
      entry.unmarked_ids.clear();
    }
    while (!entry.unmarked_ids.empty() &&
           (node.is_down() || entry.next_time <= context_.get_time())) {
      const GroupId id = entry.group_ids[entry.marked_count++];
      entry.unmarked_ids.erase(id);
      entry.next_time += entry.interval;
      if (GroupEntry* group = context_.state.find_group(id)) {
        context_.state.mark_group_dirty(*group, kUrgent);
      }
    }
  }
  std::erase_if(entries_, [](const auto& item) { return item.second.unmarked_ids.empty(); });
  if (!entries_.empty()) {
    timer_.start(kTickInterval, [this] { mark_due_groups(); });
  }
}

}  // namespace steadydisk
