#pragma once

#include <functional>

#include "daemon/daemon_process.h"
#include "gateway/gateway.h"

namespace steadydisk {

uint64_t get_default_network_thread_count();

struct GatewayDaemon {
  DaemonConfig daemon;
  std::filesystem::path data_directory;
  std::filesystem::path audit_log_path;
  std::filesystem::path nbd_socket;
  std::string nbd_tcp_address;
  std::filesystem::path vhost_user_directory;
  // 5 gives one disk 1.7 times the reads, but 9 made the p99 of bursts four times as long. Raise it
  // for peak throughput on a host with free cores. See journal/gateway-loops.md.
  uint64_t thread_count = 1;
  uint64_t network_thread_count = get_default_network_thread_count();
  bool alternates_loops = false;
  bool takes_over = false;
  bool detaches = false;
  GatewayOptions gateway{.name = get_hostname(), .location = describe_process_location()};

  void add_settings(SettingTable& table);
  // Returns after SIGTERM or a fatal error.
  Result<> run_daemon();

 private:
  Result<> start_threads(DaemonProcess& process, const DaemonSecurity& security,
                         SpreadPolicy& policy);
  // `on_taken_over` reports the end of a reload in which this process is the successor.
  Result<> run_gateway(const std::function<void(const Result<>&)>& on_taken_over);
};

}  // namespace steadydisk
