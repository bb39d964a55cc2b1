#include "daemon/gateway_daemon.h"

#include <fcntl.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <atomic>
#include <random>
#include <sstream>
#include <tuple>

#include "daemon/file_audit_log.h"
#include "daemon/heap_reserve.h"
#include "daemon/service_manager.h"
#include "daemon/vhost_user_service.h"
#include "encryption/locked_key_cache.h"
#include "frontend/nbd/server.h"
#include "frontend/nbd/start_tls_network.h"
#include "gateway/group/spread_policy.h"
#include "posix/descriptor.h"
#include "posix/files.h"
#include "posix/processor_count.h"
#include "reload/reload_socket.h"
#include "reload/successor.h"
#include "uring/atomic_state_file.h"
#include "uring/name_cache.h"
#include "uring/socket_address.h"
#include "uring/tcp_socket_state.h"
#include "uring/worker_pool.h"

namespace steadydisk {
namespace {

// systemd passes a socket that it keeps open as descriptor 3. See sd_listen_fds(3).
bool is_socket_inherited() {
  const char* owner_pid = std::getenv("LISTEN_PID");
  return owner_pid != nullptr && owner_pid == std::to_string(getpid());
}

std::string get_nbd_socket_address(const std::filesystem::path& path) {
  return is_socket_inherited() ? "descriptor:3" : "unix:" + path.string();
}

// `listener` is negative unless the process has inherited one.
std::filesystem::path find_bound_path(int listener, const std::filesystem::path& nbd_socket) {
  SocketAddress address;
  const bool is_inherited =
      getsockname(listener, reinterpret_cast<sockaddr*>(&address.storage), &address.size) == 0 &&
      address.is_unix();
  return is_inherited ? std::filesystem::path(address.get_unix_path()) : nbd_socket;
}

// Only a successor of release 0.4.0 uses this file, after a rollback. The directory of systemd's
// socket is not writable, so the unit provides another under /run.
std::string get_client_file_path(const std::string& socket_path) {
  const char* directory = is_socket_inherited() ? std::getenv("RUNTIME_DIRECTORY") : nullptr;
  return (directory != nullptr ? std::string(directory) + "/nbd.sock" : socket_path) + ".clients";
}

Result<> check_tcp_listener(const std::string& address, const DaemonSecurity& security) {
  if (!address.empty() &&
      (!security.credential || security.credential->get_info().addresses.empty() ||
       address.starts_with("unix:"))) {
    return make_error(ErrorCode::kInvalidArgument,
                      "nbd_listen={} must be HOST:PORT, and requires TLS: set tls_directory to a "
                      "credential that was issued with --address",
                      address);
  }
  return {};
}

// Unlike kill(), a pidfd tells a zombie from a running process. In doubt, the process is running.
bool is_process_running(uint32_t process_id) {
  const FileDescriptor process(static_cast<int>(syscall(SYS_pidfd_open, process_id, 0)));
  if (!process.is_valid()) {
    return errno != ESRCH && errno != EINVAL && errno != ENOENT;  // These two: a thread has the id.
  }
  pollfd entry{.fd = process.get(), .events = POLLIN};
  return poll(&entry, 1, 0) <= 0;
}

// No fsync: a stamp is otherwise only in a guest's memory.
void write_process_stamp(const std::filesystem::path& path, uint64_t stamp) {
  const FileDescriptor file(
      open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, kPrivateFileMode));
  const std::string text = fmt::format("{}\n", stamp);
  std::ignore = write_bytes(file, path, std::as_bytes(std::span(text)));
}

void replace_process_stamp(const std::filesystem::path& path, GatewayOptions& options) {
  // The removal keeps a later process from trusting that stamp, even if the write fails.
  if (const std::string text = read_file(path).value_or(""); unlink(path.c_str()) == 0) {
    std::istringstream(text) >> options.previous_process_stamp;
  }
  std::random_device device;
  options.process_stamp = std::uniform_int_distribution<uint64_t>(1)(device);
  write_process_stamp(path, options.process_stamp);
}

constexpr uint64_t kMaxThreadCount = 16;

// A single other loop would only take over the control loop's work, and a disk of up to 64 GiB has
// eight groups. See journal/gateway-loops.md.
uint64_t get_default_thread_count() {
  const size_t cpu_count = read_processor_count();
  return cpu_count < 4 ? 1 : 1 + std::clamp<size_t>(cpu_count / 4, 2, 8);
}

// A loop notices that it was paused only by an overdue timer. Without this one, the requests that
// arrive while an idle gateway is paused would not count as late.
void restart_watchdog(Timer& timer) {
  timer.start(2 * StallDetector::kStallThreshold, [&timer] { restart_watchdog(timer); });
}

// Once a process has threads, each growth of its descriptor table blocks for an RCU grace period.
void reserve_descriptor_table() {
  constexpr long kDescriptorCount = 65536;
  raise_descriptor_limit();
  const FileDescriptor last(
      fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, std::min(kDescriptorCount, sysconf(_SC_OPEN_MAX)) - 1));
}

