#include "manager/state/attachment_state.h"

#include "base/check.h"
#include "base/rare_path.h"
#include "manager/state/client_copy.h"
#include "manager/state/group_health.h"
#include "manager/state/rollback_evidence.h"

namespace steadydisk {
namespace {

std::vector<VolumeState*> reserve_attached_peers(ClusterState& state, VolumeState& volume) {
  std::vector<VolumeState*> peers = state.list_epoch_peers(volume);
  std::erase_if(peers, [](const VolumeState* peer) { return peer->record.gateway().empty(); });
  state.get_writer().reserve_changes(peers.size());
  return peers;
}

// A migration's destination may be unable to renew, so it has to only if a gateway is suspect.
bool must_fence_lost_grants(const ClusterState& state, const VolumeState& volume) {
  const proto::VolumeRecord& record = volume.record;
  return !record.former_gateways().empty() && may_have_lost_grant(volume) &&
         !is_grant_in_use(state, volume) &&
         (record.gateway().empty() || record.is_renewal_pending() ||
          has_lost_grant_evidence(volume) || should_renew_as_precaution(state, volume) ||
          std::ranges::any_of(record.former_gateways(), [&](const std::string& name) {
            return is_gateway_unregistered(state, name);
          }));
}

void renew_with_grant(ClusterState& state, VolumeState& volume, uint64_t grant) {
  const bool lacks_handover =
      is_migrating(volume) || volume.record.grant_without_handover() == volume.record.grant();
  volume.record.set_grant(grant);
  volume.record.set_grant_without_handover(lacks_handover ? grant : 0);
  volume.record.clear_standby_gateway();
  volume.record.set_is_renewal_pending(true);
  state.save_volume(volume);
  state.publish_volume(volume);
}

}  // namespace

Result<> check_not_migrating(const VolumeState& volume) {
  if (is_migrating(volume)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "volume '{}' is migrating to gateway '{}'; finish or abort that first",
                      volume.record.name(), volume.record.standby_gateway());
  }
  return {};
}

std::string describe_pending_fence(ClusterState& state, const VolumeState& volume) {
  const proto::VolumeRecord& record = volume.record;
  if (record.is_fence_pending() || record.gateway().empty()) {
    return fmt::format("the former gateway of volume '{}' is not yet fenced: {}", record.name(),
                       describe_stalled_volume(state, volume));
  }
  const GatewayState& gateway = *state.find_gateway(record.gateway());
  return fmt::format("gateway '{}' has not yet renewed its attachment of volume '{}': {}",
                     record.gateway(), record.name(),
                     gateway.is_up() ? describe_unfenced_export(state, gateway, volume)
                                     : "it is down; start it, or use `gateway fence`");
}

std::vector<std::string> list_gateway_alarms(const GatewayState& gateway,
                                             std::span<const VolumeState* const> volumes) {
  std::vector<std::string> alarms;
  for (const proto::Alarm& alarm : gateway.heartbeat.typed_alarms()) {
    const bool is_about_gateway = alarm.volume_id() == 0 && alarm.kind() != proto::Alarm::UNKNOWN;
    if (is_about_gateway || std::ranges::any_of(volumes, [&](const VolumeState* volume) {
          return volume->record.id() == alarm.volume_id();
        })) {
      alarms.push_back(alarm.text());
    }
  }
  return alarms;
}

std::string describe_unfenced_export(const ClusterState& state, const GatewayState& gateway,
                                     const VolumeState& volume) {
  const std::string cause = describe_stalled_volume(state, volume);
  const std::vector<std::string> alarms = list_gateway_alarms(gateway, std::array{&volume});
  return alarms.empty() ? cause
                        : fmt::format("it reports \"{}\", or {}", fmt::join(alarms, "; "), cause);
}

std::optional<uint64_t> find_consistency_group_id(const std::vector<VolumeState*>& peers) {
  for (const VolumeState* peer : peers) {
    if (peer->record.consistency_group_change() != proto::VolumeRecord::LEAVING) {
      return peer->record.consistency_group_id();
    }
  }
  return std::nullopt;
}

void start_attachment(ClusterState& state, VolumeState& volume, const std::string& gateway_name) {
  proto::VolumeRecord& record = volume.record;
  STEADYDISK_CHECK(
      record.gateway().empty() && !record.is_fence_pending() && !may_have_lost_grant(volume),
      "volume={} gateway={}", record.name(), record.gateway());
  record.set_gateway(gateway_name);
  record.set_grant(record.grant() + 1);
  record.set_first_grant(record.grant());
  record.set_grant_without_handover(record.grant());
  state.save_volume(volume);
  state.publish_volume(volume);
}

void request_fence(ClusterState& state, VolumeState& volume) {
  volume.record.set_is_fence_pending(true);
  state.save_volume(volume);
  state.mark_volume_dirty(volume);
  state.publish_volume(volume);
}

