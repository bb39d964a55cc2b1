#include "cluster/blocking_admin.h"

#include "tls/secure_runtime.h"

namespace steadydisk {

Result<proto::AdminReply> send_admin_request(const ClientConfig& config,
                                             proto::AdminRequest request, AdminTimeouts timeouts) {
  const auto credential = load_credential(config.tls_directory, config.manager_addresses);
  const auto loop = credential.and_then([](const auto&) { return UringEventLoop::create(); });
  if (!loop) {
    return tl::unexpected(loop.error());
  }
  SecureRuntime process(**loop, *credential);
  AdminClient client(process.get_runtime(), config.manager_addresses, timeouts);
  Result<proto::AdminReply> reply;
  client.send_request(std::move(request), [&](Result<proto::AdminReply> result) {
    reply = std::move(result);
    (*loop)->stop();
  });
  (*loop)->run();
  return reply;
}

Result<proto::ClusterStatus> get_cluster_status(const ClientConfig& config,
                                                AdminTimeouts timeouts) {
  proto::AdminRequest request;
  request.mutable_get_status();
  return send_admin_request(config, std::move(request), timeouts).map([](proto::AdminReply reply) {
    return std::move(*reply.mutable_status());
  });
}

}  // namespace steadydisk
