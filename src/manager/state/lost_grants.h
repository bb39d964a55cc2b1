#pragma once

#include <string>

#include "catalog/grant_margin.h"
#include "manager/state/cluster_state.h"

// A leader cannot know whether its catalog was restored from a backup, so a silent gateway may hold
// a grant that the catalog lacks. No release gives a gateway a grant that is two margins above the
// last committed one, so a fence that far above the inherited grant excludes every such gateway.
// Snapshot epochs follow the same rule. See journal/bug-reissued-grant.md.
namespace steadydisk {

inline constexpr SnapshotEpoch kLostEpochMargin = 1'000'000;

// Call when a leader loads the volume.
void set_lost_number_limits(VolumeState& volume);

// False once the record's grant exceeds every grant that a former leader can have issued.
inline bool may_have_lost_grant(const VolumeState& volume) {
  return volume.record.grant() < volume.lost_grant_limit;
}
// For a fence of the manager, which must commit before any gateway gets a later grant. The record
// must be confirmed, or the result would hide the groups' higher grant.
inline uint64_t get_unused_grant(const VolumeState& volume) {
  return std::max(volume.record.grant() + 1, volume.lost_grant_limit);
}
// A silent gateway may be alone in knowing the epoch of a failed snapshot, at which its writes then
// cut the groups. The result exceeds it.
SnapshotEpoch get_unused_epoch(ClusterState& state, VolumeState& volume);
// A release before 0.2.1 leaves no evidence, so a gateway that has not registered since one has led
// may hold a grant of any volume.
inline bool may_hold_any_grant(const ClusterState& state, const GatewayState& gateway) {
  return !gateway.is_removed && gateway.order_epoch != state.get_writer().get_order_epoch();
}
// True if the attached volume's own gateway seems able to renew, and such a release may have given
// its next grant to another gateway, which the catalog need not list.
bool should_renew_as_precaution(const ClusterState& state, const VolumeState& volume);
// A registration with a lost grant or epoch would have caused a merge.
bool is_gateway_unregistered(const ClusterState& state, const std::string& name);
// True while a revert or an import depends on the record's grant.
bool is_grant_in_use(const ClusterState& state, const VolumeState& volume);

// Evidence of the next grant, which `gateway_name` is about to get. It is in the record at once,
// and in the groups after their next snapshot update, so a backup from any time shows it after a
// merge.
void add_grant_evidence(ClusterState& state, VolumeState& volume, const std::string& gateway_name);
// True if the evidence shows that a former leader may have begun a migration that the record lacks.
bool may_have_lost_standby(const VolumeState& volume);
// True if it shows that `gateway_name` may hold a grant that is neither in the record nor fenced.
bool has_lost_grant_evidence(const VolumeState& volume, const std::string& gateway_name);
// The same for any gateway.
bool has_lost_grant_evidence(const VolumeState& volume);

}  // namespace steadydisk
