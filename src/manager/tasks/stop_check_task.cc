#include "manager/tasks/stop_check_task.h"

#include <algorithm>
#include <utility>

#include "manager/state/group_links.h"
#include "manager/state/names.h"

namespace steadydisk {
namespace {

// A rack can have a voter of every group.
constexpr size_t kMaxGroupsPerPoll = 4096;

}  // namespace

StopCheckTask::StopCheckTask(const AdminContext& context, std::string subject,
                             const std::vector<NodeState*>& nodes)
    : AdminTask(context, std::move(subject)) {
  for (const NodeState* node : nodes) {
    node_ids_.insert(node->record.id());
  }
}

AdminTask::Outcome StopCheckTask::advance_task(bool /*is_expired*/) {
  if (start_time_ == Instant::max()) {
    start_time_ = context_.get_time();
    absl::btree_set<GroupId> group_ids;
    for (const NodeId id : node_ids_) {
      const NodeState& node = state_.get_node(id);
      group_ids.insert(node.group_ids.begin(), node.group_ids.end());
    }
    pending_group_ids_.assign(group_ids.begin(), group_ids.end());
    unvisited_count_ = group_ids.size();
  }
  const size_t visit_count = std::min(kMaxGroupsPerPoll, pending_group_ids_.size());
  for (size_t index = 0; index < visit_count; ++index) {
    const GroupEntry* group = state_.find_group(pending_group_ids_.front());
    pending_group_ids_.pop_front();
    if (group != nullptr && group->volume->record.is_ready() && !check_group(*group)) {
      pending_group_ids_.push_back(group->record.id());
    }
  }
  unvisited_count_ -= std::min(unvisited_count_, visit_count);
  if (unvisited_count_ > 0) {
    return std::nullopt;
  }
  deadline_ = std::min(deadline_, context_.get_time() + context_.links.get_timeout());
  if (failed_group_count_ > 0) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "without {}, {} groups would have fewer than two complete, reachable copies, "
                      "in volumes {}{}{}",
                      get_subject(), failed_group_count_,
                      format_name_list({failed_volume_names_.begin(), failed_volume_names_.end()}),
                      link_failure_.empty() ? "" : "; ", link_failure_);
  }
  return pending_group_ids_.empty() ? Outcome(Result<>{}) : std::nullopt;
}

bool StopCheckTask::check_group(const GroupEntry& group) {
  const GroupHealth health = assess_group(state_, group);
  const auto is_remaining = [&](int index) {
    const NodeId node_id = group.record.voters(index).node_id();
    const NodeState& node = state_.get_node(node_id);
    // Primaries report the lag of a copy on such a node up to 2 s later.
    const bool is_starved =
        node.is_slow && node.slow_cause != SlowCause::kDevice && node.slow_delay >= kSlowPeriod;
    return health.voters[index].is_current() && !node.is_late && !is_starved &&
           !node_ids_.contains(node_id);
  };
  // Without a primary, nothing shows whether a member has missed entries.
  if (health.has_primary() && count_colocated_voters(state_, group.record) == 0 &&
      has_connected_quorum(state_, group, find_connected_gateway(state_, *group.volume),
                           is_remaining)) {
    const auto cause = context_.links.find_unconfirmed_link(group, start_time_, is_remaining);
    if (!cause || context_.get_time() < deadline_) {
      return !cause;
    }
    link_failure_ = *cause;
  }
  ++failed_group_count_;
  failed_volume_names_.insert(group.volume->record.name());
  return true;
}

}  // namespace steadydisk
