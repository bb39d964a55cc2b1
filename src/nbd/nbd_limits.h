#pragma once

#include <cstddef>

#include "base/time.h"

namespace steadydisk {

// A request counts from its header until the operating system has accepted its reply.
struct NbdLimits {
  // Further connections are closed as they are accepted.
  size_t max_connection_count = 32768;
  Duration handshake_timeout = 30s;
  size_t max_connection_request_count = 256;
  size_t max_connection_bytes = size_t{64} << 20;
  size_t max_server_bytes = size_t{1} << 30;
  // In addition, for one connection of each volume, so that other volumes' clients cannot stop it.
  size_t volume_reserve_bytes = size_t{256} << 20;
  // A connection may hold this much even when max_server_bytes is exhausted.
  size_t reserved_connection_bytes = size_t{128} << 10;
  // While requests wait for max_server_bytes, a connection above its reservation is closed if its
  // client takes this long to send a payload or to accept the queued replies.
  Duration stall_timeout = 10s;
};

}  // namespace steadydisk
