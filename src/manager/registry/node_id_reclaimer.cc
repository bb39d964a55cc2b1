#include "manager/registry/node_id_reclaimer.h"

#include <spdlog/spdlog.h>

#include "manager/state/group_health.h"

namespace steadydisk {
namespace {

constexpr Duration kTickInterval = 1s;
constexpr Duration kDrainRequestLifetime = 5s;

std::vector<const proto::MemberRecord*> list_members(const proto::GroupRecord& group) {
  std::vector<const proto::MemberRecord*> members;
  const auto add_member = [&](const proto::MemberRecord& member) { members.push_back(&member); };
  std::ranges::for_each(group.voters(), add_member);
  std::ranges::for_each(group.retired(), add_member);
  visit_spares(group, add_member);
  return members;
}

}  // namespace

void NodeIdReclaimer::record_unlisted_member(const GroupEntry& group, Member member) {
  if (std::ranges::count(list_members(group.record), member.id, &proto::MemberRecord::id) > 0) {
    holder_ids_[member.id] = member.node_id;
    schedule_tick();
  }
}

void NodeIdReclaimer::request_drain(NodeState& node) {
  drain_request_times_[node.record.id()] = context_.get_time();
  if (!node.record.is_draining()) {
    spdlog::warn("draining node '{}', because a catalog restore has issued a node id twice",
                 node.record.name());
    node.record.set_is_draining(true);
    node.record.set_is_drained_for_id(true);
    context_.state.get_writer().put_record(node.record);
  }
  schedule_tick();
}

void NodeIdReclaimer::schedule_tick() {
  if (!timer_.is_pending()) {
    timer_.start(kTickInterval, [this] { run_tick(); });
  }
}

void NodeIdReclaimer::run_tick() {
  ClusterState& state = context_.state;
  if (!state.has_unreported_node()) {
    advance_exchange();
  }
  std::erase_if(drain_request_times_, [&](const auto& entry) {
    return context_.get_time() - entry.second >= kDrainRequestLifetime;
  });
  for (NodeState& node : state.get_nodes()) {
    if (!node.record.is_drained_for_id()) {
      continue;
    }
    schedule_tick();
    if (!state.has_unreported_node() && !drain_request_times_.contains(node.record.id())) {
      node.record.clear_is_draining();
      node.record.clear_is_drained_for_id();
      state.get_writer().put_record(node.record);
    }
  }
  if (!holder_ids_.empty()) {
    schedule_tick();
  }
}

// One exchange at a time, so that the drains need only three other hosts.
void NodeIdReclaimer::advance_exchange() {
  ClusterState& state = context_.state;
  std::erase_if(holder_ids_, [&](const auto& entry) {
    return !state.get_node(entry.second).replicas.contains(entry.first);
  });
  for (const auto& [member_id, holder_id] : holder_ids_) {
    NodeState& holder = state.get_node(holder_id);
    const GroupEntry* group = state.find_group(holder.replicas.at(member_id).group_id);
    if (!holder.is_up() || group == nullptr || assess_group(state, *group).may_commit()) {
      continue;
    }
    const auto voter =
        std::ranges::find(group->record.voters(), member_id, &proto::MemberRecord::id);
    if (voter == group->record.voters().end() || voter->node_id() == holder_id) {
      continue;
    }
    NodeState& listed_node = state.get_node(voter->node_id());
    request_drain(holder);
    request_drain(listed_node);
    if (is_vacant(holder) && is_vacant(listed_node)) {
      exchange_ids_(holder, listed_node);
    }
    return;
  }
}

// True if the store neither has nor will create a member that is addressed by its present id.
bool NodeIdReclaimer::is_vacant(const NodeState& node) const {
  const auto is_absent = [&](const proto::MemberRecord* member) {
    const auto holder = holder_ids_.find(member->id());
    return member->node_id() != node.record.id() ||
           (holder != holder_ids_.end() && holder->second != node.record.id()) ||
           (node.is_up() && !node.replicas.contains(member->id()) &&
            member->start_count() != node.record.start_count());
  };
  const auto has_no_member = [&](GroupId id) {
    return std::ranges::all_of(list_members(context_.state.find_group(id)->record), is_absent);
  };
  return node.record.is_replaced() || (std::ranges::all_of(node.group_ids, has_no_member) &&
                                       std::ranges::all_of(node.spare_group_ids, has_no_member));
}

}  // namespace steadydisk
