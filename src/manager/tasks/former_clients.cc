#include "manager/tasks/former_clients.h"

#include "control/export_clients.h"
#include "manager/state/attachment_state.h"
#include "manager/state/client_copy.h"

namespace steadydisk {

Result<> check_former_clients(const GatewayState& gateway, const VolumeState& volume) {
  // A gateway that has been rolled back refuses no client, and could not forget one.
  if (!gateway.heartbeat.has_clients() && !gateway.heartbeat.is_starting()) {
    return {};
  }
  for (const proto::ExportClient& client : gateway.clients.clients()) {
    // The gateway tells the other clients from new processes.
    if (!is_known_process(client) && !is_unreported_client(client) &&
        client.export_name() == volume.record.name()) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "a client of an earlier attachment of '{}' may still reconnect to gateway "
                        "'{}', and overwrite newer data; end it, and use --forget-clients",
                        volume.record.name(), gateway.name);
    }
  }
  return {};
}

Result<> check_migration_clients(ClusterState& state, VolumeState& volume,
                                 const proto::MigrateVolumes& request) {
  const GatewayState* gateway = state.find_gateway(request.gateway());
  if (request.action() != proto::MigrateVolumes::START || request.forget_clients() ||
      gateway == nullptr || !gateway->is_up() || is_migrating(volume)) {
    return {};
  }
  for (const VolumeState* peer : state.list_epoch_peers(volume)) {
    if (Result<> ended = check_former_clients(*gateway, *peer);
        !ended && !peer->record.gateway().empty()) {
      return ended;
    }
  }
  return {};
}

void forget_former_clients(ClusterState& state, GatewayState& gateway, VolumeState& volume,
                           const std::string& name) {
  state.publish_volume(volume);
  update_forgotten_exports(
      state, gateway,
      gateway.forgotten_client_names[name] = {gateway.get_pending_revision(), volume.record.id()});
}

}  // namespace steadydisk
