#pragma once

#include "backup/direct_client.h"
#include "config/client_config.h"

namespace steadydisk::backup {

// Runs `action` with an event loop of its own on the calling thread, for the cluster of `config`.
Result<> run_in_environment(const ClientConfig& config, Environment::ProgressHandler on_progress,
                            absl::FunctionRef<Result<>(const Environment&)> action);

}  // namespace steadydisk::backup
