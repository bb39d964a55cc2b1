#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/result.h"

namespace steadydisk {

// How an administrator finds a cluster.
struct ClientConfig {
  std::vector<std::string> manager_addresses;
  std::filesystem::path tls_directory;  // Empty for no TLS.
};

Result<ClientConfig> load_client_config(const std::filesystem::path& path);

}  // namespace steadydisk
