#include "daemon/csi_daemon.h"

#include <absl/synchronization/mutex.h>
#include <grpcpp/security/server_credentials.h>
#include <grpcpp/server.h>
#include <grpcpp/server_builder.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include <memory>
#include <optional>
#include <thread>

#include "csi/cluster_client.h"
#include "csi/nbd_devices.h"
#include "csi/provisioner.h"
#include "csi/services.h"

namespace steadydisk {
namespace {

using Services = std::vector<std::unique_ptr<grpc::Service>>;

Result<std::filesystem::path> check_settings(const CsiDaemon& settings) {
  constexpr std::string_view kScheme = "unix://";
  if (!settings.endpoint.starts_with(kScheme) || settings.endpoint[kScheme.size()] != '/') {
    return make_error(ErrorCode::kInvalidArgument, "endpoint \"{}\" is not unix:///PATH",
                      settings.endpoint);
  }
  if (settings.manager_addresses.empty() && settings.nbd_socket.empty()) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "set managers for the controller service, or nbd_socket for the node service");
  }
  if (settings.reconnect_timeout < 1s) {
    return make_error(ErrorCode::kInvalidArgument, "reconnect_timeout must be at least 1s");
  }
  return settings.endpoint.substr(kScheme.size());
}

// Empty unless `credential` is a provisioner's.
Result<std::string> get_credential_tenant(const tls::Credential::Pointer& credential) {
  if (!credential) {
    return "";
  }
  const PeerIdentity& identity = credential->get_info().identity;
  if (identity.role == PeerRole::kAdmin) {
    return "";
  }
  if (identity.role != PeerRole::kProvisioner || identity.name.size() > csi::kMaxTenantNameBytes) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "tls_directory holds the credential of {}; use an administrator's, or a "
                      "provisioner's whose name has at most {} characters",
                      identity.format_identity(), csi::kMaxTenantNameBytes);
  }
  return identity.name;
}

Result<std::unique_ptr<grpc::Server>> start_server(const std::vector<std::filesystem::path>& paths,
                                                   const Services& services) {
  // Debian builds Abseil with this debugging aid, which slows every lock in gRPC.
  absl::SetMutexDeadlockDetectionMode(absl::OnDeadlockCycle::kIgnore);
  grpc::ServerBuilder builder;
  for (const std::filesystem::path& path : paths) {
    builder.AddListeningPort("unix:" + path.string(), grpc::InsecureServerCredentials());
  }
  for (const auto& service : services) {
    builder.RegisterService(service.get());
  }
  // Only its file mode protects a socket.
  const mode_t previous_mask = umask(0077);
  std::unique_ptr<grpc::Server> server = builder.BuildAndStart();
  umask(previous_mask);
  if (!server) {
    return make_error(ErrorCode::kUnavailable, "cannot listen on {}{}", paths.front().string(),
                      paths.size() > 1 ? " and " + paths.back().string() : "");
  }
  return server;
}

}  // namespace

void CsiDaemon::add_settings(SettingTable& table) {
  table.add_setting("endpoint", endpoint, "unix:///PATH of the socket that serves CSI",
                    Presence::kRequired);
  table.add_setting("managers", manager_addresses,
                    "HOST:PORT of each manager; enables the controller service");
  table.add_setting("nbd_socket", nbd_socket,
                    "The socket of this machine's gateway; enables the node service");
  table.add_setting("gateway", gateway_name, "The name of that gateway; default: the hostname");
  table.add_setting("registration_socket", registration_socket,
                    "A path in kubelet's plugins_registry directory, to register the node service");
  table.add_setting("reconnect_timeout", reconnect_timeout,
                    "How long I/O waits without a connection to the gateway; default: 10m");
  daemon.add_settings(table);
}

Result<> CsiDaemon::run_daemon() const {
  const Result<std::filesystem::path> socket_path = check_settings(*this);
  const auto credential = socket_path.and_then(
      [&](const auto&) { return load_credential(daemon.tls_directory, manager_addresses); });
  const Result<std::string> tenant = credential.and_then(get_credential_tenant);
  const auto process =
      tenant.and_then([&](const auto&) { return DaemonProcess::create(daemon, {*credential}); });
  if (!process) {
    return tl::unexpected(process.error());
  }
  std::optional<csi::ClusterConnection> cluster;
  std::optional<csi::NbdNetlink> events;
  const csi::NbdDevices devices(nbd_socket, reconnect_timeout);
  Services services;
  services.push_back(csi::make_identity_service());
  if (!manager_addresses.empty()) {
    cluster.emplace((*process)->get_loop(), (*process)->get_runtime(), manager_addresses);
    services.push_back(csi::make_controller_service(*cluster, *tenant));
  }
  if (!nbd_socket.empty()) {
    if (Result<> subscribed = csi::NbdNetlink::open_socket().and_then([&](csi::NbdNetlink netlink) {
          return events.emplace(std::move(netlink)).subscribe_to_dead_links();
        });
        !subscribed) {
      return subscribed;
    }
    services.push_back(csi::make_node_service(devices, gateway_name));
  }
  std::vector<std::filesystem::path> paths = {*socket_path};
  if (!registration_socket.empty()) {
    paths.push_back(registration_socket);
    services.push_back(csi::make_registration_service(*socket_path));
  }
  const auto server = start_server(paths, services);
  if (!server) {
    return tl::unexpected(server.error());
  }
  if (events) {
    std::thread([&] { devices.run_reconnections(*events); }).detach();
  }
  spdlog::info("starting the CSI plugin on {}", endpoint);
  // A call can block for minutes, and its client repeats it.
  _exit((*process)->run_loop() ? 0 : 1);
}

}  // namespace steadydisk
