#pragma once

#include <absl/container/flat_hash_map.h>

#include "manager/registry/node_registry.h"
#include "manager/registry/registration.h"
#include "manager/server/leader_context.h"

namespace steadydisk {

// The parts of an assignment that do not depend on its receiver.
void fill_volume_layout(const VolumeState& volume, proto::VolumeAssignment& assignment);
void add_snapshot_export(const proto::SnapshotRecord& snapshot,
                         proto::VolumeAssignment& assignment);

// Registers gateways, and sends each the changes to its volumes.
class GatewayRegistry {
 public:
  GatewayRegistry(const LeaderContext& context, NodeRegistry& nodes);

  Result<Admission> register_gateway(ConnectionId id, const proto::RegisterGateway& request,
                                     Instant arrival_time);
  void handle_heartbeat(ConnectionId id, const proto::GatewayHeartbeat& heartbeat);
  void handle_release_reply(ConnectionId id, const proto::ReleaseReply& reply);
  void handle_close(ConnectionId id);

  // Sends an update to each dirty gateway shortly, so that changes share one.
  void schedule_updates();

 private:
  GatewayState* find_gateway(ConnectionId id);
  void send_update(GatewayState& gateway, bool is_full);
  void record_attachment_progress(GatewayState& gateway);

  const LeaderContext& context_;
  NodeRegistry& nodes_;
  absl::flat_hash_map<ConnectionId, GatewayState*> gateways_;
  Timer update_timer_;
};

}  // namespace steadydisk
