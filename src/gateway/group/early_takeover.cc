#include "gateway/group/early_takeover.h"

#include <algorithm>

#include "base/rare_path.h"
#include "gateway/group/group_client.h"

namespace steadydisk {
namespace {

// Lets the writes in flight have their elections first, and a short false suspicion end.
constexpr Duration kScanDelay = 1ms;
// With a faster device, a vote and a commit together make no late write.
constexpr Duration kSlowDeviceDelay = 3ms;

}  // namespace

EarlyTakeover::EarlyTakeover(NodePool& pool)
    : pool_(pool), deadline_(pool.get_deadlines(), [this] { request_takeovers(); }) {
  pool.set_suspicion_handler([this](NodeId node_id) {
    suspect_ids_.insert(node_id);
    if (!deadline_.is_pending()) {
      deadline_.start(kScanDelay);
    }
  });
}

void EarlyTakeover::request_takeovers() {
  std::set<NodeId> suspect_ids = std::exchange(suspect_ids_, {});
  std::erase_if(suspect_ids, [&](NodeId id) { return !pool_.poll_health(id).is_suspect; });
  // If the typical commit is slow too, the cluster is overloaded, and elections would add to that.
  if (suspect_ids.empty() || pool_.get_commit_latency() >= kSlowDeviceDelay) {
    return;
  }
  for (GroupClient* group : groups_) {
    if (suspect_ids.contains(group->get_stream().get_locator().get_likely_primary().node_id) &&
        group->is_idle_writer() && has_slow_survivor(*group)) {
      count_rare_path<"gateway.early_takeover">();
      group->request_barrier();
    }
  }
}

bool EarlyTakeover::has_slow_survivor(GroupClient& group) {
  return std::ranges::any_of(group.get_stream().get_locator().get_membership().voters,
                             [&](const Member& voter) {
                               const NodeHealth health = pool_.poll_health(voter.node_id);
                               return !health.is_suspect && health.device_delay >= kSlowDeviceDelay;
                             });
}

}  // namespace steadydisk
