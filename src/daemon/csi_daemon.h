#pragma once

#include "daemon/daemon_process.h"

namespace steadydisk {

// Serves the Container Storage Interface. It has no state, so it can be killed at any time.
struct CsiDaemon {
  DaemonConfig daemon{.max_poll_duration = 0s};
  std::string endpoint;
  std::vector<std::string> manager_addresses;
  std::filesystem::path nbd_socket;
  std::string gateway_name = get_hostname();
  std::filesystem::path registration_socket;
  Duration reconnect_timeout = 10min;

  void add_settings(SettingTable& table);
  // Returns only after a failure to start.
  Result<> run_daemon() const;
};

}  // namespace steadydisk
