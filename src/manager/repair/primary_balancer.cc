#include "manager/repair/primary_balancer.h"

#include <algorithm>
#include <utility>

#include "base/rare_path.h"
#include "health/delay_signal.h"
#include "manager/repair/group_sample.h"
#include "manager/state/group_health.h"

namespace steadydisk {
namespace {

// Longer than the delay of a node's report, so each tick sees the transfers of the one before.
constexpr Duration kTickInterval = 250ms;
constexpr size_t kMaxTransferCount = 256;
constexpr size_t kMaxSourcesPerTick = 16;
// Each transfer delays the writes in flight in its group by about one more write.
constexpr size_t kTransfersPerBalancedNode = 1;
constexpr size_t kTransfersPerLeavingNode = 32;
constexpr size_t kGroupsSampledPerTransfer = 32;
// Two nodes are balanced if their primary fractions differ by less than 8% of the even one.
constexpr double kTolerance = 0.08 / kReplicaCount;

bool should_lead_no_group(const NodeState& node) {
  return node.is_leaving() || node.is_slow || node.is_faulty();
}

// A transfer ends the primary's term at once, but the election needs the durable promises of two
// voters. The primary needs only one voter's device, and the spare's.
bool can_finish_election(const ClusterState& state, const proto::GroupRecord& group) {
  return std::ranges::count_if(group.voters(), [&](const proto::MemberRecord& voter) {
           const NodeState& node = state.get_node(voter.node_id());
           return node.is_working() && !node.is_late &&
                  std::cmp_less(node.statistics.device_delay_us(), kSlowPeriod / 1us);
         }) > kReplicaCount / 2;
}

}  // namespace

PrimaryBalancer::PrimaryBalancer(const LeaderContext& context, const HealthMonitor& monitor)
    : context_(context), monitor_(monitor), timer_(context.runtime.loop) {
  timer_.start(kTickInterval, [this] { run_tick(); });
}

void PrimaryBalancer::run_tick() {
  timer_.start(kTickInterval, [this] { run_tick(); });
  const std::deque<NodeState>& nodes = context_.state.get_nodes();
  primary_count_changes_.assign(nodes.size(), 0);
  double lowest_fraction = 1;
  for (const NodeState& node : nodes) {
    if (is_stable(node) && node.voter_count > 0) {
      lowest_fraction = std::min(lowest_fraction, get_primary_fraction(node));
    }
  }
  std::vector<const NodeState*> sources;
  for (const NodeState& node : nodes) {
    if (node.is_up() && node.primary_count > 0 &&
        (should_lead_no_group(node) || get_primary_fraction(node) > lowest_fraction + kTolerance)) {
      sources.push_back(&node);
    }
  }
  std::ranges::shuffle(sources, context_.runtime.get_random("primary_balancer").get_engine());
  std::ranges::stable_partition(sources,
                                [](const NodeState* node) { return should_lead_no_group(*node); });
  sources.resize(std::min(sources.size(), kMaxSourcesPerTick));
  for (const NodeState* source : sources) {
    start_transfers(*source, should_lead_no_group(*source) ? kTransfersPerLeavingNode
                                                           : kTransfersPerBalancedNode);
  }
}

bool PrimaryBalancer::is_stable(const NodeState& node) const {
  return node.is_working() && !node.is_leaving() &&
         context_.get_time() >= node.probation_end_time &&
         context_.get_time() - node.last_absence_time >= context_.options.rebalance_delay;
}

double PrimaryBalancer::get_primary_fraction(const NodeState& node, int change) const {
  const double count = static_cast<double>(node.primary_count) +
                       primary_count_changes_[node.record.id() - 1] + change;
  return count / std::max(1U, node.voter_count);
}

void PrimaryBalancer::start_transfers(const NodeState& source, size_t max_count) {
  const size_t final_count = std::min(kMaxTransferCount, transfers_.size() + max_count);
  for (const GroupId id : sample_groups(source, max_count * kGroupsSampledPerTransfer,
                                        context_.runtime.get_random("primary_balancer"))) {
    if (transfers_.size() >= final_count) {
      return;
    }
    const proto::MemberRecord* successor = choose_successor(*context_.state.find_group(id), source);
    if (successor != nullptr && !transfers_.contains(id)) {
      start_transfer(id, source, make_member(*successor));
    }
  }
}

const proto::MemberRecord* PrimaryBalancer::choose_successor(const GroupEntry& entry,
                                                             const NodeState& source) const {
  const proto::GroupRecord& group = entry.record;
  const GroupHealth health = assess_group(context_.state, entry);
  if (!health.has_primary() || health.primary_index != find_voter_index(group, source) ||
      !can_finish_election(context_.state, group)) {
    return nullptr;
  }
  const proto::MemberRecord* successor = nullptr;
  std::pair<bool, double> lowest_rank;
  for (int index = 0; index < group.voters_size(); ++index) {
    const NodeState& node = context_.state.get_node(group.voters(index).node_id());
    if (health.voters[index].condition != MemberCondition::kComplete || node.is_late ||
        node.is_leaving()) {
      continue;
    }
    // The volume's gateway would hand the group off again.
    const bool is_slow = node.is_slow || monitor_.is_slow_for_gateway(
                                             entry.volume->record.gateway(), node.record.id());
    // A transfer that would reverse the order of the two nodes could be undone by the next. That of
    // a node's first primary cannot, since none takes a stable node's last.
    const double remaining_fraction = get_primary_fraction(source, -1);
    // RevertMonitor may have moved the primary away from `node`.
    const bool improves_balance =
        is_stable(node) && health.is_complete() && !entry.volume->record.has_revert() &&
        get_primary_fraction(source) > get_primary_fraction(node) + kTolerance &&
        (remaining_fraction >= get_primary_fraction(node, 1) ||
         (remaining_fraction > 0 && get_primary_fraction(node) == 0));
    const std::pair rank(is_slow, get_primary_fraction(node));
    const bool is_better = !is_slow && (improves_balance || source.is_slow);
    if ((source.is_leaving() || source.is_faulty() || is_better) &&
        (successor == nullptr || rank < lowest_rank)) {
      successor = &group.voters(index);
      lowest_rank = rank;
    }
  }
  return successor;
}

void PrimaryBalancer::start_transfer(GroupId group_id, const NodeState& source, Member successor) {
  count_rare_path<"manager.primary_transfer">();
  --primary_count_changes_[source.record.id() - 1];
  ++primary_count_changes_[successor.node_id - 1];
  transfers_[group_id] =
      std::make_unique<GroupCommand>(context_.pool, group_id, successor,
                                     [this, group_id, successor](const Result<CommitReply>& reply) {
                                       if (reply) {
                                         record_preference(group_id, successor.id);
                                       }
                                       transfers_.erase(GroupId{group_id});
                                     });
}

void PrimaryBalancer::record_preference(GroupId group_id, MemberId member_id) {
  GroupEntry* group = context_.state.find_group(group_id);
  if (group == nullptr) {
    return;
  }
  proto::GroupRecord record = group->record;
  auto& voters = *record.mutable_voters();
  // After a takeover, the primary often moves back to the voter that is already the first.
  if (const auto voter = std::ranges::find(voters, member_id, &proto::MemberRecord::id);
      voter != voters.end() && voter != voters.begin()) {
    voters.SwapElements(0, static_cast<int>(voter - voters.begin()));
    context_.state.update_group(*group, std::move(record));
  }
}

}  // namespace steadydisk
