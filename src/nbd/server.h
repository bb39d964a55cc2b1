#pragma once

#include <cstddef>
#include <memory>
#include <string>

#include "base/result.h"
#include "base/time.h"
#include "io/event_loop.h"
#include "io/network.h"
#include "volume/volume.h"

namespace steadydisk {

struct NbdLimits {
  // Further connections are closed as they are accepted.
  size_t max_connection_count = 32768;
  Duration handshake_timeout = 30s;
  // A request counts from its header until the operating system has accepted its reply.
  size_t max_connection_request_count = 256;
  size_t max_connection_bytes = size_t{64} << 20;
  size_t max_server_bytes = size_t{1} << 30;
};

// Exports the volumes of a directory over the NBD protocol; docs/nbd.md describes the behavior.
// Use it on the thread of `loop`. Destroying it closes the listener and every connection.
class NbdServer {
 public:
  // `loop`, `network` and `directory` must outlive the server. `address` is as in Network.
  static Result<std::unique_ptr<NbdServer>> start_server(EventLoop& loop, Network& network,
                                                         VolumeDirectory& directory,
                                                         const std::string& address,
                                                         const NbdLimits& limits = {});
  virtual ~NbdServer() = default;

  virtual std::string get_address() const = 0;
  virtual size_t get_connection_count() const = 0;
};

}  // namespace steadydisk
