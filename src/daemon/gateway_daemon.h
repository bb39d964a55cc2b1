#pragma once

#include <functional>

#include "daemon/daemon_process.h"
#include "gateway/gateway.h"

namespace steadydisk {

struct GatewayDaemon {
  DaemonConfig daemon;
  std::filesystem::path data_directory;
  std::filesystem::path audit_log_path;
  std::filesystem::path nbd_socket;
  std::string nbd_tcp_address;
  std::filesystem::path vhost_user_directory;
  uint64_t thread_count = 0;  // Zero selects the default.
  uint64_t network_thread_count = 1;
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
