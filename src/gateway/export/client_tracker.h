#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <string>

#include "base/callback.h"
#include "gateway/export/gateway_state.pb.h"

namespace steadydisk {

// The hooks of a front end that remembers its clients across restarts, as the NBD client ledger
// does. This base class remembers none.
class ClientTracker {
 public:
  struct Owner {
    std::string name;
    uint64_t cluster_id = 0;
    uint64_t session_id = 0;
    // These two only schedule work.
    Callback<> on_change;    // The results of fill_state() and fill_heartbeat() are outdated.
    Callback<> on_progress;  // Leads to a call of advance_saves().
  };

  virtual ~ClientTracker() = default;

  // Called once. `saved_state` is null if the gateway has started without a state file.
  virtual void start_tracking(Owner /*owner*/, const proto::GatewayState* /*saved_state*/) {}
  virtual void handle_registration(const proto::GatewayRegistered& /*registered*/) {}
  virtual void handle_catalog_save(uint64_t /*sequence*/) {}
  virtual void fill_state(proto::GatewayState& /*state*/) {}
  // The state file has the last result of fill_state().
  virtual void handle_state_save() {}
  virtual void advance_saves() {}
  virtual void run_periodic_checks() {}
  virtual void forget_exited_processes() {}
  virtual void add_alarms(proto::GatewayHeartbeat& /*faults*/) const {}
  virtual void fill_heartbeat(proto::GatewayHeartbeat& /*heartbeat*/) {}

  // Each AssignmentUpdate takes these three steps. `header` is empty for a removed volume.
  virtual void begin_update(const proto::AssignmentUpdate& /*update*/) {}
  virtual void update_exports(uint64_t /*volume_id*/, const proto::VolumeAssignment& /*header*/) {}
  virtual void finish_update(const proto::AssignmentUpdate& /*update*/,
                             absl::FunctionRef<bool(uint64_t volume_id)> /*is_assigned*/) {}
  // The session with `grant` has ended, even if the attachment continues.
  virtual void handle_session_end(uint64_t /*volume_id*/, uint64_t /*grant*/) {}
  // The volume serves with `grant`, and its writer has last changed with `handover_grant`.
  virtual void handle_serving(uint64_t /*volume_id*/, uint64_t /*grant*/,
                              uint64_t /*handover_grant*/) {}

  // True if a client that still counts as one of the volume's was last served below `grant`.
  virtual bool has_client_before(uint64_t /*volume_id*/, uint64_t /*grant*/) const { return false; }
  // Visits the clients that are expected to reconnect to an export which has not ended.
  virtual void visit_disconnected_clients(
      absl::FunctionRef<void(const proto::ExportClient&)> /*visit*/) const {}
};

inline ClientTracker& get_null_client_tracker() {
  static ClientTracker tracker;
  return tracker;
}

}  // namespace steadydisk
