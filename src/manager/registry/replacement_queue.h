#pragma once

#include <absl/container/flat_hash_set.h>

#include <map>
#include <vector>

#include "manager/server/leader_context.h"

namespace steadydisk {

// The groups of a silent node. Those with a voter on a slow node come first, because each of their
// writes now waits for it. Larger groups precede smaller ones, which would otherwise fill all
// survivors evenly until none has space for a large one.
std::vector<GroupId> list_groups_in_replacement_order(const ClusterState& state,
                                                      const NodeState& node);

// Has the groups of a late node reconciled at an even rate that ends when the node would be down.
// A replacement costs the nodes about three commits, so all at once would saturate their threads.
class ReplacementQueue {
 public:
  explicit ReplacementQueue(const LeaderContext& context)
      : context_(context), timer_(context.runtime.loop) {}

  // Marks the first group inside this call. The others leave the queue if the node answers.
  void add_node(const NodeState& node, Instant down_time);
  // A group can be reconciled for another reason while it is queued.
  bool contains_group(GroupId id) const;

 private:
  struct Entry {
    std::vector<GroupId> group_ids;
    size_t marked_count = 0;
    absl::flat_hash_set<GroupId> unmarked_ids;
    Instant next_time;
    Duration interval;
  };

  void mark_due_groups();

  const LeaderContext& context_;
  std::map<NodeId, Entry> entries_;
  Timer timer_;
};

}  // namespace steadydisk
