#include "manager/primary_balancer.h"

#include <algorithm>
#include <utility>

#include "base/rare_path.h"
#include "manager/group_health.h"

namespace steadydisk {
namespace {

constexpr Duration kTransferInterval = 1s;
// A target has been neither silent nor slow for this long.
constexpr Duration kMinStableTime = 30s;
constexpr int kMinDeficit = 2;

int get_primary_share(const NodeState& node) {
  return static_cast<int>(node.voter_count / kReplicaCount);
}

int get_primary_excess(const NodeState& node) {
  return static_cast<int>(node.primary_count) - get_primary_share(node);
}

}  // namespace

PrimaryBalancer::PrimaryBalancer(const LeaderContext& context)
    : context_(context), timer_(context.runtime.loop) {
  timer_.start(kMinStableTime, [this] { run_tick(); });
}

void PrimaryBalancer::run_tick() {
  if (const NodeState* target = choose_target(); target != nullptr && !transfer_) {
    start_transfer(*target);
  }
  timer_.start(kTransferInterval, [this] { run_tick(); });
}

const NodeState* PrimaryBalancer::choose_target() const {
  std::vector<const NodeState*> targets;
  for (const NodeState& node : context_.state.get_nodes()) {
    const int deficit = -get_primary_excess(node);
    if (node.is_up() && context_.get_time() - node.last_irregularity_time >= kMinStableTime &&
        deficit >= kMinDeficit && 2 * deficit > get_primary_share(node)) {
      targets.push_back(&node);
    }
  }
  return targets.empty() ? nullptr : targets[context_.runtime.random.draw_below(targets.size())];
}

void PrimaryBalancer::start_transfer(const NodeState& target) {
  const ClusterState& state = context_.state;
  GroupId group_id = 0;
  Member member;
  int highest_excess = 0;
  for (const GroupId id : target.group_ids) {
    const proto::GroupRecord& group = state.find_group(id)->record;
    const auto voter =
        std::ranges::find(group.voters(), target.record.id(), &proto::MemberRecord::node_id);
    if (voter == group.voters().end() || state.get_unsettled_group_ids().contains(id)) {
      continue;
    }
    const int primary_index = assess_group(state, group).primary_index;
    if (primary_index < 0) {
      continue;
    }
    const int excess = get_primary_excess(state.get_node(group.voters(primary_index).node_id()));
    if (excess > highest_excess) {
      highest_excess = excess;
      group_id = id;
      member = make_member(*voter);
    }
  }
  if (group_id == 0) {
    return;
  }
  count_rare_path<"manager.primary_transfer">();
  transfer_ = std::make_unique<GroupCommand>(
      context_.pool, group_id, member, [this, group_id, member](const Result<CommitReply>& reply) {
        if (reply) {
          record_preference(group_id, member.id);
        }
        transfer_.reset();
      });
}

void PrimaryBalancer::record_preference(GroupId group_id, MemberId member_id) {
  GroupEntry* group = context_.state.find_group(group_id);
  if (group == nullptr) {
    return;
  }
  proto::GroupRecord record = group->record;
  auto& voters = *record.mutable_voters();
  if (const auto voter = std::ranges::find(voters, member_id, &proto::MemberRecord::id);
      voter != voters.end()) {
    voters.SwapElements(0, static_cast<int>(voter - voters.begin()));
    context_.state.update_group(*group, std::move(record));
  }
}

}  // namespace steadydisk
