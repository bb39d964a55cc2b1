#include "manager/registry/gateway_registry.h"

#include <algorithm>
#include <utility>

#include "control/control_frame.h"
#include "control/volume_availability.h"
#include "manager/state/attachment_state.h"
#include "manager/state/export_names.h"
#include "manager/state/names.h"
#include "manager/state/volume_reports.h"

namespace steadydisk {
namespace {

constexpr Duration kUpdateDelay = 2ms;

// A machine that runs the starting process also closes the connections of a process that has ended.
// A restart has the same socket path, and may use a proxy that keeps the old connection.
bool is_paused_on_same_machine(const GatewayState& holder, const proto::RegisterGateway& request) {
  return holder.presence.connection_id != 0 && !holder.heartbeat.is_starting() &&
         holder.presence.session_id != request.session_id() && request.is_starting() &&
         !request.boot_id().empty() && holder.boot_id == request.boot_id() &&
         holder.socket_path != request.socket_path();
}

void record_found_handovers(ClusterState& state, const GatewayState& gateway) {
  for (const proto::VolumeGrant& found : gateway.heartbeat.found_handovers()) {
    VolumeState* volume = state.find_volume(found.volume_id());
    if (volume != nullptr && volume->record.gateway() == gateway.name) {
      if (const Result<VolumeEdit> edit =
              step_attachment(volume->record, attachment_event::RecordHandover{found.grant()})) {
        state.apply_edit(*volume, *edit);
      }
    }
  }
}

}  // namespace

GatewayRegistry::GatewayRegistry(const LeaderContext& context, NodeRegistry& nodes)
    : context_(context), nodes_(nodes), update_timer_(context.runtime.loop) {}

GatewayState* GatewayRegistry::find_gateway(ConnectionId id) {
  const auto found = sessions_.find(id);
  return found == sessions_.end() ? nullptr : &found->second.assignments.get_gateway();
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
  if (known == nullptr) {
    initialize_export_marks(state, gateway, request);
  }
  // The process that has passed its identity check is the original, whichever registers first.
  Result<Admission> admission =
      gateway.heartbeat.is_starting() && !request.is_starting()
          ? Admission::kAdmitted
          : arbitrate_identity(gateway.presence, gateway.name, request.session_id(), arrival_time,
                               context_.get_time(), context_.options.gateway_timeout,
                               request.location());
  if (admission == Admission::kAdmitted && is_paused_on_same_machine(gateway, request)) {
    admission = observe_duplicate(gateway.presence, gateway.name, arrival_time, context_.get_time(),
                                  context_.get_time(), request.location());
  }
  if (admission != Admission::kAdmitted) {
    return admission;
  }
  if (known != nullptr) {
    verify_export_marks(state, gateway, request);
  }
  context_.server.close_connection(gateway.presence.connection_id);
  handle_close(gateway.presence.connection_id);
  if (gateway.presence.session_id != request.session_id()) {
    const bool was_short_run =
        gateway.presence.session_id != 0 &&
        gateway.presence.last_message_time - gateway.start_time < kMinStableRunTime;
    gateway.short_run_count = was_short_run ? gateway.short_run_count + 1 : 0;
    gateway.start_time = context_.get_time();
  }
  if (const uint64_t epoch = state.get_writer().get_order_epoch();
      std::exchange(gateway.order_epoch, epoch) != epoch) {
    state.save_gateway(gateway);
  }
  sessions_.try_emplace(id, context_, gateway);
  gateway.presence = {id, request.session_id(), context_.get_time()};
  gateway.is_down = false;
  gateway.vhost_user_directory = request.vhost_user_directory();
  const bool is_text = google::protobuf::internal::IsStructurallyValidUTF8(request.nbd_socket());
  gateway.nbd_socket = is_text ? request.nbd_socket() : "";
  gateway.heartbeat.Clear();
  gateway.heartbeat.set_is_starting(request.is_starting());

  proto::FromManager message;
  message.mutable_gateway_registered()->set_cluster_id(state.get_cluster_id());
  record_gateway_socket(state, gateway, request);
  context_.send_when_durable(id, std::move(message));
  nodes_.send_directory(id);
  send_update(id);
  return Admission::kAdmitted;
}

void GatewayRegistry::handle_heartbeat(ConnectionId id, const proto::GatewayHeartbeat& heartbeat) {
  if (GatewayState* gateway = find_gateway(id)) {
    gateway->presence.last_message_time = context_.get_time();
    gateway->is_down = false;
    if (heartbeat.has_links()) {
      gateway->presence.links = heartbeat.links();
    }
    gateway->presence.record_duplicate_report(heartbeat.duplicate_location());
    proto::GatewayStatistics statistics = std::move(*gateway->heartbeat.mutable_statistics());
    gateway->heartbeat = heartbeat;
    if (!heartbeat.has_statistics()) {
      *gateway->heartbeat.mutable_statistics() = std::move(statistics);
    }
    sessions_.at(id).keys.send_missing_keys(id, *gateway);
    if (heartbeat.applied_revision() > 0 && !heartbeat.is_starting() &&
        !std::exchange(sessions_.at(id).has_applied_limits, true)) {
      record_applied_limits(*gateway);
    }
    if (gateway->is_removed) {
      context_.state.add_gateway(gateway->name);
    }
    add_volume_reports(context_.state, gateway->name, heartbeat, context_.get_time());
    record_attachment_progress(*gateway);
    record_found_handovers(context_.state, *gateway);
    apply_mark_report(context_.state, *gateway);
    if (Session& session = sessions_.at(id);
        session.assignments.request_name_check(heartbeat.name_check_id())) {
      context_.state.get_writer().confirm_leadership();
      if (!session.is_update_scheduled) {
        send_update(id);
      }
    }
  }
}

// The first revision has every limit that was set in the gateway's absence.
void GatewayRegistry::record_applied_limits(const GatewayState& gateway) {
  context_.state.record_current_gateway(gateway.name);
  for (const VolumeId id : gateway.volume_ids) {
    VolumeState& volume = *context_.state.find_volume(id);
    if (volume.record.are_limits_newest() && volume.record.gateway() == gateway.name) {
      volume.record.clear_are_limits_newest();
      context_.state.save_volume(volume);
    }
  }
}

void GatewayRegistry::record_attachment_progress(GatewayState& gateway) {
  ClusterState& state = context_.state;
  const proto::GatewayHeartbeat& heartbeat = gateway.heartbeat;
  for (const proto::VolumeGrant& promotion : heartbeat.promotions()) {
    VolumeState* volume = state.find_volume(promotion.volume_id());
    if (volume != nullptr && volume->record.standby_gateway() == gateway.name &&
        get_standby_grant(*volume) == promotion.grant()) {
      change_migration(state, *volume, attachment_event::FinishMigration{});
    }
  }
  absl::erase_if(gateway.renewal_revisions, [&](const auto& entry) {
    const auto& [id, revision] = entry;
    VolumeState* volume = state.find_volume(id);
    if (volume == nullptr || volume->record.gateway() != gateway.name ||
        get_attachment_state(volume->record) != AttachmentState::kRenewing) {
      return true;
    }
    // A dirty volume may have a newer grant than the gateway has seen.
    if (heartbeat.applied_revision() < revision || gateway.dirty_volume_ids.contains(id) ||
        std::ranges::count(heartbeat.fencing_volume_ids(), id) > 0 ||
        !can_finish_fence(state, *volume)) {
      return false;
    }
    const auto& grants = heartbeat.displaced_grants();
    const auto displaced = std::ranges::find(grants, id, &proto::VolumeGrant::volume_id);
    finish_fence(state, *volume, displaced == grants.end() ? 0 : displaced->grant());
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
    sessions_.erase(id);
  }
}

void GatewayRegistry::schedule_updates() {
  if (update_timer_.is_pending()) {
    return;
  }
  update_timer_.start(kUpdateDelay, [this] {
    for (const std::string& name : context_.state.take_dirty_gateways()) {
      GatewayState& gateway = *context_.state.find_gateway(name);
      const ConnectionId id = gateway.presence.connection_id;
      if (id != 0 && !sessions_.at(id).is_update_scheduled) {
        send_update(id);
      }
    }
  });
}

void GatewayRegistry::send_update(ConnectionId id) {
  Session& session = sessions_.at(id);
  if (!session.assignments.has_update()) {
    return;
  }
  // An update consists of hundreds of small objects.
  google::protobuf::Arena arena;
  auto& message = *google::protobuf::Arena::CreateMessage<proto::FromManager>(&arena);
  session.assignments.fill_next_update(*message.mutable_assignment_update());
  send_frame_when_durable(context_, id, make_control_frame(message));
  session.is_update_scheduled = session.assignments.has_update();
  // Messages that waited for the catalog together would reach the gateway as one long step.
  if (session.is_update_scheduled) {
    context_.state.get_writer().run_when_durable(session.lifetime.bind([this, id, &session] {
      session.timer.start(kUpdateDelay, [this, id] { send_update(id); });
    }));
  }
}

}  // namespace steadydisk
