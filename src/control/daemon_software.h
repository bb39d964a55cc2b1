#pragma once

#include "control/admin.pb.h"

namespace steadydisk {

// Calls `function` with the role, the name and the SoftwareVersion of each running daemon.
void visit_daemon_software(const proto::ClusterStatus& status, const auto& function) {
  const auto visit_role = [&](const char* role, const auto& daemons) {
    for (const auto& daemon : daemons) {
      if (daemon.has_software()) {
        function(role, daemon.name(), daemon.software());
      }
    }
  };
  visit_role("manager", status.managers());
  visit_role("node", status.nodes());
  visit_role("gateway", status.gateways());
}

}  // namespace steadydisk
