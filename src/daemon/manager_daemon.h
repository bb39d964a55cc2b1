#pragma once

#include "daemon/daemon_process.h"
#include "daemon/key_service.h"
#include "etcd/etcd_store.h"
#include "manager/server/manager_options.h"

namespace steadydisk {

struct ManagerDaemon {
  // The manager is not on the I/O path, and every node and gateway has a connection to it.
  DaemonConfig daemon{.max_poll_duration = std::nullopt, .receive_buffer_count = 2048};
  std::filesystem::path audit_log_path;
  EtcdOptions etcd;
  ManagerOptions manager{.name = get_hostname(), .location = describe_process_location()};
  KeyProviderConfig keys;

  void add_settings(SettingTable& table);
  // Returns after SIGTERM or a fatal error.
  Result<> run_daemon();
};

}  // namespace steadydisk
