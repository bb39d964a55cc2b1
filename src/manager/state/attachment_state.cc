#include "manager/state/attachment_state.h"

#include "base/check.h"
#include "base/rare_path.h"
#include "manager/state/group_health.h"
#include "manager/state/rollback_evidence.h"

namespace steadydisk {
namespace {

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

// The gateway gets its grant before that commits, so a renewal advances by one margin at most.
uint64_t choose_grant_above_lost_grants(const VolumeState& volume) {
  count_rare_path<"manager.lost_grants_fenced">();
  const uint64_t grant = std::max(get_standby_grant(volume) + 1, get_unused_grant(volume));
  return volume.record.gateway().empty()
             ? grant
             : std::min(grant, volume.record.grant() + kLostGrantMargin);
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

std::string get_released_gateway(const ClusterState& state, const VolumeState& volume) {
  const proto::VolumeRecord& record = volume.record;
  const std::string& name = record.migration().destination();
  if (!has_migration_outcome(record, proto::MigrationRecord::ABORTING) ||
      record.migration().released_grant() != record.last_standby_grant() ||
      !state.get_gateways().contains(name) || !state.get_gateways().at(record.gateway()).is_down) {
    return "";
  }
  const GatewayState& destination = state.get_gateways().at(name);
  return destination.is_up() && destination.heartbeat.applied_revision() != 0 &&
                 destination.heartbeat.applied_revision() >= destination.get_pending_revision() &&
                 list_gateway_alarms(destination, {}).empty()
             ? name
             : "";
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

std::vector<VolumeState*> list_attached_peers(ClusterState& state, VolumeState& volume) {
  std::vector<VolumeState*> peers = state.list_epoch_peers(volume);
  std::erase_if(peers, [](const VolumeState* peer) { return peer->record.gateway().empty(); });
  return peers;
}

void change_attachment(ClusterState& state, VolumeState& volume, const AttachmentEvent& event) {
  const Result<VolumeEdit> edit = step_attachment(volume.record, event);
  STEADYDISK_CHECK(edit.has_value(), "{}", edit.error().message);
  state.apply_edit(volume, *edit);
}

void request_fence(ClusterState& state, VolumeState& volume) {
  change_attachment(state, volume, attachment_event::StartFence{});
}

void revoke_attachment(ClusterState& state, VolumeState& volume) {
  if (is_migrating(volume)) {
    change_migration(state, volume, attachment_event::AbortMigration{});
  }
  change_attachment(
      state, volume,
      attachment_event::Detach{is_record_confirmed(volume) ? get_unused_grant(volume) : 0});
}

void detach_if_missing(ClusterState& state, VolumeState& volume) {
  const GatewayState* gateway = state.find_gateway(volume.record.gateway());
  if (gateway != nullptr && gateway->is_up() && is_volume_missing(state, volume)) {
    change_attachment(state, volume, attachment_event::DetachMissing{});
  }
}

bool can_finish_fence(const ClusterState& state, const VolumeState& volume) {
  return !must_fence_lost_grants(state, volume) || is_record_confirmed(volume);
}

void finish_fence(ClusterState& state, VolumeState& volume, uint64_t displaced_grant) {
  const uint64_t next_grant =
      must_fence_lost_grants(state, volume) ? choose_grant_above_lost_grants(volume) : 0;
  change_attachment(state, volume, attachment_event::CommitFence{next_grant, displaced_grant});
}

void fence_lost_grants(ClusterState& state, VolumeState& volume) {
  const uint64_t grant = choose_grant_above_lost_grants(volume);
  if (volume.record.gateway().empty()) {
    change_attachment(state, volume, attachment_event::StartFence{grant});
  } else {
    change_attachment(state, volume, attachment_event::StartRenewal{grant});
  }
}

void change_migration(ClusterState& state, VolumeState& volume, const AttachmentEvent& event) {
  std::vector<VolumeState*> peers = list_attached_peers(state, volume);
  std::erase_if(peers, [&migration = volume.record.migration()](const VolumeState* peer) {
    return !has_migration_outcome(peer->record, migration.outcome()) ||
           peer->record.migration().destination() != migration.destination();
  });
  state.get_writer().reserve_changes(peers.size());
  for (VolumeState* peer : peers) {
    change_attachment(state, *peer, event);
  }
}

void finish_resize(ClusterState& state, VolumeState& volume) {
  volume.record.set_is_snapshot_update_pending(true);
  volume.record.set_size_bytes(volume.record.target_size_bytes());
  volume.record.clear_target_size_bytes();
  // With its old assignment, a restarted gateway would miss the epochs of the new groups.
  if (!volume.record.gateway().empty()) {
    change_attachment(state, volume, attachment_event::StartRenewal{});
  }
  // The new groups have missed the epochs that were issued since their creation.
  state.request_snapshot_update(volume);
  state.publish_volume(volume);
}

}  // namespace steadydisk
