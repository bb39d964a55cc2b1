#pragma once

#include <filesystem>
#include <set>
#include <string>

#include "base/result.h"

// Blocking probes of a local cluster's sockets. An address is as in class Network.
namespace steadydisk {

bool can_bind(const std::string& address);
bool can_connect(const std::string& address);
Result<std::set<std::string>> list_nbd_exports(const std::filesystem::path& socket_path);
// Has the gateway admit the former clients of the export `name`.
Result<> forget_nbd_clients(const std::filesystem::path& socket_path, const std::string& name);

}  // namespace steadydisk
