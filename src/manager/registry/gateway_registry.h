#pragma once

#include <absl/container/node_hash_map.h>

#include "manager/registry/assignment_stream.h"
#include "manager/registry/key_sender.h"
#include "manager/registry/node_registry.h"
#include "manager/registry/registration.h"
#include "manager/server/leader_context.h"

namespace steadydisk {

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
  struct Session {
    Session(const LeaderContext& context, GatewayState& gateway)
        : assignments(context, gateway), keys(context), timer(context.runtime.loop) {}

    AssignmentStream assignments;
    KeySender keys;
    bool is_update_scheduled = false;
    bool has_applied_limits = false;
    Timer timer;
    Lifetime lifetime;
  };

  GatewayState* find_gateway(ConnectionId id);
  void send_update(ConnectionId id);
  void record_applied_limits(const GatewayState& gateway);
  void record_attachment_progress(GatewayState& gateway);

  const LeaderContext& context_;
  NodeRegistry& nodes_;
  absl::node_hash_map<ConnectionId, Session> sessions_;
  Timer update_timer_;
};

}  // namespace steadydisk
