#include "manager/repair/revert_monitor.h"

#include <algorithm>

#include "base/backoff.h"
#include "base/rare_path.h"
#include "manager/state/volume_copy.h"

namespace steadydisk {
namespace {

// Cursors are reported in steps of 16 MiB, for which a paced revert of many groups can need
// minutes. So the timeout doubles each time that it expires.
constexpr Duration kInitialTimeout = 4s;
constexpr Duration kMaxTimeout = 256s;

}  // namespace

void RevertMonitor::track_revert(const GroupEntry& group, const GroupHealth& health) {
  const uint64_t grant = group.volume->record.grant();
  const BlockNumber cursor = get_revert_cursor(*group.volume, health);
  Revert& revert = reverts_.try_emplace(group.record.id(), context_.runtime.loop).first->second;
  if (std::exchange(revert.grant, grant) != grant) {
    revert.timeout_count = 0;
  } else if (cursor <= revert.cursor) {
    return;
  }
  revert.cursor = cursor;
  start_timeout(group.record.id(), revert);
}

void RevertMonitor::start_timeout(GroupId group_id, Revert& revert) {
  revert.handoff.reset();
  revert.timer.start(compute_backoff(kInitialTimeout, revert.timeout_count, kMaxTimeout),
                     [this, group_id] { handle_timeout(group_id); });
}

void RevertMonitor::handle_timeout(GroupId group_id) {
  const GroupEntry* group = context_.state.find_group(group_id);
  if (group == nullptr || !group->volume->record.has_revert() ||
      group->commits[GroupEntry::kRevert].committed == group->volume->record.grant()) {
    reverts_.erase(group_id);
    return;
  }
  const GroupHealth health = assess_group(context_.state, *group);
  // Backups count even if they lag, which an isolated primary reports of both. The order of the
  // voters gives each its turn.
  std::vector<Member> successors;
  for (int distance = kReplicaCount - 1; health.has_primary() && distance > 0; --distance) {
    const int index = (health.primary_index + distance) % static_cast<int>(kReplicaCount);
    if (const MemberHealth& voter = health.voters[index];
        voter.condition >= MemberCondition::kLagging && voter.report->is_complete) {
      successors.push_back(make_member(group->record.voters(index)));
    }
  }
  Revert& revert = reverts_.at(group_id);
  revert.timeout_count += successors.empty() ? 0 : 1;
  start_timeout(group_id, revert);
  start_handoff(group_id, std::move(successors));
}

void RevertMonitor::start_handoff(GroupId group_id, std::vector<Member> successors) {
  if (successors.empty()) {
    return;
  }
  count_rare_path<"manager.revert_handoff">();
  const Member successor = successors.back();
  successors.pop_back();
  reverts_.at(group_id).handoff = std::make_unique<GroupCommand>(
      context_.pool, group_id, successor,
      [this, group_id, successors = std::move(successors)](const Result<CommitReply>& reply) {
        if (!reply) {
          start_handoff(group_id, successors);
        }
      });
}

}  // namespace steadydisk
