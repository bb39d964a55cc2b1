#include "backup/process_environment.h"

#include "uring/name_cache.h"

namespace steadydisk::backup {

Result<std::unique_ptr<ProcessEnvironment>> ProcessEnvironment::create(
    const ClientConfig& config, Environment::ProgressHandler on_progress,
    EventLoopOptions loop_options) {
  const auto credential = load_credential(config.tls_directory, config.manager_addresses);
  return credential.and_then([&](const auto&) { return UringEventLoop::create(loop_options); })
      .map([&](std::unique_ptr<UringEventLoop> loop) {
        // A slow name server must not use up the timeout for finding the leader.
        prefetch_addresses(config.manager_addresses);
        return std::unique_ptr<ProcessEnvironment>(
            new ProcessEnvironment(std::move(loop), *credential, config, std::move(on_progress)));
      });
}

ProcessEnvironment::ProcessEnvironment(std::unique_ptr<UringEventLoop> loop,
                                       tls::Credential::Pointer credential,
                                       const ClientConfig& config,
                                       Environment::ProgressHandler on_progress)
    : loop_(std::move(loop)),
      runtime_(*loop_, std::move(credential)),
      environment_{.runtime = runtime_.get_runtime(),
                   .manager_addresses = config.manager_addresses,
                   .run_loop = [this] { loop_->run(); },
                   .stop_loop = [this] { loop_->stop(); },
                   .on_progress = std::move(on_progress),
                   .idle_connections = &idle_connections_} {}

Result<> run_in_environment(const ClientConfig& config, Environment::ProgressHandler on_progress,
                            absl::FunctionRef<Result<>(const Environment&)> action) {
  return ProcessEnvironment::create(config, std::move(on_progress))
      .and_then([&](const auto& process) { return action(process->get_environment()); });
}

}  // namespace steadydisk::backup
