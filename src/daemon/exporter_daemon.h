#pragma once

#include "daemon/daemon_process.h"

namespace steadydisk {

// Serves the cluster's status to Prometheus. It is a process of its own, so a scrape costs the
// manager one status request, and still reports when no manager leads.
struct ExporterDaemon {
  DaemonConfig daemon{.max_poll_duration = 0s};
  std::string listen_address;
  std::vector<std::string> manager_addresses;

  void add_settings(SettingTable& table);
  // Returns after SIGTERM or a fatal error.
  Result<> run_daemon() const;
};

}  // namespace steadydisk
