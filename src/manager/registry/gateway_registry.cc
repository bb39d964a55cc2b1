#include "manager/registry/gateway_registry.h"

#include <algorithm>
#include <utility>

#include "access/tickets.h"
#include "control/control_frame.h"
#include "manager/state/attachment_state.h"
#include "manager/state/names.h"
#include "manager/state/volume_copy.h"

namespace steadydisk {
namespace {

constexpr Duration kUpdateDelay = 2ms;

void add_placements(const VolumeState& volume, uint32_t group_count,
                    google::protobuf::RepeatedPtrField<proto::GroupPlacement>& placements) {
  for (uint32_t index = 0; index < group_count; ++index) {
    proto::GroupPlacement& placement = *placements.Add();
    placement.set_group_id(volume.groups[index].record.id());
    copy_voters(volume.groups[index].record, *placement.mutable_members());
  }
}

void fill_assignment(const ClusterState& state, const VolumeState& volume,
                     const std::string& gateway_name, proto::VolumeAssignment& assignment) {
  const proto::VolumeRecord& record = volume.record;
  const bool is_attached = record.gateway() == gateway_name;
  fill_volume_layout(volume, assignment);
  assignment.set_grant(is_attached ? record.grant() : 0);
  if (record.standby_gateway() == gateway_name) {
    assignment.set_is_standby(true);
    assignment.set_grant(get_standby_grant(volume));
  }
  assignment.set_first_grant(record.first_grant());
  if (record.has_origin()) {
    assignment.set_origin_snapshot_epoch(get_referenced_snapshot(state, record.origin()).epoch());
    add_placements(state.get_volume(record.origin().volume_id()),
                   count_origin_groups(state, volume), *assignment.mutable_origin_groups());
  }
  for (const auto& [name, snapshot] : volume.snapshots) {
    const bool is_snapshot_attached = std::ranges::count(snapshot.gateways(), gateway_name) > 0;
    if (snapshot.is_ready() && (is_attached || is_snapshot_attached)) {
      add_snapshot_export(snapshot, assignment);
      assignment.mutable_snapshots()->rbegin()->set_is_attached(is_snapshot_attached);
    }
  }
}

}  // namespace

void fill_volume_layout(const VolumeState& volume, proto::VolumeAssignment& assignment) {
  const proto::VolumeRecord& record = volume.record;
  assignment.set_volume_id(record.id());
  assignment.set_name(record.name());
  assignment.set_size_bytes(record.size_bytes());
  assignment.set_consistency_group_id(record.consistency_group_id());
  assignment.set_snapshot_epoch(record.snapshot_epoch());
  *assignment.mutable_limits() = record.limits();
  add_placements(volume, get_group_count(record.size_bytes()), *assignment.mutable_groups());
}

void add_snapshot_export(const proto::SnapshotRecord& snapshot,
                         proto::VolumeAssignment& assignment) {
  proto::SnapshotExport& snapshot_export = *assignment.add_snapshots();
  snapshot_export.set_name(snapshot.name());
  snapshot_export.set_epoch(snapshot.epoch());
  snapshot_export.set_size_bytes(snapshot.size_bytes());
}

GatewayRegistry::GatewayRegistry(const LeaderContext& context, NodeRegistry& nodes)
    : context_(context), nodes_(nodes), update_timer_(context.runtime.loop) {}

GatewayState* GatewayRegistry::find_gateway(ConnectionId id) {
  const auto found = gateways_.find(id);
  return found == gateways_.end() ? nullptr : found->second;
}

Result<Admission> GatewayRegistry::register_gateway(ConnectionId id,
                                                    const proto::RegisterGateway& request,
                                                    Instant arrival_time) {
  ClusterState& state = context_.state;
  if (request.cluster_id() != 0 && request.cluster_id() != state.get_cluster_id()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the state of gateway '{}' belongs to cluster_id={}, not to cluster_id={}",
                      request.name(), request.cluster_id(), state.get_cluster_id());
  }
  if (Result<> valid = validate_name("gateway", request.name()); !valid) {
    return tl::unexpected(valid.error());
  }
  GatewayState* known = state.find_gateway(request.name());
  if (known == nullptr || known->is_removed) {
    const size_t count = std::ranges::count_if(
        state.get_gateways(), [](const auto& entry) { return !entry.second.is_removed; });
    if (count >= context_.options.limits.gateway_count) {
      return make_error(
          ErrorCode::kInvalidArgument,
          "gateway '{}' cannot join: the cluster has {} gateways, and the limit is {}",
          request.name(), count, context_.options.limits.gateway_count);
    }
  }
  GatewayState& gateway =
      known != nullptr && !known->is_removed ? *known : state.add_gateway(request.name());
  Result<Admission> admission =
      arbitrate_identity(gateway.presence, gateway.name, request.session_id(), arrival_time,
                         context_.get_time(), context_.options.gateway_timeout);
  if (admission != Admission::kAdmitted) {
    return admission;
  }
  context_.server.close_connection(gateway.presence.connection_id);
  handle_close(gateway.presence.connection_id);
  gateways_[id] = &gateway;
  gateway.presence = {id, request.session_id(), context_.get_time()};
  gateway.is_down = false;
  gateway.heartbeat.Clear();