void revoke_attachment(ClusterState& state, VolumeState& volume) {
  STEADYDISK_CHECK(!volume.record.gateway().empty(), "volume={}", volume.record.name());
  if (is_migrating(volume)) {
    abort_migration(state, volume);
  }
  const std::string gateway_name = volume.record.gateway();
  volume.record.add_former_gateways(gateway_name);
  volume.record.clear_gateway();
  // A migration that a catalog restore has lost may have given out the standby's grant.
  volume.record.set_grant(std::max(get_standby_grant(volume) + 1,
                                   is_record_confirmed(volume) ? get_unused_grant(volume) : 0));
  request_fence(state, volume);
  record_unreported_clients(state, gateway_name, volume);
}

void detach_if_missing(ClusterState& state, VolumeState& volume) {
  const GatewayState* gateway = state.find_gateway(volume.record.gateway());
  if (gateway != nullptr && gateway->is_up() && is_volume_missing(state, volume)) {
    volume.record.set_grant(get_standby_grant(volume) + 1);
    volume.record.clear_gateway();
    volume.record.clear_standby_gateway();
    volume.record.clear_is_fence_pending();
    finish_renewal(state, volume);
    state.publish_volume(volume);
  }
}

void start_renewal(ClusterState& state, VolumeState& volume) {
  renew_with_grant(state, volume, get_standby_grant(volume) + 1);  // As in revoke_attachment().
}

void finish_renewal(ClusterState& state, VolumeState& volume) {
  if (volume.record.consistency_group_change() == proto::VolumeRecord::LEAVING) {
    state.set_consistency_group(volume, "");
  }
  volume.record.clear_consistency_group_change();
  volume.record.set_is_renewal_pending(false);
  volume.record.clear_former_gateways();
  state.save_volume(volume);
}

bool can_finish_fence(const ClusterState& state, const VolumeState& volume) {
  return !must_fence_lost_grants(state, volume) || is_record_confirmed(volume);
}

void finish_fence(ClusterState& state, VolumeState& volume) {
  must_fence_lost_grants(state, volume) ? fence_lost_grants(state, volume)
                                        : finish_renewal(state, volume);
}

// The gateway gets its grant before that commits, so a renewal advances by one margin at most.
void fence_lost_grants(ClusterState& state, VolumeState& volume) {
  count_rare_path<"manager.lost_grants_fenced">();
  const uint64_t grant = std::max(get_standby_grant(volume) + 1, get_unused_grant(volume));
  if (volume.record.gateway().empty()) {
    volume.record.set_grant(grant);
    request_fence(state, volume);
  } else {
    renew_with_grant(state, volume, std::min(grant, volume.record.grant() + kLostGrantMargin));
  }
}

void start_migration(ClusterState& state, VolumeState& volume, const std::string& gateway_name) {
  const proto::VolumeRecord& record = volume.record;
  // A pending fence or renewal would take the standby's grant.
  STEADYDISK_CHECK(
      !record.gateway().empty() && record.gateway() != gateway_name && !is_migrating(volume) &&
          !record.is_fence_pending() && !record.is_renewal_pending(),
      "volume={} gateway={} standby={}", record.name(), record.gateway(), gateway_name);
  for (VolumeState* peer : reserve_attached_peers(state, volume)) {
    peer->record.set_standby_gateway(gateway_name);
    state.save_volume(*peer);
    state.publish_volume(*peer);
  }
}

// A fence by the manager would end the source's attachment too, so the source fences the standby.
void abort_migration(ClusterState& state, VolumeState& volume, bool is_requested) {
  STEADYDISK_CHECK(is_migrating(volume), "volume={}", volume.record.name());
  count_rare_path<"manager.migration_aborted">();
  for (VolumeState* peer : reserve_attached_peers(state, volume)) {
    // An earlier migration's abort says nothing about this one's destination.
    peer->record.set_abort_grant(is_requested ? get_standby_grant(*peer) + 1 : 0);
    const std::string standby_name = peer->record.standby_gateway();
    peer->record.add_former_gateways(standby_name);
    start_renewal(state, *peer);
    record_unreported_clients(state, standby_name, *peer);
  }
}

void finish_migration(ClusterState& state, VolumeState& volume) {
  STEADYDISK_CHECK(is_migrating(volume), "volume={}", volume.record.name());
  count_rare_path<"manager.migration_finished">();
  for (VolumeState* peer : reserve_attached_peers(state, volume)) {
    peer->record.set_grant(get_standby_grant(*peer));
    peer->record.set_handover_grant(peer->record.grant());
    const std::string source_name = peer->record.gateway();
    peer->record.add_former_gateways(source_name);
    peer->record.set_gateway(peer->record.standby_gateway());
    peer->record.clear_standby_gateway();
    request_fence(state, *peer);
    record_unreported_clients(state, source_name, *peer);
  }
}

void finish_resize(ClusterState& state, VolumeState& volume) {
  volume.record.set_is_snapshot_update_pending(true);
  volume.record.set_size_bytes(volume.record.target_size_bytes());
  volume.record.clear_target_size_bytes();
  // With its old assignment, a restarted gateway would miss the epochs of the new groups.
  if (!volume.record.gateway().empty()) {
    start_renewal(state, volume);
  }
  // The new groups have missed the epochs that were issued since their creation.
  state.request_snapshot_update(volume);
  state.publish_volume(volume);
}

}  // namespace steadydisk
