#include "backup/process_environment.h"

#include "admin/blocking_admin.h"

namespace steadydisk::backup {

Result<> run_in_environment(const ClientConfig& config, Environment::ProgressHandler on_progress,
                            absl::FunctionRef<Result<>(const Environment&)> action) {
  return run_with_runtime(config, [&](UringEventLoop& loop, Runtime runtime) {
    return action({runtime, config.manager_addresses, [&] { loop.run(); }, [&] { loop.stop(); },
                   std::move(on_progress)});
  });
}

}  // namespace steadydisk::backup