// What belongs to one gateway process at a time.
struct ExclusiveResources {
  FileDescriptor data_lock;
  FileDescriptor reload_listener;  // Invalid if it cannot be created.
  FileDescriptor nbd_listener;     // Only of a predecessor.
  std::string client_file_path;
};

Result<ExclusiveResources> acquire_resources(const std::filesystem::path& data_directory,
                                             const std::string& socket_path) {
  return lock_data_directory(data_directory).map([&](FileDescriptor lock) {
    auto listener = reload::listen_for_successors(data_directory);
    if (!listener) {
      spdlog::warn("this gateway cannot be reloaded: {}", listener.error().message);
    }
    return ExclusiveResources{.data_lock = std::move(lock),
                              .reload_listener = std::move(listener).value_or(FileDescriptor()),
                              .nbd_listener = FileDescriptor(),
                              .client_file_path = get_client_file_path(socket_path)};
  });
}

Result<ExclusiveResources> inherit_resources(reload::Successor& successor,
                                             const std::string& socket_path) {
  return successor.request_offer().and_then([&]() -> Result<ExclusiveResources> {
    const reload::Offer& offer = successor.get_offer();
    reload::DescriptorList& descriptors = successor.get_offered_descriptors();
    ExclusiveResources resources{descriptors.take_descriptor(offer.data_lock_descriptor()),
                                 descriptors.take_descriptor(offer.reload_listener_descriptor()),
                                 descriptors.take_descriptor(offer.nbd_listener_descriptor()),
                                 offer.client_file_path()};
    if (offer.nbd_socket_path() != socket_path) {
      return make_error(ErrorCode::kInvalidArgument,
                        "changing nbd_socket from {} to {} requires a restart",
                        offer.nbd_socket_path(), socket_path);
    }
    return resources;
  });
}

}  // namespace

void GatewayDaemon::add_settings(SettingTable& table) {
  table.add_setting("name", gateway.name, "Unique among the gateways; default: the hostname");
  table.add_setting("managers", gateway.manager_addresses, "HOST:PORT of each manager",
                    Presence::kRequired);
  table.add_setting("data_directory", data_directory, "Directory for the attachment state",
                    Presence::kRequired);
  table.add_setting("nbd_socket", nbd_socket,
                    "Path of the NBD socket; default: nbd.sock in the data directory");
  table.add_setting("nbd_listen", nbd_tcp_address, "HOST:PORT for NBD over TCP, with TLS");
  table.add_setting("vhost_user_directory", vhost_user_directory,
                    "Directory of the vhost-user sockets; default: beside the NBD socket");
  table.add_setting("audit_log", audit_log_path,
                    "File that records each opening of an export; default: standard error");
  table.add_setting("threads", thread_count,
                    "Event loops that execute the requests of a busy gateway; default: from 3 to "
                    "9, or 1 with fewer than 4 CPUs");
  table.add_setting("network_threads", network_thread_count,
                    "Deprecated: 0 makes threads default to 1, and other values have no effect");
  table.add_setting("alternate_loops", alternates_loops,
                    "Test only: move any load between the loops every few milliseconds");
  table.add_setting(
      "take_over", takes_over,
      "Replace the running gateway of this data directory, and keep its clients connected");
  table.add_setting("detach", detaches,
                    "With take_over: continue in the background, and return once that is done");
  daemon.add_settings(table);
}

