#include "daemon/worker_daemon.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <memory>
#include <utility>

namespace steadydisk {
namespace {

constexpr uint64_t kMaxJobCount = 256;

}  // namespace

void WorkerDaemon::add_settings(SettingTable& table) {
  table.add_setting("name", options.name, "The name in its credential; default: the hostname");
  table.add_setting("managers", options.cluster.manager_addresses, "HOST:PORT of each manager",
                    Presence::kRequired);
  table.add_setting("credentials_directory", options.credentials_directory,
                    "Has NAME.toml for each S3 repository; default: /etc/steadydisk/repositories");
  table.add_setting("jobs", options.job_count, "How many jobs it runs at a time; default: 8");
  daemon.add_settings(table);
}

Result<> WorkerDaemon::run_daemon() const {
  if (options.job_count == 0 || options.job_count > kMaxJobCount) {
    return make_error(ErrorCode::kInvalidArgument, "jobs={} must be from 1 to {}",
                      options.job_count, kMaxJobCount);
  }
  worker::WorkerOptions complete_options = options;
  complete_options.cluster.tls_directory = daemon.tls_directory;
  return load_daemon_security(daemon.tls_directory, PeerRole::kWorker, options.name,
                              options.cluster.manager_addresses)
      .and_then(
          [&](const DaemonSecurity& security) { return DaemonProcess::create(daemon, security); })
      .and_then([&](const std::unique_ptr<DaemonProcess>& process) {
        const auto worker =
            std::make_unique<worker::Worker>(process->get_runtime(), std::move(complete_options));
        spdlog::info("starting worker '{}'", options.name);
        Result<> result = process->run_loop();
        // An attempt can block for minutes, and the manager repeats it elsewhere.
        if (worker->has_running_attempts()) {
          _exit(0);
        }
        return result;
      });
}

}  // namespace steadydisk
