#include "cluster/blocking_admin.h"

#include "uring/process_runtime.h"

namespace steadydisk {

Result<proto::AdminReply> send_admin_request(const std::vector<std::string>& manager_addresses,
                                             proto::AdminRequest request, AdminTimeouts timeouts) {
  Result<std::unique_ptr<UringEventLoop>> loop = UringEventLoop::create();
  if (!loop) {
    return tl::unexpected(loop.error());
  }
  ProcessRuntime process(**loop);
  AdminClient client(process.get_runtime(), manager_addresses, timeouts);
  Result<proto::AdminReply> reply;
  client.send_request(std::move(request), [&](Result<proto::AdminReply> result) {
    reply = std::move(result);
    (*loop)->stop();
  });
  (*loop)->run();
  return reply;
}

Result<proto::ClusterStatus> get_cluster_status(const std::vector<std::string>& manager_addresses,
                                                AdminTimeouts timeouts) {
  proto::AdminRequest request;
  request.mutable_get_status();
  return send_admin_request(manager_addresses, std::move(request), timeouts)
      .map([](proto::AdminReply reply) { return std::move(*reply.mutable_status()); });
}

}  // namespace steadydisk
