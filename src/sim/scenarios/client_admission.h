#pragma once

#include <memory>
#include <string>

#include "sim/cluster/host.h"

namespace steadydisk::sim {

// Admits the client of `handle`, as the handshake of an NBD session does.
inline Result<> admit_client(Volume& handle, const ClientAddress& address) {
  return handle.admit_client().map([&] { handle.record_client_process(address); });
}

// Admits a client that loses its connection at once.
inline Result<> admit_lost_client(GatewayHost& gateway, const std::string& name,
                                  const ClientAddress& address) {
  return gateway.get_gateway()->open_volume(name).and_then(
      [&](std::unique_ptr<Volume> handle) { return admit_client(*handle, address); });
}

}  // namespace steadydisk::sim
