#include "daemon/key_service.h"

#include <utility>

#include "encryption/provider/key_file.h"

namespace steadydisk {
namespace {

constexpr size_t kThreadCount = 8;

// It reads no key: a manager must lead, and repair groups, while its provider fails.
Result<std::unique_ptr<KeyWrapper>> make_wrapper(const KeyProviderConfig& config) {
  const VaultOptions& vault = config.vault;
  const bool has_vault =
      !vault.key_url.empty() || !vault.token_path.empty() || !vault.ca_path.empty();
  if (config.key_directory.empty()) {
    return has_vault ? make_vault_wrapper(vault) : std::unique_ptr<KeyWrapper>();
  }
  if (has_vault) {
    return make_error(ErrorCode::kInvalidArgument, "key_directory excludes the settings of Vault");
  }
  return make_key_file_wrapper(config.key_directory);
}

}  // namespace

void KeyProviderConfig::add_settings(SettingTable& table) {
  table.add_setting("key_directory", key_directory,
                    "Directory of the keys that wrap the volumes' keys");
  table.add_setting(
      "vault_key_url", vault.key_url,
      "Instead of key_directory: https://HOST:PORT/v1/MOUNT/keys/NAME of a transit key");
  table.add_setting("vault_token_file", vault.token_path, "File that holds the Vault token");
  table.add_setting("vault_ca_file", vault.ca_path,
                    "Authority of Vault's certificate; default: the system's");
}

Result<std::unique_ptr<KeyService>> KeyService::start_service(EventLoop& loop,
                                                              const KeyProviderConfig& config) {
  return make_wrapper(config).map([&](std::unique_ptr<KeyWrapper> wrapper) {
    return wrapper ? std::make_unique<KeyService>(loop, std::move(wrapper)) : nullptr;
  });
}

KeyService::KeyService(EventLoop& loop, std::unique_ptr<KeyWrapper> wrapper)
    : wrapper_(std::move(wrapper)),
      provider_(*wrapper_,
                {.run_blocking_job =
                     [this](Callback<> job, bool is_urgent) {
                       threads_.submit_job(std::move(job), is_urgent);
                     },
                 .post_to_loop = [&loop](Callback<> callback) { loop.post(std::move(callback)); }}),
      threads_("key-provider", kThreadCount) {}

}  // namespace steadydisk
