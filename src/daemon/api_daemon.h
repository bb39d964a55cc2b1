#pragma once

#include "daemon/daemon_process.h"

namespace steadydisk {

// Serves the gRPC API. It is a stateless process of its own, so that handshakes, parsing and floods
// cost the manager nothing.
struct ApiDaemon {
  DaemonConfig daemon{.max_poll_duration = 0s};
  std::string listen_address;
  std::vector<std::string> manager_addresses;

  void add_settings(SettingTable& table);
  // Returns after SIGTERM or a fatal error.
  Result<> run_daemon() const;
};

}  // namespace steadydisk
