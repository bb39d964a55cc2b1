#pragma once

#include <grpcpp/server_builder.h>

#include <map>
#include <memory>
#include <string>

#include "api/authenticator.h"
#include "io/runtime.h"
#include "io/throttled_warning.h"
#include "uring/uring_event_loop.h"

namespace steadydisk::api {

// Accepts the API's connections, and relays each through an EarlyStreamFilter and a socket pair to
// the gRPC server, which has no listener of its own. Use it on the thread of `loop`.
class ConnectionProxy {
 public:
  using Acceptor = grpc::experimental::ExternalConnectionAcceptor;

  // The referents outlive the proxy.
  ConnectionProxy(UringEventLoop& loop, Runtime runtime, Acceptor& acceptor,
                  Authenticator& authenticator);
  ~ConnectionProxy();

  Result<> start_listening(const std::string& address);

 private:
  class Relay;

  Result<> accept_connection(std::unique_ptr<Connection> client);

  UringEventLoop& loop_;
  Runtime runtime_;
  Acceptor& acceptor_;
  Authenticator& authenticator_;
  uint64_t last_connection_id_ = 0;
  std::map<uint64_t, std::unique_ptr<Relay>> relays_;  // By connection id.
  ThrottledWarning warning_;
  std::unique_ptr<Listener> listener_;
};

}  // namespace steadydisk::api
