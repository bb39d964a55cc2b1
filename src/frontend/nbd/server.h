#pragma once

#include <cstddef>
#include <memory>
#include <string>

#include "base/result.h"
#include "frontend/nbd/nbd_limits.h"
#include "io/event_loop.h"
#include "io/network.h"
#include "reload/participants.h"
#include "volume/volume.h"

namespace steadydisk {

// Exports the volumes of a directory over the NBD protocol; docs/reference/nbd.md describes the
// behavior.
// Use it on the thread of `loop`. Destroying it closes the listeners and every connection.
// A reload requires the first listener to be a Unix socket of a UringNetwork.
class NbdServer : public reload::FrontEnd {
 public:
  // `loop`, `network` and `directory` must outlive the server. `address` is as in Network.
  static Result<std::unique_ptr<NbdServer>> start_server(EventLoop& loop, Network& network,
                                                         VolumeDirectory& directory,
                                                         const std::string& address,
                                                         const NbdLimits& limits = {});
  virtual ~NbdServer() = default;

  // Serves another address, with the same limits. `network` must outlive the server.
  virtual Result<> add_listener(Network& network, const std::string& address) = 0;
  // Of the first listener.
  virtual std::string get_address() const = 0;
  virtual size_t get_connection_count() const = 0;
};

}  // namespace steadydisk
