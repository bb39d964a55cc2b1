#include "manager/repair/copy_balancer.h"

#include <algorithm>
#include <ranges>

#include "base/rare_path.h"
#include "manager/registry/health_quorum.h"
#include "manager/repair/copy_evictor.h"
#include "manager/repair/group_sample.h"
#include "manager/state/node_space.h"

namespace steadydisk {
namespace {

constexpr Duration kTickInterval = 250ms;
// Bounds a tick to about 2 ms for each 200 nodes, also when racks make every move impossible.
constexpr int kMinChecksPerTick = 20'000;
constexpr int kChecksPerNode = 100;
constexpr int kChecksPerGroup = 8;
constexpr int kChecksPerSource = 500;
// Keeps a full node without a possible target from using up every tick.
constexpr Duration kRetryDelay = 10s;
constexpr size_t kGroupSampleSize = 128;
// Half of a node's concurrent fills, so that a rebuild can always start.
constexpr size_t kMaxMovesPerNode = 8;
// The data of a move comes from any of three copies, so a draining node is no bottleneck.
constexpr size_t kMaxMovesPerDrainingNode = 128;
// Two nodes are balanced if their used fractions differ by less than the larger of these.
constexpr double kToleranceOfMean = 0.08;
constexpr double kMinTolerance = 0.02;
// A node with fewer copies than this share of an even split, less the noise of placement, gets
// more.
constexpr double kMinCopyCountShare = 0.9;
constexpr double kCopyCountNoise = 3;
// Only a lack of space justifies a copy on a slow node, or a second one in a rack.
constexpr double kScarceSpaceFraction = 0.8;
// Above this, a node refuses snapshots and soon writes, so a returned node relieves it at once.
constexpr double kUrgentFraction = 0.9;
// Of the limits of metadata and memory. It leaves space for snapshots, which end at 90%.
constexpr double kMaxAccountFraction = 0.88;
// A move out of a shared rack stops below that, so that the next move does not undo it.
constexpr double kMaxFractionForRackMove = 0.7;
// In multiples of member_timeout: how long a node is slow before it loses its copies.
constexpr int kSlowNodeTimeoutRatio = 10;
constexpr size_t kMaxMovesPerSlowNode = 2;

// A move in such a group would keep a node from being stopped, or compete with a replacement.
bool has_late_or_maintained_voter(const ClusterState& state, const proto::GroupRecord& group) {
  return std::ranges::any_of(group.voters(), [&](const proto::MemberRecord& voter) {
    const NodeState& node = state.get_node(voter.node_id());
    return node.is_late || (node.is_in_maintenance() && !node.record.is_draining());
  });
}

// A move can wait, so unlike a rebuild it must not make its target refuse snapshots for metadata
// or memory.
bool has_account_space(const NodeState& node, const PlacementRequest& request) {
  const auto is_below_limit = [](uint64_t used_bytes, uint64_t limit_bytes) {
    return static_cast<double>(used_bytes) < kMaxAccountFraction * static_cast<double>(limit_bytes);
  };
  const proto::NodeStatistics& statistics = node.statistics;
  return is_below_limit(get_reserved_metadata_bytes(node) + request.metadata_bytes,
                        get_metadata_limit_bytes(node, ResourceThreshold::kFull)) &&
         (statistics.memory_limit_bytes() == 0 ||
          is_below_limit(
              statistics.memory_bytes() + (count_uncreated_members(node) + 1) * kReplicaMemoryBytes,
              statistics.memory_limit_bytes()));
}

bool holds_substitute(const ClusterState& state, const NodeState& node, const GroupEntry& group) {
  const int index = find_voter_index(group.record, node);
  return index >= 0 &&
         find_substituted_node(state, group.record, group.record.voters(index)) != nullptr;
}

uint64_t count_substitute_bytes(ClusterState& state, const NodeState& node) {
  uint64_t size_bytes = 0;
  for (const GroupId id : node.group_ids) {
    const GroupEntry& group = *state.find_group(id);
    size_bytes += holds_substitute(state, node, group) ? assess_group(state, group).used_bytes : 0;
  }
  return size_bytes;
}

}  // namespace

bool CopyBalancer::NodeLoad::is_busy() const {
  const bool is_rebuilding = node->incoming_bytes > incoming_move_bytes;
  return is_rebuilding || move_count >= kMaxMovesPerNode;
}

CopyBalancer::CopyBalancer(const LeaderContext& context, MembershipPlanner& planner,
                           GroupReconciler& reconciler, const FailureDetector& detector)
    : context_(context),
      planner_(planner),
      reconciler_(reconciler),
      detector_(detector),
      timer_(context.runtime.loop) {
  timer_.start(kTickInterval, [this] { run_tick(); });
}

void CopyBalancer::run_tick() {
  timer_.start(kTickInterval, [this] { run_tick(); });
  forget_finished_moves();
  compute_loads();
  planner_.get_placement().update_sets();
  if (targets_.empty() || detector_.is_mass_failure()) {
    return;
  }
  remaining_check_count_ =
      std::max(kMinChecksPerTick, kChecksPerNode * static_cast<int>(loads_.size()));
  std::vector<NodeLoad*> full_sources;
  for (NodeLoad& load : loads_) {
    if (load.node->is_working() && load.node->record.is_draining()) {
      start_moves(load, Reason::kDrain);
    } else if (is_stable(*load.node) &&
               load.used_fraction > targets_.front()->used_fraction + tolerance_) {
      full_sources.push_back(&load);
    }
  }
  if (NodeLoad* source = choose_slow_source()) {
    start_moves(*source, Reason::kSlowNode);
  }
  start_rack_moves();
  std::ranges::stable_sort(full_sources, std::greater(), &NodeLoad::used_fraction);
  for (NodeLoad* source : full_sources) {
    start_optional_moves(*source, Reason::kImbalance);
  }
  start_count_moves();
}

void CopyBalancer::start_optional_moves(NodeLoad& source, Reason reason) {
  Instant& retry_time = retry_times_[{source.node->record.id(), reason}];
  if (context_.get_time() >= retry_time && !start_moves(source, reason)) {
    retry_time = context_.get_time() + kRetryDelay;
  }
}

// While kMinTolerance exceeds the relative one, it hides even an empty node, which takes no load.
void CopyBalancer::start_count_moves() {
  if (tolerance_ > kMinTolerance || std::ranges::none_of(targets_, [&](const NodeLoad* target) {
        return has_few_copies(*target->node);
      })) {
    return;
  }
  for (NodeLoad* source : targets_ | std::views::reverse) {
    if (source->node->voter_count > get_even_copy_count(*source->node)) {
      start_optional_moves(*source, Reason::kCopyCount);
    }
  }
}

double CopyBalancer::get_even_copy_count(const NodeState& node) const {
  return copies_per_byte_ * static_cast<double>(node.record.capacity_bytes());
}

bool CopyBalancer::has_few_copies(const NodeState& node) const {
  return !node.is_slow &&
         node.voter_count + kCopyCountNoise < kMinCopyCountShare * get_even_copy_count(node);
}

// Half of the checks remain for the balance, because a layout can make every such move impossible.
void CopyBalancer::start_rack_moves() {
  const int reserved_count = remaining_check_count_ / 2;
  for (size_t count = 0; count < loads_.size() && remaining_check_count_ > reserved_count;
       ++count) {
    if (NodeLoad& load = loads_[rack_cursor_++ % loads_.size()];
        load.node->shared_rack_voter_count > 0 && is_stable(*load.node)) {
      start_moves(load, Reason::kSharedRack);
    }
  }
}

void CopyBalancer::forget_finished_moves() {
  std::erase_if(moves_, [&](const Move& move) {
    const NodeState& source = context_.state.get_node(move.original.node_id);
    const GroupEntry* group = context_.state.find_group(move.group_id);
    return !source.is_working() || !source.replicas.contains(move.original.id) ||
           group == nullptr ||
           (contains_member(make_members(group->record.voters()), move.original.id) &&
            find_interrupted_move(group->record) == nullptr);
  });
}

void CopyBalancer::compute_loads() {
  loads_.clear();
  targets_.clear();
  has_absent_node_ = has_nearly_full_node_ = false;
  for (const NodeState& node : context_.state.get_nodes()) {
    has_absent_node_ |= node.is_late || node.is_out_of_service();
    has_nearly_full_node_ |= node.is_working() && node.get_used_fraction() > kUrgentFraction;
    NodeLoad& load = loads_.emplace_back(NodeLoad{.node = &node});
    load.used_fraction = node.get_used_fraction(node.incoming_bytes) -
                         load.get_fraction(node.statistics.reclaim_backlog_bytes());
  }
  for (const Move& move : moves_) {
    account_move(move);
  }
  double total_fraction = 0;
  double total_copy_count = 0;
  double total_capacity_bytes = 1;
  for (NodeLoad& load : loads_) {
    if (is_stable(*load.node)) {
      targets_.push_back(&load);
      total_fraction += load.used_fraction;
      total_copy_count += load.node->voter_count;
      total_capacity_bytes += static_cast<double>(load.node->record.capacity_bytes());
    }
  }
  copies_per_byte_ = total_copy_count / total_capacity_bytes;
  std::ranges::stable_sort(targets_, {}, &NodeLoad::used_fraction);
  mean_fraction_ = total_fraction / std::max(1.0, static_cast<double>(targets_.size()));
  tolerance_ = std::max(kMinTolerance, kToleranceOfMean * mean_fraction_);
}

void CopyBalancer::account_move(const Move& move) {
  NodeLoad& source = loads_[move.original.node_id - 1];
  source.used_fraction -= source.get_fraction(move.size_bytes);
  ++source.move_count;
  NodeLoad& target = loads_[move.target_id - 1];
  target.incoming_move_bytes += move.size_bytes;
  ++target.move_count;
}

bool CopyBalancer::is_stable(const NodeState& node) const {
  return node.is_working() && !node.is_leaving() &&
         ((has_nearly_full_node_ && !node.is_late) ||
          context_.get_time() - node.last_absence_time >= context_.options.rebalance_delay);
}

// One node at a time, starting with the one that has been slow for longest.
CopyBalancer::NodeLoad* CopyBalancer::choose_slow_source() {
  NodeLoad* source = nullptr;
  Instant start_time =
      context_.get_time() - kSlowNodeTimeoutRatio * context_.options.member_timeout;
  size_t slow_count = 0;
  for (NodeLoad& load : loads_) {
    const NodeState& node = *load.node;
    if (node.is_slow && node.is_working()) {
      ++slow_count;
      if (node.voter_count > 0 && !node.is_leaving() && node.slow_start_time <= start_time) {
        source = &load;
        start_time = node.slow_start_time;
      }
    }
  }
  return slow_count <= 1 + targets_.size() / kNodesPerSlowNode ? source : nullptr;
}

bool CopyBalancer::start_moves(NodeLoad& source, Reason reason) {
  size_t max_move_count = reason == Reason::kDrain ? kMaxMovesPerDrainingNode : kMaxMovesPerNode;
  if (reason == Reason::kSlowNode) {
    max_move_count = kMaxMovesPerSlowNode;
  }
  if (source.move_count >= max_move_count || remaining_check_count_ <= 0) {
    return true;
  }
  bool has_target = false;
  remaining_check_count_ -= kChecksPerSource;
  // Substitutes are evictable. If their size caused the move of another copy, the target would lose
  // space that no eviction returns.
  double substitute_fraction = 0;
  if (reason == Reason::kImbalance && has_absent_node_) {
    remaining_check_count_ -= static_cast<int>(source.node->group_ids.size());
    substitute_fraction = source.get_fraction(count_substitute_bytes(context_.state, *source.node));
  }
  // A source that loses too large a copy is refilled with many small ones, so those come first.
  const auto is_small = [&](GroupId id) {
    const GroupHealth health = assess_group(context_.state, *context_.state.find_group(id));
    return reason != Reason::kImbalance ||
           source.get_fraction(health.used_bytes) <=
               std::max(tolerance_, source.used_fraction - mean_fraction_);
  };
  std::vector<GroupId> ids =
      sample_groups(*source.node, kGroupSampleSize, context_.runtime.get_random("copy_balancer"));
  std::ranges::stable_partition(ids, is_small);
  for (const GroupId id : ids) {
    if (has_target && !is_small(id)) {
      continue;
    }
    remaining_check_count_ -= kChecksPerGroup;
    GroupEntry& group = *context_.state.find_group(id);
    const int voter_index = find_voter_index(group.record, *source.node);
    if (!group.is_ready() || !group.record.retired().empty() || voter_index < 0 ||
        has_late_or_maintained_voter(context_.state, group.record)) {
      continue;
    }
    // Removing a primary would make the gateway find a new one while its writes wait.
    const GroupHealth health = assess_group(context_.state, group);
    if (!health.is_complete() || !health.has_primary() || health.primary_index == voter_index) {
      continue;
    }
    NodeLoad effective_source = source;
    if (!holds_substitute(context_.state, *source.node, group)) {
      effective_source.used_fraction -= substitute_fraction;
    }
    const PlacementRequest request =
        planner_.make_placement_request(group.record, health, voter_index);
    NodeLoad* target = choose_target(effective_source, request, reason, /*is_in_set=*/true);
    if (target == nullptr && reason != Reason::kCopyCount &&
        (reason != Reason::kImbalance || effective_source.used_fraction > kScarceSpaceFraction)) {
      target = choose_target(effective_source, request, reason, /*is_in_set=*/false);
    }
    has_target |= target != nullptr;
    if (target != nullptr && !target->is_busy()) {
      count_rare_path<"manager.copy_moved">();
      const NodeId target_id = target->node->record.id();
      moves_.push_back(
          {id, make_member(group.record.voters(voter_index)), target_id, health.used_bytes});
      account_move(moves_.back());
      target->used_fraction += target->get_fraction(health.used_bytes);
      reconciler_.change_voters(group, planner_.plan_move(group.record, voter_index, target_id));
    }
    if (source.move_count >= max_move_count || remaining_check_count_ <= 0 ||
        (reason == Reason::kCopyCount &&
         source.node->voter_count <= get_even_copy_count(*source.node))) {
      break;
    }
  }
  return has_target;
}

CopyBalancer::NodeLoad* CopyBalancer::choose_target(const NodeLoad& source,
                                                    const PlacementRequest& request, Reason reason,
                                                    bool is_in_set) {
  const Placement& placement = planner_.get_placement();
  const bool is_rack_shared = placement.shares_rack(*source.node, request);
  if ((reason == Reason::kSharedRack && !is_rack_shared) ||
      ((reason == Reason::kImbalance || reason == Reason::kCopyCount) && request.copy_bytes == 0)) {
    return nullptr;
  }
  const double scarce_fraction = std::max(kScarceSpaceFraction, mean_fraction_ + tolerance_);
  const double max_fraction =
      reason == Reason::kSharedRack
          ? std::max(kMaxFractionForRackMove, mean_fraction_ + tolerance_ / 2)
          : std::max(scarce_fraction, reason == Reason::kImbalance ? source.used_fraction : 0);
  const bool may_share_rack =
      (is_rack_shared && reason != Reason::kSharedRack) ||
      (reason == Reason::kImbalance && source.used_fraction > scarce_fraction);
  const bool may_be_slow =
      reason != Reason::kSlowNode && source.used_fraction > kScarceSpaceFraction;
  NodeLoad* busy_target = nullptr;
  NodeLoad* fallback_target = nullptr;  // Of a drain, which must finish.
  for (NodeLoad* target : targets_) {
    const NodeState& node = *target->node;
    if (placement.is_in_set(node, request) != is_in_set) {
      continue;
    }
    --remaining_check_count_;
    // A copy that goes to a much fuller node would later move again.
    if (busy_target != nullptr && target->used_fraction > busy_target->used_fraction + tolerance_) {
      break;
    }
    // A move that would reverse the order of the two nodes could be undone by the next.
    const double moved_fraction =
        source.get_fraction(request.copy_bytes) + target->get_fraction(request.copy_bytes);
    const double difference = source.used_fraction - target->used_fraction;
    if ((reason == Reason::kImbalance && difference <= std::max(tolerance_, moved_fraction)) ||
        (reason == Reason::kCopyCount && (!has_few_copies(node) || difference < moved_fraction)) ||
        (reason == Reason::kSlowNode &&
         target->used_fraction + target->get_fraction(request.copy_bytes) > kScarceSpaceFraction) ||
        !placement.is_eligible(node, request) || !has_account_space(node, request)) {
      continue;
    }
    const bool is_suitable =
        (may_share_rack || !placement.shares_rack(node, request)) &&
        target->used_fraction + target->get_fraction(request.copy_bytes) <= max_fraction &&
        (may_be_slow || context_.get_time() >= node.probation_end_time);
    if (is_suitable && !target->is_busy()) {
      return target;
    }
    NodeLoad*& candidate = is_suitable ? busy_target : fallback_target;
    candidate = candidate == nullptr ? target : candidate;
  }
  return busy_target == nullptr && reason == Reason::kDrain ? fallback_target : busy_target;
}

}  // namespace steadydisk
