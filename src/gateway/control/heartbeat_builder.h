#pragma once

#include <cstdint>

#include "gateway/control/gateway_state_file.h"
#include "gateway/control/node_directory.h"
#include "gateway/control/startup_admission.h"

namespace steadydisk {

// Composes the gateway's heartbeats. A large request causes many a second, so whatever visits
// every volume is refreshed only by start_period().
class HeartbeatBuilder {
 public:
  // The referents outlive the builder.
  struct Sources {
    Network& network;
    GatewayContext& context;
    GatewayMetrics& metrics;
    ExportTable& exports;
    GatewayStateFile& state_file;
    GatewayNodeDirectory& nodes;
    StartupAdmission& admission;
  };

  explicit HeartbeatBuilder(const Sources& sources) : sources_(sources) {}

  // A new connection's manager knows nothing of the earlier heartbeats.
  void handle_new_connection();
  void start_period();
  // Lets a resolved alarm end before the next period.
  void refresh_alarms();
  const proto::GatewayHeartbeat& get_faults() const { return faults_; }
  proto::GatewayHeartbeat build_heartbeat();

 private:
  Sources sources_;
  proto::GatewayHeartbeat faults_;
  uint64_t requested_name_check_id_ = 0;
  bool are_statistics_due_ = true;  // The manager keeps the last that it has received.
};

}  // namespace steadydisk
