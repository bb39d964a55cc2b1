#pragma once

#include <string_view>

#include "bench/load/disk_transport.h"

namespace steadydisk::bench {

// The socket's path follows, without any encoding.
inline constexpr std::string_view kVhostUserScheme = "vhost-user://";

// Blocks for at most 30 s.
Result<std::unique_ptr<DiskTransport>> connect_vhost_user_uri(const std::string& uri);

}  // namespace steadydisk::bench
