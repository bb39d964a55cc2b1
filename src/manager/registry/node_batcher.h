#pragma once

#include <deque>
#include <vector>

#include "manager/server/leader_context.h"

namespace steadydisk {

// Delays routine work while there is much of it, so that the messages for one node share a packet.
// In a large cluster each would otherwise cost a system call and a wake-up on both sides. Each node
// has its own deadline, so the nodes do not all get their work at the same moment.
class NodeBatcher {
 public:
  explicit NodeBatcher(const LeaderContext& context)
      : context_(context), timer_(context.runtime.loop) {}

  // Runs `work` inside this call, or within 100 ms.
  void add_work(NodeId node_id, Callback<> work);

 private:
  void run_due_batches();

  const LeaderContext& context_;
  Instant period_end_time_;
  size_t work_count_ = 0;  // In the current period, which lasts one delay.
  size_t previous_work_count_ = 0;
  std::vector<std::vector<Callback<>>> batches_;  // By NodeId.
  std::deque<std::pair<Instant, NodeId>> deadlines_;
  Timer timer_;
};

}  // namespace steadydisk
