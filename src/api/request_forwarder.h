#pragma once

#include <map>
#include <mutex>

#include "admin/admin_client.h"
#include "api/authenticator.h"
#include "uring/uring_event_loop.h"

namespace steadydisk::api {

// Passes requests from gRPC's threads to the leading manager, in the name of their callers. The
// manager authorizes, audits and runs them. A request beyond the concurrency limits is refused
// here, so a flood never reaches the manager.
class RequestForwarder {
 public:
  static constexpr int kMaxRequests = 128;
  static constexpr int kMaxRequestsPerCaller = kMaxRequests / 4;

  // Call on the thread of `loop`. The referents outlive the forwarder, and `loop` does not run
  // after its destruction.
  RequestForwarder(UringEventLoop& loop, Runtime runtime,
                   std::vector<std::string> manager_addresses, Authenticator& authenticator);

  // Blocks until the manager has replied or the call is cancelled. A cancelled call is not sent, or
  // sent again. Thread-safe.
  grpc::Status forward_request(const grpc::ServerContext& context, proto::AdminRequest request,
                               proto::AdminReply& reply);

 private:
  // Is released when its last copy is destroyed.
  using Admission = std::shared_ptr<const proto::Caller>;

  tl::expected<Admission, grpc::Status> admit_call(const grpc::ServerContext& context);
  grpc::Status send_request(const grpc::ServerContext& context, Admission admission,
                            proto::AdminRequest request, proto::AdminReply& reply);
  bool admit_request(const std::string& caller);
  void release_request(const std::string& caller);

  UringEventLoop& loop_;
  Authenticator& authenticator_;
  std::mutex mutex_;
  // Until the manager's reply, also if the call is cancelled after it has been sent.
  std::map<std::string, int> request_counts_;  // By caller.
  int total_request_count_ = 0;
  AdminClient client_;  // Its pending requests hold admissions.
};

}  // namespace steadydisk::api
