#include "daemon/api_daemon.h"

#include <absl/synchronization/mutex.h>
#include <spdlog/spdlog.h>

#include "api/grpc_server.h"
#include "api/provisioning_service.h"

namespace steadydisk {

void ApiDaemon::add_settings(SettingTable& table) {
  table.add_setting("listen", listen_address, "HOST:PORT that serves gRPC", Presence::kRequired);
  table.add_setting("managers", manager_addresses, "HOST:PORT of each manager",
                    Presence::kRequired);
  daemon.add_settings(table);
}

Result<> ApiDaemon::run_daemon() const {
  std::vector<std::string> addresses = manager_addresses;
  addresses.push_back(listen_address);
  const auto security =
      load_daemon_security(daemon.tls_directory, PeerRole::kApi, std::nullopt, addresses);
  const auto process =
      security.and_then([&](const auto&) { return DaemonProcess::create(daemon, *security); });
  if (!process) {
    return tl::unexpected(process.error());
  }
  // Debian builds Abseil with this debugging aid, which slows every lock in gRPC.
  absl::SetMutexDeadlockDetectionMode(absl::OnDeadlockCycle::kIgnore);
  api::Authenticator authenticator(security->credential);
  api::RequestForwarder forwarder((*process)->get_loop(), (*process)->get_runtime(),
                                  manager_addresses, authenticator);
  const std::unique_ptr<grpc::Service> service = api::make_provisioning_service(forwarder);
  api::GrpcServer server;
  return server.start_serving((*process)->get_loop(), listen_address, *service, authenticator)
      .and_then([&] {
        spdlog::info("starting the API on {}", listen_address);
        return (*process)->run_loop();
      });
}

}  // namespace steadydisk
