#pragma once

#include <cstdint>
#include <string>

#include "base/time.h"

namespace steadydisk {

// How long the kernel keeps an accepted TCP connection that only this side has closed.
inline constexpr Duration kClosedSocketLifetime = 60s;

// What the operating system knows of the peer of an accepted connection.
struct ClientAddress {
  // On a Unix socket. Zero if the process is outside this one's PID namespace.
  uint32_t process_id = 0;
  // On a Unix socket, from Linux 6.9 on. Unique within one boot, in all PID namespaces.
  uint64_t process_inode = 0;
  std::string host;       // Over TCP: the IP address.
  std::string socket_id;  // Over TCP: for is_socket_open_at_peer().
};

}  // namespace steadydisk
