#pragma once

#include <map>
#include <span>
#include <string>

#include "manager/server/leader_context.h"

namespace steadydisk {

// Treats the silence of a whole rack of several hosts as one event, which is likely to end with
// every disk intact. It is the only writer of the rack fields of NodeState.
// See journal/rack-outages.md.
class RackMonitor {
 public:
  explicit RackMonitor(const LeaderContext& context) : context_(context) {}

  // Call whenever nodes may have become late.
  void update_racks();
  // The racks with a working node.
  size_t get_working_rack_count() const { return working_rack_count_; }

 private:
  void update_rack(const std::string& rack, std::span<NodeState* const> nodes);

  const LeaderContext& context_;
  std::map<std::string, Instant> last_silent_times_;  // By rack.
  size_t working_rack_count_ = 0;
};

}  // namespace steadydisk
