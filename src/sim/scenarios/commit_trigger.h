#pragma once

#include <utility>

#include "sim/cluster/cluster.h"

namespace steadydisk::sim {

// Runs `action` once, just before a node handles the next CommitRequest. In an idle group that is
// moving, the manager has then verified the target, and the change of voters has not begun.
inline void run_before_next_commit(Cluster& cluster, Callback<> action) {
  cluster.set_message_observer(
      [action = std::move(action), has_run = false](Host&, MessageType type) mutable {
        if (type == get_message_type<CommitRequest>() && !std::exchange(has_run, true)) {
          action();
        }
      });
}

}  // namespace steadydisk::sim
