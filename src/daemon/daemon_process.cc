#include "daemon/daemon_process.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <unistd.h>

#include <array>
#include <climits>
#include <csignal>

#include "base/logging.h"
#include "daemon/network_profile_parser.h"
#include "posix/files.h"
#include "uring/poll_quota.h"

namespace steadydisk {

void DaemonConfig::add_settings(SettingTable& table) {
  table.add_setting(
      "tls_directory", tls_directory,
      "The credential from `steadydisk tls issue`; required unless all addresses are loopback");
  table.add_setting("log_level", log_level, "debug, info (default), warning or error");
  table.add_setting("max_poll_duration", max_poll_duration,
                    "How long the event loop may poll before it sleeps; 0s disables polling");
  table.add_setting("network_profile", network_profile,
                    "Benchmark link model: any of delay=2ms,loss=2%,mtu=1500,rate=100Mbit");
}

DaemonProcess::DaemonProcess(std::unique_ptr<UringEventLoop> loop, const DaemonSecurity& security,
                             const NetworkProfile& network_profile,
                             const NetworkProfile& network_fault)
    : network_profile_(network_profile),
      network_fault_(network_fault),
      loop_(std::move(loop)),
      runtime_(*loop_, security.credential, security.client_roles, find_initial_profile()) {}

std::optional<NetworkProfile> DaemonProcess::find_initial_profile() const {
  return has_network_fault() || network_profile_ != NetworkProfile()
             ? std::optional(network_profile_)
             : std::nullopt;
}

Result<std::unique_ptr<DaemonProcess>> DaemonProcess::create(const DaemonConfig& config,
                                                             const DaemonSecurity& security) {
  const spdlog::level::level_enum log_level = spdlog::level::from_str(config.log_level);
  if (log_level == spdlog::level::off) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid log_level \"{}\": expected debug, info, warning or error",
                      config.log_level);
  }
  const auto profile = parse_network_profile("network_profile", config.network_profile);
  const auto fault = parse_network_profile("network_fault", config.network_fault);
  if (!profile || !fault) {
    return tl::unexpected((profile ? fault : profile).error());
  }
  std::signal(SIGTERM, [](int /*signal_number*/) { _exit(0); });
  std::signal(SIGPIPE, SIG_IGN);
  raise_descriptor_limit();
  start_asynchronous_logging(log_level);
  if (config.max_poll_duration > 0s) {
    start_poll_quota_monitor();
  }
  return UringEventLoop::create({.max_poll_duration = config.max_poll_duration.value_or(0s),
                                 .receive_buffer_count = config.receive_buffer_count,
                                 .keep_alive_idle_time = config.keep_alive_idle_time})
      .map([&](std::unique_ptr<UringEventLoop> loop) {
        return std::unique_ptr<DaemonProcess>(
            new DaemonProcess(std::move(loop), security, *profile, *fault));
      });
}

Result<SecureThread*> DaemonProcess::start_thread(std::string name,
                                                  const DaemonSecurity& security) {
  return SecureThread::start_thread({std::move(name), loop_->get_options(), security.credential,
                                     security.client_roles, find_initial_profile()})
      .map([this](std::unique_ptr<SecureThread> thread) {
        thread->run_and_wait([&] { thread->get_loop().get_stall_detector().enable_warnings(); });
        return threads_.emplace_back(std::move(thread)).get();
      });
}

Result<> DaemonProcess::start_reply_thread(std::function<bool()> should_offload) {
  return SecureThread::start_thread({.name = "replies", .loop = loop_->get_options()})
      .map([&](std::unique_ptr<SecureThread> thread) {
        UringEventLoop& thread_loop = threads_.emplace_back(std::move(thread))->get_loop();
        loop_->set_send_offloader(
            send_offloader_.emplace(*loop_, thread_loop, std::move(should_offload)));
      });
}

void DaemonProcess::set_network_fault_active(bool is_active) {
  const NetworkProfile& profile = is_active ? network_fault_ : network_profile_;
  runtime_.set_network_profile(profile);
  for (const std::unique_ptr<SecureThread>& thread : threads_) {
    thread->set_network_profile(profile);
  }
}

Callback<const Error&> DaemonProcess::make_fatal_error_handler() {
  return [this](const Error& error) {
    result_ = tl::unexpected(error);
    loop_->stop();
  };
}

Result<> DaemonProcess::run_loop() {
  loop_->stop_on_termination_signals();
  loop_->get_stall_detector().enable_warnings();
  loop_->run();
  spdlog::info("stopping");
  return result_;
}

Result<FileDescriptor> lock_data_directory(const std::filesystem::path& directory) {
  if (Result<> created = create_private_directory(directory); !created) {
    return tl::unexpected(created.error());
  }
  FileDescriptor lock(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (lock.is_valid() && flock(lock.get(), LOCK_EX | LOCK_NB) == 0) {
    return lock;
  }
  if (errno == EWOULDBLOCK) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "data directory {} is in use by another process", directory.string());
  }
  return make_system_error(errno, "lock data directory", directory.string());
}

std::string describe_process_location() {
  return fmt::format("host {}, pid {}", get_hostname(), getpid());
}

std::string get_hostname() {
  std::array<char, HOST_NAME_MAX + 1> name{};
  gethostname(name.data(), HOST_NAME_MAX);
  return name.data();
}

}  // namespace steadydisk
