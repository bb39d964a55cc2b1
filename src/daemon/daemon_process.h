#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "config/setting_table.h"
#include "daemon/daemon_security.h"
#include "posix/descriptor.h"
#include "tls/secure_thread.h"
#include "uring/send_offloader.h"

namespace steadydisk {

// The settings that every daemon has.
struct DaemonConfig {
  std::string log_level = "info";
  std::filesystem::path tls_directory;
  std::optional<Duration> max_poll_duration = EventLoopOptions().max_poll_duration;
  std::string network_profile;
  std::string network_fault;  // A setting of nodes only.
  uint16_t receive_buffer_count = EventLoopOptions().receive_buffer_count;  // Not a setting.
  std::chrono::seconds keep_alive_idle_time = EventLoopOptions().keep_alive_idle_time;  // Nor this.

  void add_settings(SettingTable& table);
};

// The environment of one daemon: logging, limits, signals and the event loop. A process has one.
class DaemonProcess {
 public:
  // Until run_loop(), SIGTERM exits at once: start-up can block for long, and is safe to abandon.
  static Result<std::unique_ptr<DaemonProcess>> create(const DaemonConfig& config,
                                                       const DaemonSecurity& security);

  UringEventLoop& get_loop() { return *loop_; }
  // The thread has the process's settings, and lasts as long as this object. It models a link of
  // its own if there is a network profile.
  Result<SecureThread*> start_thread(std::string name, const DaemonSecurity& security);
  // Starts a thread that sends the replies of Unix sockets while `should_offload` returns true.
  Result<> start_reply_thread(std::function<bool()> should_offload);
  bool has_network_profile() const { return network_profile_ != NetworkProfile(); }
  Runtime get_runtime() { return runtime_.get_runtime(); }
  // The network below TLS.
  Network& get_transport() { return runtime_.get_transport(); }

  // Switches between the settings network_fault and network_profile. The former must be set.
  void set_network_fault_active(bool is_active);
  bool has_network_fault() const { return network_fault_ != NetworkProfile(); }

  // Returns a callback that makes run_loop() fail with its argument.
  Callback<const Error&> make_fatal_error_handler();
  // Runs until SIGTERM, SIGINT or a fatal error.
  Result<> run_loop();

 private:
  DaemonProcess(std::unique_ptr<UringEventLoop> loop, const DaemonSecurity& security,
                const NetworkProfile& network_profile, const NetworkProfile& network_fault);

  // Empty unless the connections need a ProfiledNetwork.
  std::optional<NetworkProfile> find_initial_profile() const;

  NetworkProfile network_profile_;
  NetworkProfile network_fault_;
  std::unique_ptr<UringEventLoop> loop_;
  SecureRuntime runtime_;
  std::optional<SendOffloader> send_offloader_;
  std::vector<std::unique_ptr<SecureThread>> threads_;
  Result<> result_;
};

// Creates `directory` with mode 0700 if it is missing, and excludes other processes while the
// result is open.
Result<FileDescriptor> lock_data_directory(const std::filesystem::path& directory);

std::string get_hostname();
// Names the host and the process, so that an operator can find a duplicate daemon.
std::string describe_process_location();

}  // namespace steadydisk
