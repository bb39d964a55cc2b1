#pragma once

#include <sys/socket.h>

#include <string>
#include <vector>

#include "base/result.h"

namespace steadydisk {

struct SocketAddress {
  sockaddr_storage storage{};
  socklen_t size = sizeof(storage);

  const sockaddr* get_pointer() const { return reinterpret_cast<const sockaddr*>(&storage); }
  bool is_unix() const { return storage.ss_family == AF_UNIX; }
  std::string get_unix_path() const;
  bool is_loopback() const;
  // "HOST:PORT" or "unix:PATH".
  std::string format_address() const;
};

enum class NameLookup : uint8_t {
  kForbidden,  // Never blocks. A host name gives kNotFound.
  kAllowed,
};

// Returns at least one address for "HOST:PORT" or "unix:PATH". Thread-safe.
Result<std::vector<SocketAddress>> resolve_address(const std::string& address, NameLookup lookup);

}  // namespace steadydisk
