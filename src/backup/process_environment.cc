#include "backup/process_environment.h"

#include "tls/secure_runtime.h"

namespace steadydisk::backup {

Result<> run_in_environment(const ClientConfig& config, Environment::ProgressHandler on_progress,
                            absl::FunctionRef<Result<>(const Environment&)> action) {
  const auto credential = load_credential(config.tls_directory, config.manager_addresses);
  return credential.and_then([](const auto&) { return UringEventLoop::create(); })
      .and_then([&](const std::unique_ptr<UringEventLoop>& loop) {
        SecureRuntime process(*loop, *credential);
        return action({process.get_runtime(), config.manager_addresses, [&] { loop->run(); },
                       [&] { loop->stop(); }, std::move(on_progress)});
      });
}

}  // namespace steadydisk::backup
