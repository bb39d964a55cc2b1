#pragma once

#include "encryption/provider/key_provider.h"
#include "manager/server/manager_options.h"

namespace steadydisk {

inline Result<KeyProvider*> get_key_provider(const ManagerOptions& options) {
  if (options.key_provider == nullptr) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "manager '{}' needs a key provider: set key_directory or vault_key_url",
                      options.name);
  }
  return options.key_provider;
}

}  // namespace steadydisk
