#include "daemon/exporter_daemon.h"

#include <spdlog/spdlog.h>

#include "monitor/metrics_server.h"

namespace steadydisk {

void ExporterDaemon::add_settings(SettingTable& table) {
  table.add_setting("listen", listen_address, "HOST:PORT that serves /metrics",
                    Presence::kRequired);
  table.add_setting("managers", manager_addresses, "HOST:PORT of each manager",
                    Presence::kRequired);
  daemon.add_settings(table);
}

Result<> ExporterDaemon::run_daemon() const {
  std::vector<std::string> addresses = manager_addresses;
  addresses.push_back(listen_address);
  return load_daemon_security(daemon.tls_directory, PeerRole::kReadOnly, std::nullopt, addresses)
      .and_then(
          [&](const DaemonSecurity& security) { return DaemonProcess::create(daemon, security); })
      .and_then([&](const std::unique_ptr<DaemonProcess>& process) {
        MetricsServer server(process->get_runtime(), manager_addresses);
        spdlog::info("starting exporter on {}", listen_address);
        return server.listen_on(listen_address).and_then([&] { return process->run_loop(); });
      });
}

}  // namespace steadydisk
