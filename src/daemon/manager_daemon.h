#pragma once

#include "daemon/daemon_process.h"
#include "etcd/etcd_store.h"
#include "manager/manager_options.h"

namespace steadydisk {

struct ManagerDaemon {
  DaemonConfig daemon;
  ListenerConfig listener;
  EtcdOptions etcd;
  ManagerOptions manager{.name = get_hostname()};

  void add_settings(SettingTable& table);
  // Returns after SIGTERM or a fatal error.
  Result<> run_daemon();
};

}  // namespace steadydisk
