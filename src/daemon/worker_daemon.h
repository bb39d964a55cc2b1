#pragma once

#include "daemon/daemon_process.h"
#include "worker/worker.h"

namespace steadydisk {

// Runs the jobs of backup repositories.
struct WorkerDaemon {
  DaemonConfig daemon{.max_poll_duration = 0s};
  worker::WorkerOptions options{.name = get_hostname()};

  void add_settings(SettingTable& table);
  // Ends the process after SIGTERM, without waiting for the running attempts.
  Result<> run_daemon() const;
};

}  // namespace steadydisk
