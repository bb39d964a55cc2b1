#include "manager/state/client_copy.h"

#include <algorithm>

#include "control/export_clients.h"
#include "manager/state/attachment_state.h"
#include "manager/state/export_names.h"

namespace steadydisk {
namespace {

constexpr size_t kMaxStoredBytes = 256 << 10;

proto::ExportClient make_volume_client(const VolumeState& volume) {
  proto::ExportClient client;
  client.set_export_name(volume.record.name());
  client.set_volume_id(volume.record.id());
  return client;
}

// The lowest grant with which the gateway may have last served a client. Zero if it has none.
uint64_t get_served_grant(const VolumeState& volume, const std::string& gateway_name) {
  const proto::VolumeRecord& record = volume.record;
  if (record.gateway() != gateway_name) {
    return record.standby_gateway() == gateway_name ? get_standby_grant(volume) : 0;
  }
  return has_migration_outcome(record, proto::MigrationRecord::ABORTING)
             ? record.last_standby_grant() - 1
             : record.grant();
}

void add_unreported_clients(ClusterState& state, const GatewayState& gateway,
                            proto::GatewayRegistered& reply) {
  for (const auto& [volume_id, unreported] : gateway.unreported_clients) {
    *reply.add_unreported_clients() = unreported.client;
  }
  if (state.get_cluster_version() >= kExportTokenVersion) {
    return;  // The present attachments get marks when they end.
  }
  for (const VolumeId id : gateway.volume_ids) {
    const VolumeState& volume = state.get_volume(id);
    if (const uint64_t grant = get_served_grant(volume, gateway.name); grant != 0) {
      (*reply.add_unreported_clients() = make_volume_client(volume)).set_grant(grant);
    }
  }
}

// Returns the bytes that remain.
size_t truncate_clients(google::protobuf::RepeatedPtrField<proto::ExportClient>& clients,
                        size_t max_bytes) {
  constexpr size_t kFieldPrefixBytes = 5;
  const auto excess = std::ranges::find_if(clients, [&](const proto::ExportClient& client) {
    const size_t bytes = client.ByteSizeLong() + kFieldPrefixBytes;
    return std::exchange(max_bytes, max_bytes - std::min(max_bytes, bytes)) < bytes;
  });
  clients.erase(excess, clients.end());
  return max_bytes;
}

}  // namespace

void record_unreported_clients(ClusterState& state, const std::string& gateway_name,
                               const VolumeState& volume) {
  if (state.get_cluster_version() >= kExportTokenVersion) {
    return;
  }
  GatewayState& gateway = *state.find_gateway(gateway_name);
  UnreportedClient& unreported = gateway.unreported_clients[volume.record.id()];
  unreported = {make_volume_client(volume), gateway.get_pending_revision()};
  unreported.client.set_has_export_ended(true);
  gateway.is_record_outdated = true;
}

bool update_forgotten_exports(const ClusterState& state, const GatewayState& gateway,
                              ForgottenClients& forgotten) {
  if (!gateway.volume_ids.contains(forgotten.volume_id)) {
    return false;
  }
  const VolumeState& volume = state.get_volume(forgotten.volume_id);
  const bool is_attached = volume.record.gateway() == gateway.name;
  const auto previous = std::exchange(forgotten.exports, {});
  if (is_attached || volume.record.standby_gateway() == gateway.name) {
    forgotten.exports.emplace(0, is_attached ? volume.record.grant() : get_standby_grant(volume));
  }
  for (const auto& [name, snapshot] : volume.snapshots) {
    if (snapshot.is_ready() &&
        (is_attached || std::ranges::count(snapshot.gateways(), gateway.name) > 0)) {
      forgotten.exports.emplace(snapshot.epoch(), 0);
    }
  }
  return std::ranges::includes(forgotten.exports, previous);
}

void fill_previous_clients(ClusterState& state, GatewayState& gateway,
                           const proto::RegisterGateway& request, proto::GatewayRegistered& reply) {
  *reply.mutable_clients() = gateway.clients;
  // A client knows a socket, and so also reaches a gateway that has another name than its
  // predecessor.
  const GatewayState* newest = &gateway;
  for (const auto& [name, other] : state.get_gateways()) {
    if (!request.boot_id().empty() && other.clients.boot_id() == request.boot_id() &&
        other.clients.socket_path() == request.socket_path() && !other.is_up() &&
        other.clients.sequence() > newest->clients.sequence()) {
      newest = &other;
    }
  }
  if (newest != &gateway) {
    *reply.mutable_neighbor_clients() = newest->clients;
    inherit_export_marks(state, gateway, *newest);
  }
  if (request.cluster_id() == 0) {
    add_unreported_clients(state, gateway, reply);
    if (newest != &gateway) {
      add_unreported_clients(state, *newest, reply);
    }
  }
}

void fill_stored_clients(const GatewayState& gateway, proto::GatewayRecord& record) {
  for (const auto& [volume_id, unreported] : gateway.unreported_clients) {
    *record.add_unreported_clients() = unreported.client;
  }
  const size_t free_bytes = truncate_clients(*record.mutable_unreported_clients(), kMaxStoredBytes);
  if (gateway.clients.sequence() == 0) {
    return;
  }
  proto::ExportClients& copy = *record.mutable_clients() = gateway.clients;
  if (copy.ByteSizeLong() > free_bytes) {
    compact_ended_clients(copy);
  }
  if (copy.ByteSizeLong() > free_bytes) {
    // The catalog itself shows the attachments that continue. The sequence is below that of any
    // state file, which has all the records.
    std::ranges::stable_partition(*copy.mutable_clients(), &proto::ExportClient::has_export_ended);
    truncate_clients(*copy.mutable_clients(), free_bytes);
    copy.set_sequence(1);
  }
}

}  // namespace steadydisk
