#include "manager/repair/spare_balancer.h"

#include <algorithm>

#include "base/rare_path.h"
#include "manager/placement/spare_placement.h"

namespace steadydisk {
namespace {

// 100 changes a second, or 2 for each node if that is more.
constexpr Duration kTickInterval = 100ms;
constexpr int kMinChangesPerTick = 10;
constexpr int kNodesPerChange = 5;
// A sweep of 400,000 well-placed groups takes 80 s.
constexpr int kChecksPerSweepStep = 512;
constexpr int kChecksPerFailedSearch = 8;
// A spare moves from a node that has a quarter more than the target, plus this many.
constexpr uint32_t kCountTolerance = 8;

}  // namespace

SpareBalancer::SpareBalancer(const LeaderContext& context, const MembershipPlanner& planner,
                             GroupReconciler& reconciler, const FailureDetector& detector)
    : context_(context),
      state_(context.state),
      planner_(planner),
      reconciler_(reconciler),
      detector_(detector),
      timer_(context.runtime.loop) {
  timer_.start(kTickInterval, [this] { run_tick(); });
}

void SpareBalancer::run_tick() {
  timer_.start(kTickInterval, [this] { run_tick(); });
  if (state_.get_cluster_record().format_version() < kSpareVersion ||
      detector_.is_gathering_reports() || detector_.is_mass_failure() ||
      state_.get_writer().get_backlog() >= CatalogWriter::kMaxRoutineBacklog) {
    return;
  }
  remaining_change_count_ =
      std::max(kMinChangesPerTick, static_cast<int>(state_.get_nodes().size()) / kNodesPerChange);
  min_spare_count_ = kMaxCopiesPerNode;
  for (const NodeState& node : state_.get_nodes()) {
    if (can_accept_spare(node) && is_stable(node)) {
      min_spare_count_ = std::min(min_spare_count_, node.spare_count);
    }
  }
  // A slow or leaving node still stores entries, so its spares are less urgent.
  for (const bool is_working : {false, true}) {
    for (const NodeState& node : state_.get_nodes()) {
      if (node.is_working() == is_working && node.spare_count > 0 && remaining_change_count_ > 0 &&
          must_vacate(node)) {
        vacate_node(node);
      }
    }
  }
  remaining_check_count_ = kChecksPerSweepStep;
  sweep_groups();
}

bool SpareBalancer::must_vacate(const NodeState& node) const {
  const Instant expiry_time = context_.get_time() - get_node_fault_timeout(context_.options);
  return node.is_down() || node.is_leaving() ||
         (node.is_slow && node.slow_start_time <= expiry_time) ||
         (node.is_faulty() && node.fault_start_time <= expiry_time);
}

void SpareBalancer::vacate_node(const NodeState& node) {
  // A change invalidates the iterators of the set.
  for (const GroupId id : std::vector(node.spare_group_ids.begin(), node.spare_group_ids.end())) {
    GroupEntry& group = *state_.find_group(id);
    if (group.is_ready() && group.record.spare().node_id() == node.record.id() &&
        assess_group(state_, group).may_commit()) {
      count_rare_path<"manager.spare_vacated">();
      reconciler_.change_spare(group, planner_.find_spare_node(group.record));
      if (--remaining_change_count_ == 0) {
        return;
      }
    }
  }
}

void SpareBalancer::sweep_groups() {
  const auto& volumes = state_.get_volumes();
  auto next = volumes.lower_bound(sweep_volume_name_);
  while (next != volumes.end() && has_budget()) {
    if (sweep_group_index_ < next->second->get_ready_group_count()) {
      improve_placement(next->second->groups[sweep_group_index_++]);
    } else {
      ++next;
      sweep_group_index_ = 0;
    }
    --remaining_check_count_;
  }
  sweep_volume_name_ = next == volumes.end() ? "" : next->first;
}

void SpareBalancer::improve_placement(GroupEntry& group) {
  const proto::GroupRecord& record = group.record;
  const std::deque<NodeState>& nodes = state_.get_nodes();
  NodeId target_id = 0;
  // After a lost release, a spare asks the voters that it knows, so it must not outlive them all.
  const bool has_older_voter = std::ranges::any_of(
      record.voters(),
      [&](const proto::MemberRecord& voter) { return voter.id() < record.spare().id(); });
  if (record.has_spare() && has_older_voter) {
    const NodeState& source = state_.get_node(record.spare().node_id());
    const auto is_far_above = [&](size_t count) {
      return source.spare_count > count + count / 4 + kCountTolerance;
    };
    const bool is_rack_shared = shares_voter_rack(nodes, record, source);
    const bool is_full = source.statistics.is_full();  // It stores no entry.
    if (!group.is_settled || (!is_rack_shared && !is_full && !is_far_above(min_spare_count_))) {
      return;
    }
    target_id = choose_spare_node(nodes, record, [&](const NodeState& target) {
      return is_stable(target) && (shares_voter_rack(nodes, record, target) == is_rack_shared
                                       ? is_full || is_far_above(target.spare_count)
                                       : is_rack_shared);
    });
  } else {
    target_id = planner_.find_spare_node(record);
  }
  if (target_id == 0) {
    remaining_check_count_ -= kChecksPerFailedSearch;
  } else if (const GroupHealth health = assess_group(state_, group);
             health.may_commit() && health.has_applied_generation(record.generation())) {
    count_rare_path<"manager.spare_placed">();
    reconciler_.change_spare(group, target_id);
    --remaining_change_count_;
  }
}

bool SpareBalancer::is_stable(const NodeState& node) const {
  return context_.get_time() >= std::max(node.probation_end_time,
                                         node.last_absence_time + context_.options.rebalance_delay);
}

}  // namespace steadydisk
