#pragma once

#include "manager/state/cluster_state.h"
#include "manager/state/lost_grants.h"
#include "manager/volume/attachment.h"

// Runs the state machine of manager/volume/attachment.h, with the grants and the consistency groups
// that the leader knows.
namespace steadydisk {

inline bool is_migrating(const VolumeState& volume) {
  return !volume.record.standby_gateway().empty();
}
inline uint64_t get_standby_grant(const VolumeState& volume) {
  return get_standby_grant(volume.record);
}
inline uint64_t get_highest_grant(const VolumeState& volume) {
  return is_migrating(volume) ? get_standby_grant(volume) : volume.record.grant();
}

Result<> check_not_migrating(const VolumeState& volume);
// Says what a pending fence or renewal waits for, for an error message.
std::string describe_pending_fence(ClusterState& state, const VolumeState& volume);
// As in VolumeInfo. A gateway with an alarm may have failed to save the export's removal.
std::string get_released_gateway(const ClusterState& state, const VolumeState& volume);
// Omits the alarms about other volumes, whose names a tenant must not learn.
std::vector<std::string> list_gateway_alarms(const GatewayState& gateway,
                                             std::span<const VolumeState* const> volumes);
// Says why the gateway does not yet hold the volume's grant.
std::string describe_unfenced_export(const ClusterState& state, const GatewayState& gateway,
                                     const VolumeState& volume);
// The id of the snapshot clock that the volumes share. None if all of them are leaving.
std::optional<uint64_t> find_consistency_group_id(const std::vector<VolumeState*>& peers);

// The attached volumes that share a snapshot epoch with `volume`.
std::vector<VolumeState*> list_attached_peers(ClusterState& state, VolumeState& volume);

// The volume's state must have a transition for `event`.
void change_attachment(ClusterState& state, VolumeState& volume, const AttachmentEvent& event);
// Has the manager fence the detached volume's groups with its current grant.
void request_fence(ClusterState& state, VolumeState& volume);
// Detaches the volume by force. A migration of its consistency group is aborted.
void revoke_attachment(ClusterState& state, VolumeState& volume);

// Detaches a volume that a restored catalog lists although it was deleted. Its opening could not
// end, and would block its consistency group. No group remains that could commit a fence.
void detach_if_missing(ClusterState& state, VolumeState& volume);

// A fence or renewal that excludes a gateway continues until no lost grant remains, and so can end
// only with a confirmed record.
bool can_finish_fence(const ClusterState& state, const VolumeState& volume);
// Call once every group has the pending fence or renewal. `displaced_grant` is from the heartbeat
// of the gateway that has renewed.
void finish_fence(ClusterState& state, VolumeState& volume, uint64_t displaced_grant = 0);
// Starts the next fence or renewal towards VolumeState::lost_grant_limit. The record must be
// confirmed, and have no migration and no pending fence or renewal.
void fence_lost_grants(ClusterState& state, VolumeState& volume);

// Applies `event`, in one transaction, to each volume of the consistency group whose migration has
// the same outcome and destination as that of `volume`.
void change_migration(ClusterState& state, VolumeState& volume, const AttachmentEvent& event);

// Call once every group of the target size has started.
void finish_resize(ClusterState& state, VolumeState& volume);

}  // namespace steadydisk
