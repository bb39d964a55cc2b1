#pragma once

#include <memory>
#include <string>

#include "io/network.h"
#include "posix/descriptor.h"
#include "uring/uring_event_loop.h"

namespace steadydisk {

// TCP and Unix sockets. An IPv6 host is written in brackets. connect() takes a host name from
// name_cache.h; listen() blocks to resolve it, so call it at start-up. The process aborts if a
// listening socket is shut down from outside. A Unix socket gets mode 0600, replaces a stale socket
// file, and is removed with its listener. listen() also takes "descriptor:N", an inherited Unix
// socket that listens already and that outlives the listener.
class UringNetwork final : public Network {
 public:
  explicit UringNetwork(UringEventLoop& loop) : loop_(loop) {}

  std::unique_ptr<Connection> connect(const std::string& address) override;
  void prefetch_address(const std::string& address,
                        const std::vector<std::string>& fallback_addresses) override;
  std::vector<std::string> list_resolved_addresses(const std::string& address) const override;
  Result<std::unique_ptr<Listener>> listen(
      const std::string& address, Callback<std::unique_ptr<Connection>> on_accept) override;

 private:
  UringEventLoop& loop_;
};

// Listens as UringNetwork does, for a library that does its own I/O. The sockets are blocking.
Result<std::unique_ptr<Listener>> listen_for_sockets(UringEventLoop& loop,
                                                     const std::string& address,
                                                     Callback<FileDescriptor> on_accept);

// Whether only this host can reach `address`: a Unix socket, or a host that resolves to loopback
// addresses only. False if it is malformed. Blocks to resolve a host name.
bool is_loopback_address(const std::string& address);

}  // namespace steadydisk