Result<> GatewayDaemon::run_daemon() {
  if (!detaches) {
    return run_gateway([](const Result<>&) {});
  }
  if (!takes_over) {
    return make_error(ErrorCode::kInvalidArgument, "detach requires take_over");
  }
  return detach_process().and_then([this](std::optional<FileDescriptor> pipe) -> Result<> {
    if (!pipe) {
      return {};
    }
    const auto report_result = [&](const Result<>& result) {
      report_detached_result(std::move(*pipe), result);
    };
    return run_gateway(report_result).or_else([&](const Error& error) {
      report_result(tl::unexpected(error));
    });
  });
}

Result<> GatewayDaemon::start_threads(DaemonProcess& process, const DaemonSecurity& security,
                                      SpreadPolicy& policy) {
  if (thread_count > kMaxThreadCount) {
    return make_error(ErrorCode::kInvalidArgument, "threads={} is above {}", thread_count,
                      kMaxThreadCount);
  }
  if (thread_count == 0) {
    thread_count = network_thread_count == 0 ? 1 : get_default_thread_count();
  }
  // A network profile models one link, which threads cannot share.
  if (thread_count == 1 || process.has_network_profile()) {
    return {};
  }
  gateway.spread_policy = &policy;
  while (gateway.request_threads.size() + 1 < thread_count) {
    const Result<SecureThread*> thread = process.start_thread("requests", security);
    if (!thread) {
      return tl::unexpected(thread.error());
    }
    gateway.request_threads.push_back(*thread);
  }
  return process.start_reply_thread([&policy] { return policy.should_offload_replies(); });
}

