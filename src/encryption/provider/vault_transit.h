#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "encryption/provider/key_wrapper.h"

namespace steadydisk {

struct VaultOptions {
  std::string key_url;               // https://HOST:PORT/v1/MOUNT/keys/NAME.
  std::filesystem::path token_path;  // Read for each request, so that an agent can renew it.
  std::filesystem::path ca_path;     // Empty selects the system's authorities.
};

// Wraps with a key of Vault's transit engine. Checks `options`, and does not connect yet.
Result<std::unique_ptr<KeyWrapper>> make_vault_wrapper(const VaultOptions& options);

}  // namespace steadydisk
