#pragma once

#include <memory>

#include "backup/direct_client.h"
#include "config/client_config.h"
#include "tls/secure_runtime.h"

namespace steadydisk::backup {

// An Environment with an event loop of its own, whose clients reuse each other's connections.
// Create, use and destroy it on one thread.
class ProcessEnvironment {
 public:
  static Result<std::unique_ptr<ProcessEnvironment>> create(
      const ClientConfig& config, Environment::ProgressHandler on_progress,
      EventLoopOptions loop_options = {});

  const Environment& get_environment() const { return environment_; }

 private:
  ProcessEnvironment(std::unique_ptr<UringEventLoop> loop, tls::Credential::Pointer credential,
                     const ClientConfig& config, Environment::ProgressHandler on_progress);

  std::unique_ptr<UringEventLoop> loop_;
  SecureRuntime runtime_;
  std::unique_ptr<ClusterConnections> idle_connections_;
  Environment environment_;
};

// Runs `action` on the calling thread, in a new ProcessEnvironment.
Result<> run_in_environment(const ClientConfig& config, Environment::ProgressHandler on_progress,
                            absl::FunctionRef<Result<>(const Environment&)> action);

}  // namespace steadydisk::backup