  proto::FromManager message;
  message.mutable_gateway_registered()->set_cluster_id(state.get_cluster_id());
  context_.send_when_durable(id, std::move(message));
  nodes_.send_directory(id);
  send_update(gateway, /*is_full=*/true);
  return Admission::kAdmitted;
}

void GatewayRegistry::handle_heartbeat(ConnectionId id, const proto::GatewayHeartbeat& heartbeat) {
  if (GatewayState* gateway = find_gateway(id)) {
    gateway->presence.last_message_time = context_.get_time();
    gateway->is_down = false;
    proto::GatewayStatistics statistics = std::move(*gateway->heartbeat.mutable_statistics());
    gateway->heartbeat = heartbeat;
    if (!heartbeat.has_statistics()) {
      *gateway->heartbeat.mutable_statistics() = std::move(statistics);
    }
    if (gateway->is_removed) {
      context_.state.add_gateway(gateway->name);
    }
    record_attachment_progress(*gateway);
  }
}

void GatewayRegistry::record_attachment_progress(GatewayState& gateway) {
  ClusterState& state = context_.state;
  const proto::GatewayHeartbeat& heartbeat = gateway.heartbeat;
  for (const proto::VolumeGrant& promotion : heartbeat.promotions()) {
    VolumeState* volume = state.find_volume(promotion.volume_id());
    if (volume != nullptr && volume->record.standby_gateway() == gateway.name &&
        get_standby_grant(*volume) == promotion.grant()) {
      finish_migration(state, *volume);
    }
  }
  absl::erase_if(gateway.renewal_revisions, [&](const auto& entry) {
    const auto& [id, revision] = entry;
    VolumeState* volume = state.find_volume(id);
    if (volume == nullptr || volume->record.gateway() != gateway.name) {
      return true;
    }
    // A dirty volume may have a newer grant than the gateway has seen.
    if (heartbeat.applied_revision() < revision || gateway.dirty_volume_ids.contains(id) ||
        std::ranges::count(heartbeat.fencing_volume_ids(), id) > 0) {
      return false;
    }
    finish_renewal(state, *volume);
    return true;
  });
}

void GatewayRegistry::handle_release_reply(ConnectionId id, const proto::ReleaseReply& reply) {
  GatewayState* gateway = find_gateway(id);
  if (gateway != nullptr && gateway->releases.contains(reply.volume_id())) {
    gateway->releases[reply.volume_id()].last_reply = reply;
  }
}

void GatewayRegistry::handle_close(ConnectionId id) {
  if (GatewayState* gateway = find_gateway(id)) {
    gateway->presence.connection_id = 0;
    gateways_.erase(id);
  }
}

void GatewayRegistry::schedule_updates() {
  if (update_timer_.is_pending()) {
    return;
  }
  update_timer_.start(kUpdateDelay, [this] {
    for (const std::string& name : context_.state.take_dirty_gateways()) {
      send_update(*context_.state.find_gateway(name), /*is_full=*/false);
    }
  });
}

void GatewayRegistry::send_update(GatewayState& gateway, bool is_full) {
  const absl::btree_set<VolumeId> dirty_ids = std::exchange(gateway.dirty_volume_ids, {});
  ++gateway.sent_revision;
  if (gateway.presence.connection_id == 0) {
    return;
  }
  // An assignment consists of dozens of small objects.
  google::protobuf::Arena arena;
  auto& message = *google::protobuf::Arena::CreateMessage<proto::FromManager>(&arena);
  proto::AssignmentUpdate& update = *message.mutable_assignment_update();
  update.set_revision(gateway.sent_revision);
  update.set_is_full(is_full);
  for (const VolumeId id : is_full ? gateway.volume_ids : dirty_ids) {
    if (gateway.volume_ids.contains(id)) {
      proto::VolumeAssignment& assignment = *update.add_volumes();
      const VolumeState& volume = context_.state.get_volume(id);
      fill_assignment(context_.state, volume, gateway.name, assignment);
      assignment.set_is_release_pending(gateway.releases.contains(id));
      if (volume.record.is_renewal_pending() && volume.record.gateway() == gateway.name) {
        gateway.renewal_revisions[id] = gateway.sent_revision;
      }
      add_tickets(context_.options.ticket_keys, context_.state.get_cluster_id(), gateway.name,
                  assignment);
    } else {
      update.add_removed_volume_ids(id);
    }
  }
  send_frame_when_durable(context_, gateway.presence.connection_id, make_control_frame(message));
}

}  // namespace steadydisk
