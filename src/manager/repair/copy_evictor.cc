#include "manager/repair/copy_evictor.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <tuple>

#include "base/rare_path.h"
#include "control/heartbeat_timing.h"
#include "manager/repair/group_sample.h"
#include "manager/state/group_links.h"

namespace steadydisk {
namespace {

// Writes fail this long after a full node has run out of copies to evict, or the manager has gone.
constexpr Duration kSpaceWaitLease = 1s;
// An eviction that takes longer, as in a group without a quorum, no longer makes writes wait.
constexpr Duration kEvictionTimeout = 10s;
constexpr Duration kConfirmationPollInterval = 5ms;
constexpr size_t kMaxGroupsPerTick = 8192;

// A removed or replaced node counts only until all its copies have been rebuilt.
bool is_capacity_missing(const NodeState& node) {
  return node.is_out_of_service() && (!node.record.is_replaced() || node.voter_count > 0);
}

// Eviction starts halfway between the end of a rebuild and the write limit, and frees the whole
// margin. So no write waits unless the guests fill the other half within a few heartbeats.
uint64_t get_excess_bytes(const NodeState& node) {
  const uint64_t margin_bytes = get_rebuild_margin_bytes(node);
  const uint64_t used_bytes = node.statistics.used_bytes();
  if (used_bytes + margin_bytes / 2 > node.statistics.write_limit_bytes()) {
    return used_bytes + margin_bytes - node.statistics.write_limit_bytes();
  }
  return node.statistics.is_full() ? 1 : 0;  // For metadata or memory, one copy at a time.
}

bool has_whole_margin(const NodeState& node) {
  return !node.statistics.is_full() &&
         node.statistics.used_bytes() + get_rebuild_margin_bytes(node) <=
             node.statistics.write_limit_bytes();
}

void log_eviction(const NodeState& node, std::string_view copy_kind, GroupId group_id,
                  uint64_t used_bytes) {
  count_rare_path<"manager.copy_evicted">();
  spdlog::warn("node '{}' is nearly full and gives up a {} copy (group_id={} used_bytes={})",
               node.record.name(), copy_kind, group_id, used_bytes);
}

// The group will depend on both other voters, so neither may be about to stop.
bool can_remove_voter(const ClusterState& state, const GroupEntry& group, const GroupHealth& health,
                      int voter_index) {
  for (int index = 0; index < group.record.voters_size(); ++index) {
    const NodeState& node = state.get_node(group.record.voters(index).node_id());
    if (index != voter_index && (node.is_late || node.is_in_maintenance())) {
      return false;
    }
  }
  return is_voter_redundant(health, voter_index) &&
         has_connected_quorum(state, group, find_connected_gateway(state, *group.volume),
                              [&](int index) { return index != voter_index; });
}

}  // namespace

const NodeState* find_substituted_node(const ClusterState& state, const proto::GroupRecord& group,
                                       const proto::MemberRecord& voter) {
  // With failed_member_id=0 the vacancy could never vote, so one more lost disk would end the
  // quorum.
  if (voter.failed_member_id() == 0 || voter.failed_node_id() == 0 ||
      voter.failed_node_id() > state.get_nodes().size()) {
    return nullptr;
  }
  const NodeState& node = state.get_node(voter.failed_node_id());
  const int voter_index = find_voter_index(group, state.get_node(voter.node_id()));
  const bool is_substituted =
      (node.is_out_of_service() ? is_capacity_missing(node) : node.is_late) &&
      node.record.start_count() == voter.failed_start_count() &&
      find_voter_index(group, node) < 0 && !shares_host_with_voter(state, group, voter_index, node);
  return is_substituted ? &node : nullptr;
}

CopyEvictor::CopyEvictor(const LeaderContext& context, NodeRegistry& nodes, LinkChecker& links,
                         MembershipPlanner& planner, GroupReconciler& reconciler,
                         const FailureDetector& detector)
    : context_(context),
      nodes_(nodes),
      links_(links),
      planner_(planner),
      reconciler_(reconciler),
      detector_(detector),
      timer_(context.runtime.loop),
      confirmation_timer_(context.runtime.loop) {
  timer_.start(kHeartbeatInterval, [this] { run_tick(); });
}

void CopyEvictor::run_tick() {
  timer_.start(kHeartbeatInterval, [this] { run_tick(); });
  const Instant now = context_.get_time();
  const std::deque<NodeState>& nodes = context_.state.get_nodes();
  std::erase_if(evictions_, [&](const Eviction& eviction) {
    return now - eviction.start_time >= kEvictionTimeout ||
           !context_.state.get_node(eviction.member.node_id).replicas.contains(eviction.member.id);
  });
  const auto has_activity = [](const NodeState& node) {
    return is_capacity_missing(node) || node.incoming_bytes > 0;
  };
  if (detector_.is_mass_failure() ||
      (evictions_.empty() && std::ranges::none_of(nodes, has_activity))) {
    return;
  }
  examined_group_count_ = 0;
  bool can_free_space = true;
  for (size_t count = 0, index = first_node_index_; count < nodes.size(); ++count, ++index) {
    const NodeState& node = nodes[index % nodes.size()];
    if (examined_group_count_ < kMaxGroupsPerTick) {
      first_node_index_ = (index + 1) % nodes.size();
    }
    if (node.is_working() && !free_space(node) && node.statistics.is_full()) {
      can_free_space = false;
    }
  }
  if (can_free_space && now >= next_renewal_time_) {
    next_renewal_time_ = now + kSpaceWaitLease / 2;
    nodes_.announce_space_wait(kSpaceWaitLease);
  }
}

void CopyEvictor::advance_evictions() {
  std::vector<Eviction> remaining_evictions;
  for (Eviction& eviction : evictions_) {
    if (eviction.awaited_generation == 0 || advance_eviction(eviction)) {
      remaining_evictions.push_back(eviction);
    }
  }
  evictions_ = std::move(remaining_evictions);
  if (std::ranges::any_of(evictions_, &Eviction::awaited_generation)) {
    confirmation_timer_.start(kConfirmationPollInterval, [this] { advance_evictions(); });
  }
}

bool CopyEvictor::advance_eviction(Eviction& eviction) {
  GroupEntry* group = context_.state.find_group(eviction.group_id);
  if (group == nullptr || get_voter_generation(group->record) >= eviction.awaited_generation) {
    return false;
  }
  const NodeState& node = context_.state.get_node(eviction.member.node_id);
  const int voter_index = find_voter_index(group->record, node);
  const GroupHealth health = assess_group(context_.state, *group);
  if (has_whole_margin(node) || !is_substitute(group->record, group->record.voters(voter_index)) ||
      !can_remove_voter(context_.state, *group, health, voter_index)) {
    count_rare_path<"manager.eviction_abandoned">();
    return false;
  }
  const uint64_t awaited_version = Membership::get_final_version(eviction.awaited_generation);
  const auto is_remaining = [&](int index) { return index != voter_index; };
  if (!links_.find_unconfirmed_link(*group, eviction.start_time, is_remaining) &&
      std::ranges::all_of(health.voters, [&](const MemberHealth& voter) {
        return &voter == &health.voters[voter_index] ||
               voter.report->membership_version >= awaited_version;
      })) {
    eviction.awaited_generation = 0;
    log_eviction(node, "rebuilt third", eviction.group_id, eviction.size_bytes);
    reconciler_.change_voters(*group, planner_.plan_eviction(group->record, voter_index));
  }
  return true;
}

bool CopyEvictor::free_space(const NodeState& node) {
  const uint64_t excess_bytes = get_excess_bytes(node);
  const auto count_pending_bytes = [&] {
    return count_evicted_bytes(node) + node.statistics.reclaim_backlog_bytes();
  };
  if (excess_bytes == 0 || excess_bytes <= count_pending_bytes()) {
    return true;
  }
  if (context_.get_time() >= retry_times_[node.record.id()]) {
    if (examined_group_count_ >= kMaxGroupsPerTick ||
        evict_copies(node, excess_bytes - count_pending_bytes())) {
      return true;
    }
  }
  return count_pending_bytes() > 0;
}

bool CopyEvictor::evict_copies(const NodeState& node, uint64_t required_bytes) {
  struct Candidate {
    GroupEntry* group;
    int voter_index;
    MemberReport report;
    bool is_move;
    bool has_target;  // Another node has space for its rebuild.
  };
  std::vector<Candidate> candidates;
  bool has_removable_copy = false;
  bool awaits_late_node = false;
  examined_group_count_ += node.group_ids.size();
  // The eviction of a retired substitute invalidates the iterators of the set.
  for (const GroupId id : std::vector(node.group_ids.begin(), node.group_ids.end())) {
    GroupEntry& group = *context_.state.find_group(id);
    const int index = find_voter_index(group.record, node);
    awaits_late_node |=
        index >= 0 && std::ranges::any_of(group.record.retired(), [&](const auto& member) {
          const NodeState& other = context_.state.get_node(member.node_id());
          return member.node_id() == group.record.voters(index).failed_node_id() && other.is_late &&
                 !other.is_down();
        });
    if (index < 0 && required_bytes > 0) {
      const auto* report =
          std::ranges::find(group.reports, node.record.id(),
                            [](const MemberReport& each) { return each.member.node_id; });
      const uint64_t size_bytes = report == group.reports.end() ? 0 : report->used_bytes;
      if (const std::optional<Member> member = reconciler_.evict_retired_substitute(group, node)) {
        log_eviction(node, "retired", id, size_bytes);
        evictions_.push_back({*member, size_bytes, context_.get_time(), id});
        required_bytes -= std::min(required_bytes, size_bytes);
      }
      has_removable_copy = true;
    }
    const bool may_evict = index >= 0 && is_substitute(group.record, group.record.voters(index));
    const bool is_move_target =
        index >= 0 && group.record.retired_size() == 1 &&
        group.record.voters(index).moved_member_id() == group.record.retired(0).id();
    if (!may_evict && !is_move_target) {
      continue;
    }
    has_removable_copy = true;
    const GroupHealth health = assess_group(context_.state, group);
    const MemberReport* report = health.voters[index].report;
    const bool is_awaited = std::ranges::any_of(evictions_, [&](const Eviction& eviction) {
      return eviction.group_id == id && eviction.awaited_generation != 0;
    });
    if (report == nullptr || health.used_bytes == 0 || !is_voter_redundant(health, index) ||
        is_awaited) {
      continue;
    }
    const bool is_move =
        is_move_target && !report->is_complete && is_moving(context_.state, group, health);
    if (is_move || (may_evict && can_remove_voter(context_.state, group, health, index))) {
      const PlacementRequest request = planner_.make_placement_request(group.record, health, index);
      const bool has_target =
          std::ranges::any_of(context_.state.get_nodes(), [&](const NodeState& other) {
            return planner_.get_placement().is_eligible(other, request);
          });
      candidates.push_back({&group, index, *report, is_move, has_target});
      // The report of an unfinished copy can be far behind its size.
      candidates.back().report.used_bytes = health.used_bytes;
    }
  }
  if (!has_removable_copy && !awaits_late_node) {
    retry_times_[node.record.id()] = context_.get_time() + kSpaceWaitLease;
  }
  // A group with a target is degraded only until its rebuild, an unfinished copy protects least, a
  // primary's removal delays writes, and large copies degrade the fewest groups.
  std::ranges::stable_sort(candidates, std::greater(), [](const Candidate& candidate) {
    const MemberReport& report = candidate.report;
    return std::tuple(candidate.is_move, candidate.has_target, !report.is_complete,
                      !report.is_primary, report.used_bytes);
  });
  for (const auto& [group, voter_index, report, is_move, has_target] : candidates) {
    if (required_bytes == 0) {
      break;
    }
    required_bytes -= std::min(required_bytes, report.used_bytes);
    const GroupId group_id = group->record.id();
    evictions_.push_back({report.member, report.used_bytes, context_.get_time(), group_id,
                          is_move ? 0 : group->record.generation() + 1});
    if (is_move) {
      log_eviction(node, "moving", group_id, report.used_bytes);
      reconciler_.change_voters(
          *group, MembershipPlanner::plan_move_cancellation(group->record, voter_index));
    } else {
      reconciler_.change_voters(*group, MembershipPlanner::plan_next_generation(group->record));
      confirmation_timer_.start(kConfirmationPollInterval, [this] { advance_evictions(); });
    }
  }
  return awaits_late_node;
}

bool CopyEvictor::is_substitute(const proto::GroupRecord& group,
                                const proto::MemberRecord& voter) const {
  const NodeState* node = find_substituted_node(context_.state, group, voter);
  return node != nullptr && node->is_out_of_service();
}

uint64_t CopyEvictor::count_evicted_bytes(const NodeState& node) const {
  uint64_t size_bytes = 0;
  for (const Eviction& eviction : evictions_) {
    size_bytes += eviction.member.node_id == node.record.id() ? eviction.size_bytes : 0;
  }
  return size_bytes;
}

}  // namespace steadydisk