Result<> GatewayDaemon::run_gateway(const std::function<void(const Result<>&)>& on_taken_over) {
  // An allocation must not wait for writeback to a kernel NBD device that this process serves.
  // Later threads inherit the flag.
  const int flusher_error = prctl(PR_SET_IO_FLUSHER, 1, 0, 0, 0) == 0 ? 0 : errno;
  const auto security = load_daemon_security(daemon.tls_directory, PeerRole::kGateway, gateway.name,
                                             gateway.manager_addresses);
  const auto process = security
                           .and_then([&](const DaemonSecurity& loaded) {
                             return check_tcp_listener(nbd_tcp_address, loaded);
                           })
                           .and_then([&] {
                             reserve_descriptor_table();
                             return DaemonProcess::create(daemon, *security);
                           });
  if (!process) {
    return tl::unexpected(process.error());
  }
  UringEventLoop& loop = (*process)->get_loop();
  if (nbd_socket.empty()) {
    nbd_socket = data_directory / "nbd.sock";
  }
  const Result<std::string> boot_id = read_file("/proc/sys/kernel/random/boot_id");
  if (!boot_id) {
    return tl::unexpected(boot_id.error());
  }
  gateway.is_process_running = is_process_running;
  gateway.is_socket_open_at_peer = is_socket_open_at_peer;
  gateway.boot_id = *boot_id;
  gateway.socket_path = std::filesystem::absolute(nbd_socket);
  SpreadPolicy spread_policy(
      loop, alternates_loops ? SpreadPolicy::make_alternating_options() : SpreadPolicy::Options());
  if (Result<> started = start_threads(**process, *security, spread_policy); !started) {
    return started;
  }
  std::optional<reload::Successor> successor;
  auto resources =
      !takes_over
          ? acquire_resources(data_directory, gateway.socket_path)
          : reload::connect_to_predecessor(data_directory).and_then([&](FileDescriptor socket) {
              return inherit_resources(successor.emplace(loop, std::move(socket)),
                                       gateway.socket_path);
            });
  if (!resources) {
    return tl::unexpected(resources.error());
  }
  gateway.predecessor_session_id = successor ? successor->get_offer().session_id() : 0;
  const std::filesystem::path stamp_path = data_directory / "process.stamp";
  replace_process_stamp(stamp_path, gateway);
  std::atomic<bool> is_restoring_stamp = false;
  WorkerPool stamp_writer("process_stamp", /*thread_count=*/1);
  store_name_cache(data_directory / "addresses.cache");
  const Runtime runtime = (*process)->get_runtime();
  AtomicStateFile state_file(loop, data_directory / "gateway.state");
  const auto audit_log = FileAuditLog::open_log((*process)->get_loop(), audit_log_path);
  if (!audit_log) {
    return tl::unexpected(audit_log.error());
  }
  gateway.audit_log = audit_log->get();
  LockedKeyCache key_cache(data_directory);
  gateway.key_cache = &key_cache;
  const int inherited_listener = is_socket_inherited() ? 3 : -1;
  const std::filesystem::path bound_path =
      find_bound_path(successor ? resources->nbd_listener.get() : inherited_listener, nbd_socket);
  gateway.nbd_socket = std::filesystem::absolute(bound_path);
  VhostUserService vhost_user;
  if (!successor) {
    vhost_user.acquire_directory(vhost_user_directory, bound_path);
  } else if (Result<> inherited = vhost_user.inherit_directory(
                 vhost_user_directory, bound_path, successor->get_offer(),
                 successor->get_offered_descriptors());
             !inherited) {
    return inherited;
  }
  gateway.vhost_user_directory = vhost_user.get_directory();
  const auto service =
      start_gateway(runtime, state_file, gateway, (*process)->make_fatal_error_handler());
  nbd::StartTlsNetwork start_tls_network((*process)->get_transport());
  std::optional<TlsNetwork> tcp_network;
  const auto server = NbdServer::start_server(
      runtime.loop, (*process)->get_transport(), *service,
      successor ? fmt::format("descriptor:{}", resources->nbd_listener.get())
                : get_nbd_socket_address(nbd_socket));
  if (!server) {
    return tl::unexpected(server.error());
  }
  if (!nbd_tcp_address.empty()) {
    tcp_network.emplace(loop, start_tls_network, security->credential,
                        std::vector{PeerRole::kAdmin, PeerRole::kNbdClient});
    if (Result<> listening = (*server)->add_listener(*tcp_network, nbd_tcp_address); !listening) {
      return listening;
    }
  }
  const auto vhost_user_server = vhost_user.start_server(loop, runtime.versions, *service);

  const auto get_participants = [&] {
    reload::Participants participants{service->get_reload_core(), {server->get()}};
    vhost_user.add_front_end(participants);
    return participants;
  };
  const auto fill_offer = [&](reload::Offer& offer, reload::DescriptorList& descriptors) {
    offer.set_data_lock_descriptor(descriptors.add_duplicate(resources->data_lock));
    offer.set_nbd_socket_path(gateway.socket_path);
    offer.set_client_file_path(resources->client_file_path);
    vhost_user.fill_offer(offer, descriptors);
  };
  // The successor has replaced the file, but has served no guest whose region has this stamp.
  // The write can hang with its disk. The next offer waits, or it could replace a newer stamp.
  const auto restore_stamp = [&] {
    is_restoring_stamp = true;
    stamp_writer.submit_job(
        [&, stamp = gateway.process_stamp] {
          write_process_stamp(stamp_path, stamp);
          is_restoring_stamp = false;
        },
        /*is_urgent=*/false);
  };
  const auto is_saving = [&] { return is_restoring_stamp.load(); };
  std::optional<reload::SuccessorAcceptor> acceptor;
  const auto accept_successors = [&] {
    if (resources->reload_listener.is_valid()) {
      acceptor.emplace(loop, data_directory, std::move(resources->reload_listener),
                       reload::SuccessorAcceptor::Handlers{get_participants, fill_offer, is_saving,
                                                           announce_main_process, restore_stamp});
    }
  };
  const auto finish_takeover = [&](const Result<>& result) {
    result ? spdlog::info("reload: finished") : spdlog::error("reload: {}", result.error().message);
    accept_successors();
    on_taken_over(result);
  };
  successor ? successor->start_takeover(get_participants(),
                                        {finish_takeover, (*process)->make_fatal_error_handler()})
            : accept_successors();
  Timer watchdog(runtime.loop);
  restart_watchdog(watchdog);
  HeapReserve heap_reserve(runtime.loop);
  spdlog::info("starting gateway {} on {}", gateway.name, (*server)->get_address());
  if (flusher_error != 0) {
    spdlog::info("{}; grant CAP_SYS_RESOURCE if this host uses the kernel's NBD client",
                 make_system_error(flusher_error, "set", "PR_SET_IO_FLUSHER").value().message);
  }
  return (*process)->run_loop();
}

}  // namespace steadydisk
