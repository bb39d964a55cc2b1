#include "daemon/gateway_daemon.h"

#include <spdlog/spdlog.h>

#include "nbd/server.h"
#include "uring/atomic_state_file.h"

namespace steadydisk {

void GatewayDaemon::add_settings(SettingTable& table) {
  table.add_setting("name", gateway.name, "Unique among the gateways; default: the hostname");
  table.add_setting("managers", gateway.manager_addresses, "HOST:PORT of each manager",
                    Presence::kRequired);
  table.add_setting("data_directory", data_directory, "Directory for the attachment state",
                    Presence::kRequired);
  table.add_setting("nbd_socket", nbd_socket,
                    "Path of the NBD socket; default: nbd.sock in the data directory");
  daemon.add_settings(table);
}

Result<> GatewayDaemon::run_daemon() {
  const auto security = load_daemon_security(daemon.tls_directory, PeerRole::kGateway, gateway.name,
                                             gateway.manager_addresses);
  const auto lock =
      security.and_then([&](const DaemonSecurity&) { return lock_data_directory(data_directory); });
  if (!lock) {
    return tl::unexpected(lock.error());
  }
  const auto process = DaemonProcess::create(daemon, *security);
  if (!process) {
    return tl::unexpected(process.error());
  }
  if (nbd_socket.empty()) {
    nbd_socket = data_directory / "nbd.sock";
  }
  spdlog::info("starting gateway {} on {}", gateway.name, nbd_socket.string());
  const Runtime runtime = (*process)->get_runtime();
  AtomicStateFile state_file((*process)->get_loop(), data_directory / "gateway.state");
  Gateway service(runtime, state_file, gateway, (*process)->make_fatal_error_handler());
  const auto server = NbdServer::start_server(runtime.loop, runtime.network, service,
                                              "unix:" + nbd_socket.string());
  if (!server) {
    return tl::unexpected(server.error());
  }
  return (*process)->run_loop();
}

}  // namespace steadydisk
