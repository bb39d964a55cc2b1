#include "gateway/group/early_takeover.h"

#include <algorithm>

#include "base/rare_path.h"
#include "gateway/group/group_client.h"

namespace steadydisk {
namespace {

// Lets the writes in flight have their elections first, and a short false suspicion end.
constexpr Duration kScanDelay = 1ms;
constexpr size_t kMaxGroupsPerStep = 1024;

}  // namespace

EarlyTakeover::EarlyTakeover(NodePool& pool) : pool_(pool), timer_(pool.get_runtime().loop) {
  pool.set_suspicion_handler([this](NodeId node_id) {
    suspect_ids_.insert(node_id);
    unscanned_count_ = groups_.size();
    if (!timer_.is_pending()) {
      timer_.start(kScanDelay, [this] { request_takeovers(); });
    }
  });
}

// Each step rotates the groups that it has examined to the end of the list.
void EarlyTakeover::request_takeovers() {
  std::erase_if(suspect_ids_, [&](NodeId id) { return !pool_.poll_health(id).is_suspect; });
  const size_t group_count = std::min({unscanned_count_, groups_.size(), kMaxGroupsPerStep});
  if (suspect_ids_.empty() || group_count == 0 || pool_.is_overloaded()) {
    suspect_ids_.clear();
    return;
  }
  unscanned_count_ -= group_count;
  timer_.start(0ns, [this] { request_takeovers(); });
  for (size_t count = 0; count < group_count; ++count) {
    GroupClient* group = groups_.front();
    groups_.splice(groups_.end(), groups_, groups_.begin());
    if (suspect_ids_.contains(group->get_stream().get_locator().get_likely_primary().node_id) &&
        group->is_idle_writer() && has_slow_survivor(*group)) {
      count_rare_path<"gateway.early_takeover">();
      group->request_barrier();
    }
  }
}

bool EarlyTakeover::has_slow_survivor(GroupClient& group) {
  return std::ranges::any_of(
      group.get_stream().get_locator().get_membership().voters, [&](const Member& voter) {
        const NodeHealth health = pool_.poll_health(voter.node_id);
        return !health.is_suspect &&
               (health.is_slow ||
                health.device_delay >
                    compute_late_threshold(kMinLateDeviceDelay, pool_.get_commit_latency()));
      });
}

}  // namespace steadydisk
