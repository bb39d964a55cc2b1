#include "api/grpc_server.h"

#include <fcntl.h>
#include <grpcpp/resource_quota.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <chrono>
#include <utility>

#include "api/request_forwarder.h"

namespace steadydisk::api {
namespace {

// An error message can repeat the request's text, and a gRPC client accepts 8 KiB of metadata.
constexpr int kMaxRequestBytes = 2048;
// A new descriptor has the lowest free number, so this also bounds the open connections. Each
// takes up to 100 KiB outside the quota.
constexpr int kMaxDescriptorNumber = 1100;
// For new connections that replace anonymous ones, whose descriptors gRPC has yet to close.
constexpr int kMaxReplacementDescriptorNumber = 2 * kMaxDescriptorNumber;
constexpr size_t kMemoryQuotaBytes = 256 << 20;
constexpr int kHandshakeTimeoutMs = 10'000;
// A client that has stopped within a frame answers no PING.
constexpr int kPingIntervalMs = 10'000;
constexpr int kPingTimeoutMs = 20'000;

}  // namespace

GrpcServer::~GrpcServer() {
  if (server_) {
    server_->Shutdown(std::chrono::system_clock::now());
  }
}

Result<> GrpcServer::start_serving(UringEventLoop& loop, const std::string& address,
                                   grpc::Service& service, Authenticator& authenticator) {
  grpc::ServerBuilder builder;
  acceptor_ = builder.experimental().AddExternalConnectionAcceptor(
      grpc::ServerBuilder::experimental_type::ExternalConnectionType::FROM_FD,
      authenticator.make_server_credentials());
  server_ =
      builder.AddChannelArgument(GRPC_ARG_MAX_CONCURRENT_STREAMS, RequestForwarder::kMaxRequests)
          .AddChannelArgument(GRPC_ARG_SERVER_HANDSHAKE_TIMEOUT_MS, kHandshakeTimeoutMs)
          .AddChannelArgument(GRPC_ARG_KEEPALIVE_TIME_MS, kPingIntervalMs)
          .AddChannelArgument(GRPC_ARG_KEEPALIVE_TIMEOUT_MS, kPingTimeoutMs)
          .AddChannelArgument(GRPC_ARG_KEEPALIVE_PERMIT_WITHOUT_CALLS, 1)
          .AddChannelArgument(GRPC_ARG_HTTP2_MAX_PINGS_WITHOUT_DATA, 0)
          .AddChannelArgument(GRPC_ARG_HTTP2_STREAM_LOOKAHEAD_BYTES, 2 * kMaxRequestBytes)
          .AddChannelArgument(GRPC_ARG_HTTP2_BDP_PROBE, 0)
          .SetResourceQuota(grpc::ResourceQuota().Resize(kMemoryQuotaBytes))
          .SetMaxReceiveMessageSize(kMaxRequestBytes)
          .RegisterService(&service)
          .BuildAndStart();
  if (!server_) {
    return make_error(ErrorCode::kUnavailable, "cannot start the gRPC server");
  }
  return listen_for_sockets(loop, address,
                            [this, &loop, &authenticator](const FileDescriptor& socket) {
                              add_connection(socket, authenticator, loop.get_time());
                            })
      .map([this](std::unique_ptr<Listener> listener) { listener_ = std::move(listener); });
}

void GrpcServer::add_connection(const FileDescriptor& socket, Authenticator& authenticator,
                                Instant now) {
  grpc::experimental::ExternalConnectionAcceptor::NewConnectionParameters parameters;
  parameters.fd = fcntl(socket.get(), F_DUPFD_CLOEXEC, 0);  // gRPC closes it.
  if (parameters.fd < 0 || parameters.fd > kMaxReplacementDescriptorNumber ||
      (parameters.fd > kMaxDescriptorNumber && !authenticator.shut_down_anonymous_connection())) {
    const FileDescriptor refused_socket(parameters.fd);
    warning_.log_warning(now, fmt::format("refused a connection, because {} descriptors are open",
                                          kMaxDescriptorNumber));
    return;
  }
  const int enabled = 1;
  setsockopt(socket.get(), IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof(enabled));
  fcntl(socket.get(), F_SETFL, O_NONBLOCK);
  authenticator.add_connection(parameters.fd);
  acceptor_->HandleNewConnection(&parameters);
}

}  // namespace steadydisk::api
