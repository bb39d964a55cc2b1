#pragma once

#include <grpcpp/server_builder.h>

#include <memory>
#include <string>

#include "api/authenticator.h"
#include "io/throttled_warning.h"
#include "uring/uring_network.h"

namespace steadydisk::api {

// A gRPC server with bounded connections and memory. gRPC 1.51 cannot limit its connections, so
// this class accepts each socket, and gRPC then does all its I/O.
class GrpcServer {
 public:
  // Cancels the running calls.
  ~GrpcServer();

  // Call once, on the thread of `loop`. The referents outlive the server.
  Result<> start_serving(UringEventLoop& loop, const std::string& address, grpc::Service& service,
                         Authenticator& authenticator);

 private:
  void add_connection(const FileDescriptor& socket, Authenticator& authenticator, Instant now);

  std::unique_ptr<grpc::experimental::ExternalConnectionAcceptor> acceptor_;
  std::unique_ptr<grpc::Server> server_;
  ThrottledWarning warning_;
  std::unique_ptr<Listener> listener_;
};

}  // namespace steadydisk::api
