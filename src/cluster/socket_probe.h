#pragma once

#include <cstdint>
#include <filesystem>
#include <set>
#include <string>

#include "base/result.h"
#include "posix/descriptor.h"

// Blocking probes and NBD handshakes on local sockets. An address is as in class Network.
namespace steadydisk {

bool can_bind(const std::string& address);
bool can_connect(const std::string& address);
Result<std::set<std::string>> list_nbd_exports(const std::filesystem::path& socket_path);

// In the transmission phase, with simple replies. Its socket has no timeout.
struct NbdConnection {
  FileDescriptor socket;
  uint64_t size_bytes = 0;
  uint16_t flags = 0;
};
// Fails with kNotFound if the gateway does not have the export `name`.
Result<NbdConnection> connect_nbd_export(const std::filesystem::path& socket_path,
                                         const std::string& name);

}  // namespace steadydisk
