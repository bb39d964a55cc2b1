#pragma once

#include <optional>
#include <string>
#include <vector>

#include "manager/state/cluster_state.h"

// The volumes whose newest state the last merge could not prove.
namespace steadydisk {

// For a volume with competing_node_ids: what it waits for, and the remedy.
std::string describe_competing_group(const ClusterState& state, const VolumeState& volume);

// The causes for `status`. Empty unless a volume has an incomplete merge.
std::vector<std::string> describe_incomplete_volumes(const ClusterState& state);

// Notices when another merge may decide between two groups of a volume.
class CompetingGroupMonitor {
 public:
  // `state` must be loaded. Only a merge gives a volume a competing group.
  explicit CompetingGroupMonitor(const ClusterState& state);

  // A reason for a merge, if a silent node has reported or a node has been removed or replaced.
  std::optional<std::string> find_merge_reason(const ClusterState& state) const;

 private:
  std::optional<std::string> volume_name_;
  int silent_node_count_;
  size_t replaced_node_count_;
};

}  // namespace steadydisk
