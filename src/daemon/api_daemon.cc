#include "daemon/api_daemon.h"

#include <absl/synchronization/mutex.h>
#include <grpcpp/server_builder.h>
#include <spdlog/spdlog.h>

#include "api/connection_proxy.h"
#include "api/early_stream_filter.h"
#include "api/provisioning_service.h"

namespace steadydisk {
namespace {

// An error message can repeat the request's text, and a gRPC client accepts 8 KiB of metadata.
constexpr int kMaxRequestBytes = 2048;

}  // namespace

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
  grpc::ServerBuilder builder;
  const auto acceptor = builder.experimental().AddExternalConnectionAcceptor(
      grpc::ServerBuilder::experimental_type::ExternalConnectionType::FROM_FD,
      grpc::InsecureServerCredentials());
  const std::unique_ptr<grpc::Server> server =
      builder
          .AddChannelArgument(GRPC_ARG_MAX_CONCURRENT_STREAMS, api::RequestForwarder::kMaxRequests)
          // A client can then send only the 5-byte prefix of a request before its handler reads.
          .AddChannelArgument(GRPC_ARG_HTTP2_STREAM_LOOKAHEAD_BYTES,
                              api::EarlyStreamFilter::kStreamWindowBytes)
          .AddChannelArgument(GRPC_ARG_HTTP2_BDP_PROBE, 0)
          .SetMaxReceiveMessageSize(kMaxRequestBytes)
          .RegisterService(service.get())
          .BuildAndStart();
  if (!server) {
    return make_error(ErrorCode::kUnavailable, "cannot start the gRPC server");
  }
  api::ConnectionProxy proxy((*process)->get_loop(), (*process)->get_runtime(), *acceptor,
                             authenticator);
  Result<> result = proxy.start_listening(listen_address).and_then([&] {
    spdlog::info("starting the API on {}", listen_address);
    return (*process)->run_loop();
  });
  server->Shutdown(std::chrono::system_clock::now());
  return result;
}

}  // namespace steadydisk
