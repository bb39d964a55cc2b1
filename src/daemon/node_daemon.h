#pragma once

#include "daemon/daemon_process.h"
#include "node/node_options.h"
#include "sched/paced_scheduler.h"

namespace steadydisk {

struct NodeDaemon {
  // A node has four connections for each peer, and half of them are idle. The interval is below the
  // 5 minutes after which firewalls commonly drop a connection.
  DaemonConfig daemon{.keep_alive_idle_time = 4min};
  std::filesystem::path data_directory;
  std::filesystem::path device_path;
  uint64_t capacity_bytes = 0;
  uint64_t shard_count = 0;   // Zero if it is not set.
  uint64_t thread_count = 0;  // Likewise.
  std::string device_profile = "none";
  bool is_device_slow = false;
  std::string pacing_mode = "feedback";
  PacedSchedulerOptions scheduler;
  NodeOptions node{
      .name = get_hostname(), .host = get_hostname(), .location = describe_process_location()};

  void add_settings(SettingTable& table);
  // Returns after SIGTERM or a fatal error.
  Result<> run_daemon();
};

}  // namespace steadydisk
