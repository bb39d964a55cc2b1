#pragma once

#include "manager/state/cluster_state.h"
#include "manager/state/lost_grants.h"

// The transitions of a volume's attachment. Each saves the records and publishes them.
namespace steadydisk {

inline bool is_migrating(const VolumeState& volume) {
  return !volume.record.standby_gateway().empty();
}
inline uint64_t get_standby_grant(const VolumeState& volume) { return volume.record.grant() + 1; }
inline uint64_t get_highest_grant(const VolumeState& volume) {
  return is_migrating(volume) ? get_standby_grant(volume) : volume.record.grant();
}

Result<> check_not_migrating(const VolumeState& volume);
// Says what a pending fence or renewal waits for, for an error message.
std::string describe_pending_fence(ClusterState& state, const VolumeState& volume);
// Omits the alarms about other volumes, whose names a tenant must not learn.
std::vector<std::string> list_gateway_alarms(const GatewayState& gateway,
                                             std::span<const VolumeState* const> volumes);
// Says why the gateway does not yet hold the volume's grant.
std::string describe_unfenced_export(const ClusterState& state, const GatewayState& gateway,
                                     const VolumeState& volume);
// The id of the snapshot clock that the volumes share. None if all of them are leaving.
std::optional<uint64_t> find_consistency_group_id(const std::vector<VolumeState*>& peers);

// The volume must be detached, and its former gateway fenced.
void start_attachment(ClusterState& state, VolumeState& volume, const std::string& gateway_name);
// Has the manager fence the volume's groups with its current grant.
void request_fence(ClusterState& state, VolumeState& volume);
// Detaches the volume by force. A migration of its consistency group is aborted.
void revoke_attachment(ClusterState& state, VolumeState& volume);

// Detaches a volume that a restored catalog lists although it was deleted. Its opening could not
// end, and would block its consistency group. No group remains that could commit a fence.
void detach_if_missing(ClusterState& state, VolumeState& volume);

// Gives the volume's gateway a higher grant, with which it fences the groups again and keeps its
// clients. After that no earlier assignment can serve, not even from a state file. The manager's
// own fence must not be pending, because it would take the new grant first.
void start_renewal(ClusterState& state, VolumeState& volume);
// Call once every group has a fence with the current grant.
void finish_renewal(ClusterState& state, VolumeState& volume);
// The same for the end of a pending fence or renewal. One that excludes a gateway continues until
// no lost grant remains, and so must wait for a confirmed record.
bool can_finish_fence(const ClusterState& state, const VolumeState& volume);
void finish_fence(ClusterState& state, VolumeState& volume);
// Starts the next fence or renewal towards VolumeState::lost_grant_limit. The record must be
// confirmed, and have no migration and no pending fence or renewal.
void fence_lost_grants(ClusterState& state, VolumeState& volume);

// These apply to all attached volumes of the volume's consistency group, in one transaction.
void start_migration(ClusterState& state, VolumeState& volume, const std::string& gateway_name);
// `is_requested` records that `migrate --abort` is the cause, so that repeating it succeeds.
void abort_migration(ClusterState& state, VolumeState& volume, bool is_requested = false);
void finish_migration(ClusterState& state, VolumeState& volume);

// Call once every group of the target size has started.
void finish_resize(ClusterState& state, VolumeState& volume);

}  // namespace steadydisk
