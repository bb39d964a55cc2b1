#pragma once

#include "bench/load/disk_transport.h"

namespace steadydisk::bench {

// Blocks for at most 30 s. TLS is not supported. libnbd performs only the handshake, so that one
// system call can carry many requests.
Result<std::unique_ptr<DiskTransport>> connect_nbd_uri(const std::string& uri);

}  // namespace steadydisk::bench
