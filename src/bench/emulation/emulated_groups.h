#pragma once

#include <absl/container/node_hash_map.h>

#include <vector>

#include "base/time.h"
#include "group/membership.h"

namespace steadydisk::bench {

class EmulatedNode;

// The committed state of one group, which its emulated members share instead of replicating it.
struct EmulatedGroup {
  GroupId id = 0;
  Membership membership;
  LogPosition position{.term = 1};
  SnapshotEpoch snapshot_epoch = 0;
  uint64_t live_snapshot_count = 0;
  MemberId primary_id = 0;
  MemberId lagging_member_id = 0;
  Instant stall_end_time;  // It commits nothing before this.
};

// What the nodes of one emulated fleet share.
struct EmulatedGroups {
  absl::node_hash_map<GroupId, EmulatedGroup> groups;
  std::vector<EmulatedNode*> nodes;  // By NodeId. Null until the node has registered.
  uint64_t replacement_count = 0;    // Of members that were created for existing groups.
  bool is_overloaded = false;        // See EmulatedNode.
};

}  // namespace steadydisk::bench
