#pragma once

#include <filesystem>
#include <memory>

#include "config/setting_table.h"
#include "encryption/provider/key_provider.h"
#include "encryption/provider/vault_transit.h"
#include "io/event_loop.h"
#include "uring/worker_pool.h"

namespace steadydisk {

struct KeyProviderConfig {
  std::filesystem::path key_directory;
  VaultOptions vault;

  void add_settings(SettingTable& table);
};

// A manager's KeyProvider and its threads.
class KeyService {
 public:
  // The result is null if `config` has no provider. `loop` must not run after its destruction.
  static Result<std::unique_ptr<KeyService>> start_service(EventLoop& loop,
                                                           const KeyProviderConfig& config);

  KeyService(EventLoop& loop, std::unique_ptr<KeyWrapper> wrapper);

  KeyProvider& get_provider() { return provider_; }

 private:
  std::unique_ptr<KeyWrapper> wrapper_;
  KeyProvider provider_;
  WorkerPool threads_;  // Last, so that its jobs end first.
};

}  // namespace steadydisk
