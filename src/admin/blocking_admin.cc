#include "admin/blocking_admin.h"

#include "tls/secure_runtime.h"
#include "uring/name_cache.h"

namespace steadydisk {

Result<> run_with_runtime(const ClientConfig& config,
                          absl::FunctionRef<Result<>(UringEventLoop&, Runtime)> action) {
  const auto credential = load_credential(config.tls_directory, config.manager_addresses);
  return credential.and_then([](const auto&) { return UringEventLoop::create(); })
      .and_then([&](const std::unique_ptr<UringEventLoop>& loop) {
        // A slow name server must not use up the timeout for finding the leader.
        prefetch_addresses(config.manager_addresses);
        SecureRuntime process(*loop, *credential);
        return action(*loop, process.get_runtime());
      });
}

Result<proto::AdminReply> send_admin_request(const ClientConfig& config,
                                             proto::AdminRequest request, AdminTimeouts timeouts) {
  Result<proto::AdminReply> reply;
  const auto send_request = [&](UringEventLoop& loop, Runtime runtime) {
    AdminClient client(runtime, config.manager_addresses, timeouts);
    client.send_request(std::move(request), [&](Result<proto::AdminReply> result) {
      reply = std::move(result);
      loop.stop();
    });
    loop.run();
    return Result<>();
  };
  return run_with_runtime(config, send_request).and_then([&] { return std::move(reply); });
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
