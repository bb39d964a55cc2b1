#pragma once

#include <map>
#include <memory>

#include "manager/server/leader_context.h"
#include "manager/state/group_health.h"

namespace steadydisk {

// Moves the primary of a group whose revert cursor has stopped. A revert has no client that would
// request a takeover, and any complete voter can continue it. `context` must outlive the monitor.
class RevertMonitor {
 public:
  explicit RevertMonitor(const LeaderContext& context) : context_(context) {}

  // Call whenever a group of a reverting volume is reconciled.
  void track_revert(const GroupEntry& group, const GroupHealth& health);

 private:
  struct Revert {
    explicit Revert(EventLoop& loop) : timer(loop) {}

    uint64_t grant = 0;
    BlockNumber cursor = 0;
    uint32_t timeout_count = 0;
    Timer timer;
    std::unique_ptr<GroupCommand> handoff;
  };

  void start_timeout(GroupId group_id, Revert& revert);
  void handle_timeout(GroupId group_id);
  // Tries `successors` from the last to the first, until one has become the primary.
  void start_handoff(GroupId group_id, std::vector<Member> successors);

  const LeaderContext& context_;
  std::map<GroupId, Revert> reverts_;  // An entry is erased at the first timeout after its revert.
};

}  // namespace steadydisk
