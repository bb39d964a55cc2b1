#pragma once

#include <absl/container/btree_set.h>

#include "manager/state/group_health.h"

namespace steadydisk {

// Collects the attached volumes that cannot serve, for one status. Each gets the first cause that
// is found, and the nodes' causes precede the symptoms that its gateway reports. The work grows
// with the faults, not with the number of volumes.
class AvailabilityAssessment {
 public:
  explicit AvailabilityAssessment(const ClusterState& state) : state_(state) {}

  // Call for each unsettled group.
  void add_group(const GroupEntry& group, const GroupHealth& health, Instant now);
  // Then call until it returns true. Each call visits about `work_limit` groups and volumes.
  bool add_next_processes(size_t work_limit, Instant now);
  void fill_status(proto::ClusterStatus& status);

 private:
  // Both return the number of groups or volumes that they have visited.
  size_t add_node(const NodeState& node);
  size_t add_gateway(const GatewayState& gateway, Instant now);
  void add_silent_gateway(const GatewayState& gateway);
  void add_unopened_volumes(const GatewayState& gateway);
  void add_incomplete_group(const GroupEntry& group);
  void add_group_if_partitioned(const GroupEntry& group);
  // Null if the volume is detached.
  const GatewayState* find_gateway(const VolumeState& volume) const;
  bool is_current_fault(const GatewayState& gateway, const proto::VolumeFault& fault,
                        Instant now) const;
  void add_volume(const VolumeState& volume, const std::string& reason,
                  absl::FunctionRef<std::string()> describe_cause);

  const ClusterState& state_;
  size_t next_node_index_ = 0;
  std::string last_gateway_name_;
  absl::btree_set<VolumeId> volume_ids_;
  std::vector<proto::UnavailableVolume> listed_volumes_;
};

}  // namespace steadydisk
