#include "cluster/local_cluster.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <csignal>

#include "cluster/cluster_layout.h"
#include "cluster/detached_process.h"
#include "cluster/local_credentials.h"
#include "cluster/process_command.h"
#include "cluster/readiness.h"
#include "cluster/socket_probe.h"
#include "config/units.h"
#include "encryption/locked_key_cache.h"

namespace steadydisk {
namespace {

constexpr Duration kTerminationTimeout = 10s;
constexpr Duration kKillTimeout = 30s;
constexpr Duration kReloadTimeout = 90s;  // The default of systemd.

Result<std::filesystem::path> resolve_directory(const std::filesystem::path& directory) {
  std::error_code error;
  std::filesystem::path resolved = std::filesystem::canonical(directory, error);
  if (error) {
    return make_error(ErrorCode::kNotFound, "no cluster in {}: {}", directory.string(),
                      error.message());
  }
  return resolved;
}

Result<> make_directories(const std::filesystem::path& directory) {
  std::error_code error;
  std::filesystem::create_directories(directory, error);
  if (error) {
    return make_error(ErrorCode::kIoError, "cannot create directory \"{}\": {}", directory.string(),
                      error.message());
  }
  return {};
}

// Serializes the commands that start and stop one cluster's processes.
Result<FileDescriptor> lock_cluster(const std::filesystem::path& directory) {
  FileDescriptor lock(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!lock.is_valid() || TEMP_FAILURE_RETRY(flock(lock.get(), LOCK_EX)) != 0) {
    return make_system_error(errno, "lock", directory.string());
  }
  return lock;
}

Result<> prepare_socket_directory(const ClusterLayout& layout) {
  // The NBD sockets have shorter paths, so they are either here or in the cluster's directory.
  const std::filesystem::path path = layout.get_vhost_user_root();
  if (path == layout.get_directory()) {
    return {};
  }
  mkdir(path.c_str(), 0700);
  struct stat status {};
  if (lstat(path.c_str(), &status) != 0 || !S_ISDIR(status.st_mode) || status.st_uid != geteuid()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "cannot create {} as a directory of this user; it holds the sockets because "
                      "the path of the cluster's directory is too long",
                      path.string());
  }
  return {};
}

// A failed creation deletes the data directories, so none may exist before it.
Result<> check_creation(const ClusterLayout& layout) {
  std::error_code error;
  for (const ProcessId id : layout.list_process_ids()) {
    if (std::filesystem::exists(layout.get_data_directory(id), error)) {
      return make_error(ErrorCode::kAlreadyExists, "{} exists, but {} does not",
                        layout.get_data_directory(id).string(),
                        layout.get_manifest_path().string());
    }
  }
  const ClusterManifest& manifest = layout.get_manifest();
  const uint64_t available_bytes = std::filesystem::space(layout.get_directory(), error).available;
  if (manifest.capacity_bytes > available_bytes / manifest.node_count) {
    return make_error(ErrorCode::kNoSpace,
                      "{} nodes of {} do not fit in the {} of free space in {}; lower --capacity",
                      manifest.node_count, format_size(manifest.capacity_bytes),
                      format_size(available_bytes), layout.get_directory().string());
  }
  return {};
}

// Keeps the logs.
void discard_cluster(const ClusterLayout& layout) {
  std::error_code ignored_error;
  for (const ProcessId id : layout.list_process_ids()) {
    std::filesystem::remove_all(layout.get_data_directory(id), ignored_error);
  }
  std::filesystem::remove(layout.get_client_config_path(), ignored_error);
  std::filesystem::remove(layout.get_manifest_path(), ignored_error);
}

// Another process's listener would be mistaken for the readiness of the new process.
Result<> wait_for_address_release(const std::string& address) {
  if (!address.empty() && !retry_until_released([&] { return !can_connect(address); })) {
    return make_error(ErrorCode::kFailedPrecondition, "address {} is in use by another process",
                      address);
  }
  return {};
}

Result<> launch_process(const ClusterLayout& layout, ProcessId id) {
  return prepare_socket_directory(layout)
      .and_then([&] { return make_directories(layout.get_config_path(id).parent_path()); })
      .and_then([&] { return make_directories(layout.get_log_path(id).parent_path()); })
      .and_then([&] { return make_directories(layout.get_pid_path(id).parent_path()); })
      .and_then([&] { return wait_for_address_release(layout.get_address(id)); })
      .and_then([&] { return prepare_command(layout, id); })
      .and_then([&](const std::vector<std::string>& command) {
        return DetachedProcess::spawn_process(command, layout.get_log_path(id),
                                              layout.get_pid_path(id));
      });
}

// Launches the processes of `ids` that are not running, and appends them to `started_ids`.
Result<> start_processes(const ClusterLayout& layout, const std::vector<ProcessId>& ids,
                         std::vector<ProcessId>& started_ids) {
  for (const ProcessId id : ids) {
    if (DetachedProcess::find_process(layout.get_pid_path(id))) {
      continue;
    }
    if (Result<> result = launch_process(layout, id); !result) {
      return make_error(result.error().code, "cannot start {}: {}", id.get_name(),
                        result.error().message);
    }
    started_ids.push_back(id);
  }
  return wait_until_listening(layout, ids);
}

// Returns the name of a process that has outlived `timeout`.
std::optional<std::string> signal_and_wait(const ClusterLayout& layout,
                                           const std::vector<ProcessId>& ids, int signal_number,
                                           Duration timeout) {
  for (const ProcessId id : ids) {
    if (const auto process = DetachedProcess::find_process(layout.get_pid_path(id))) {
      process->send_signal(signal_number);
      process->send_signal(SIGCONT);
    }
  }
  const Instant deadline = std::chrono::steady_clock::now() + timeout;
  for (const ProcessId id : ids) {
    const auto process = DetachedProcess::find_process(layout.get_pid_path(id));
    if (process && !process->wait_for_exit(deadline - std::chrono::steady_clock::now())) {
      return id.get_name();
    }
  }
  return std::nullopt;
}

Result<> stop_processes(const ClusterLayout& layout, const std::vector<ProcessId>& ids) {
  // The managers stop first, so that they do not replace the nodes that stop.
  std::vector<ProcessId> manager_ids = ids;
  std::erase_if(manager_ids, [](ProcessId id) { return id.role != ProcessRole::kManager; });
  signal_and_wait(layout, manager_ids, SIGTERM, kTerminationTimeout);
  signal_and_wait(layout, ids, SIGTERM, kTerminationTimeout);
  if (const auto name = signal_and_wait(layout, ids, SIGKILL, kKillTimeout)) {
    return make_error(ErrorCode::kUnavailable, "{} still runs {} s after SIGKILL", *name,
                      kKillTimeout / 1s);
  }
  std::error_code ignored_error;
  for (const ProcessId id : ids) {
    std::filesystem::remove(layout.get_pid_path(id), ignored_error);
    if (id.role == ProcessRole::kGateway) {
      for (const char* suffix : {"", ".clients", ".clients.spare"}) {
        std::filesystem::remove(layout.get_nbd_socket_path(id) += suffix, ignored_error);
      }
      std::filesystem::remove_all(layout.get_vhost_user_directory(id), ignored_error);
    }
  }
  if (layout.get_vhost_user_root() != layout.get_directory()) {
    std::filesystem::remove(layout.get_vhost_user_root(), ignored_error);
  }
  return {};
}

// Gives the main pid file to a successor whose predecessor has exited.
void update_pid_file(const std::filesystem::path& pid_path) {
  const std::filesystem::path successor_path = DetachedProcess::get_successor_path(pid_path);
  const auto successor = DetachedProcess::find_process(successor_path);
  const auto current = DetachedProcess::find_process(pid_path);
  std::error_code ignored_error;
  if (!successor) {
    std::filesystem::remove(successor_path, ignored_error);
  } else if (current && current->get_pid() == successor->get_pid()) {
    std::filesystem::rename(successor_path, pid_path, ignored_error);
  }
}

Result<> replace_gateway(const ClusterLayout& layout, ProcessId id) {
  const std::filesystem::path pid_path = layout.get_pid_path(id);
  const std::filesystem::path successor_path = DetachedProcess::get_successor_path(pid_path);
  const std::filesystem::path log_path = layout.get_log_path(id);
  update_pid_file(pid_path);
  const auto predecessor = DetachedProcess::find_process(pid_path);
  if (id.role != ProcessRole::kGateway || !predecessor) {
    return make_error(ErrorCode::kFailedPrecondition, "{} is not a running gateway", id.get_name());
  }
  if (DetachedProcess::find_process(successor_path)) {
    return make_error(ErrorCode::kFailedPrecondition, "{} is being reloaded", id.get_name());
  }
  return prepare_command(layout, id)
      .and_then([&](std::vector<std::string> command) {
        command.emplace_back("--take-over");
        return DetachedProcess::spawn_process(command, log_path, successor_path);
      })
      .and_then([&]() -> Result<> {
        const Instant deadline = std::chrono::steady_clock::now() + kReloadTimeout;
        bool is_replaced = false;
        while (!is_replaced && DetachedProcess::find_process(successor_path) &&
               std::chrono::steady_clock::now() < deadline) {
          is_replaced =
              predecessor->wait_for_exit(10ms) && list_nbd_exports(layout.get_nbd_socket_path(id));
        }
        update_pid_file(pid_path);
        if (!is_replaced) {
          return make_error(ErrorCode::kUnavailable, "the reload of {} has failed; {} ends:\n{}",
                            id.get_name(), log_path.string(), read_log_tail(log_path));
        }
        return {};
      });
}

// Loads the layout, or creates and saves it if there is none.
Result<ClusterLayout> prepare_layout(const std::filesystem::path& directory,
                                     const ClusterOptions& options, bool& is_created) {
  Result<ClusterLayout> loaded =
      ClusterLayout::load_layout(directory, options, /*is_starting=*/true);
  is_created = !loaded && loaded.error().code == ErrorCode::kNotFound;
  if (!is_created) {
    return loaded;
  }
  return ClusterLayout::create_layout(directory, options).and_then([](ClusterLayout layout) {
    return check_creation(layout)
        .and_then([&] { return prepare_key_file(layout); })
        .and_then([&] { return layout.save_manifest(); })
        .map([&] { return layout; });
  });
}

}  // namespace

Result<LocalCluster> LocalCluster::start_cluster(const std::filesystem::path& directory,
                                                 const ClusterOptions& options) {
  const Result<FileDescriptor> lock =
      make_directories(directory).and_then([&] { return lock_cluster(directory); });
  if (!lock) {
    return tl::unexpected(lock.error());
  }
  bool is_created = false;
  const Result<ClusterLayout> layout = resolve_directory(directory).and_then(
      [&](const std::filesystem::path& path) { return prepare_layout(path, options, is_created); });
  if (!layout) {
    return tl::unexpected(layout.error());
  }
  std::vector<ProcessId> ids = layout->list_process_ids();
  if (options.is_control_plane_only) {
    std::erase_if(ids, [](ProcessId id) { return id.role > ProcessRole::kManager; });
  }
  std::vector<ProcessId> started_ids;
  const Result<> result =
      write_client_config(*layout)
          .and_then([&] { return prepare_credentials(*layout); })
          .and_then([&] { return start_processes(*layout, {{ProcessRole::kEtcd}}, started_ids); })
          .and_then([&] { return start_processes(*layout, ids, started_ids); })
          .and_then([&] {
            return options.is_control_plane_only
                       ? Result<>{}
                       : wait_until_serving(*layout, started_ids.size() == ids.size());
          })
          .and_then([&] { return layout->save_manifest(); });
  if (!result) {
    if (stop_processes(*layout, started_ids) && is_created) {
      discard_cluster(*layout);
    }
    return tl::unexpected(result.error());
  }
  return LocalCluster(std::make_shared<ClusterLayout>(*layout));
}

Result<LocalCluster> LocalCluster::open_cluster(const std::filesystem::path& directory) {
  return resolve_directory(directory)
      .and_then([](const std::filesystem::path& path) { return ClusterLayout::load_layout(path); })
      .map([](ClusterLayout layout) {
        return LocalCluster(std::make_shared<ClusterLayout>(std::move(layout)));
      });
}

ClientConfig LocalCluster::get_client_config() const { return layout_->get_client_config(); }

std::filesystem::path LocalCluster::get_authority_directory() const {
  return layout_->get_tls_directory("ca");
}

std::filesystem::path LocalCluster::get_client_config_path() const {
  return layout_->get_client_config_path();
}

std::vector<ClusterProcess> LocalCluster::list_processes() const {
  std::vector<ClusterProcess> processes;
  for (const ProcessId id : layout_->list_process_ids()) {
    ClusterProcess& entry = processes.emplace_back(ClusterProcess{
        .name = id.get_name(), .role = id.get_role_name(), .log_file = layout_->get_log_path(id)});
    if (const auto process = DetachedProcess::find_process(layout_->get_pid_path(id))) {
      entry.pid = process->get_pid();
    }
    if (id.role != ProcessRole::kManager && id.role != ProcessRole::kWorker) {
      entry.data_directory = layout_->get_data_directory(id);
    }
    if (id.role == ProcessRole::kGateway) {
      entry.nbd_socket = layout_->get_nbd_socket_path(id);
      entry.vhost_user_directory = layout_->get_vhost_user_directory(id);
    }
  }
  return processes;
}

Result<> LocalCluster::start_process(const std::string& name) const {
  return lock_cluster(layout_->get_directory()).and_then([&](const FileDescriptor& /*lock*/) {
    return layout_->find_process(name).and_then([&](ProcessId id) {
      std::vector<ProcessId> started_ids;
      return start_processes(*layout_, {id}, started_ids).map_error([&](Error error) {
        std::ignore = stop_processes(*layout_, started_ids);
        return error;
      });
    });
  });
}

Result<> LocalCluster::reload_gateway(const std::string& name) const {
  return lock_cluster(layout_->get_directory()).and_then([&](const FileDescriptor& /*lock*/) {
    return layout_->find_process(name).and_then(
        [&](ProcessId id) { return replace_gateway(*layout_, id); });
  });
}

Result<> LocalCluster::signal_process(const std::string& name, int signal_number) const {
  return layout_->find_process(name).and_then([&](ProcessId id) -> Result<> {
    const auto process = DetachedProcess::find_process(layout_->get_pid_path(id));
    if (!process) {
      return make_error(ErrorCode::kFailedPrecondition, "{} is not running", name);
    }
    process->send_signal(signal_number);
    if (signal_number == SIGKILL) {
      process->wait_for_exit(kKillTimeout);
    }
    return {};
  });
}

Result<> LocalCluster::stop_cluster() const {
  return lock_cluster(layout_->get_directory()).and_then([&](const FileDescriptor& /*lock*/) {
    return stop_processes(*layout_, layout_->list_process_ids()).map([&] {
      for (uint32_t index = 0; index < layout_->get_manifest().gateway_count; ++index) {
        LockedKeyCache(layout_->get_data_directory({ProcessRole::kGateway, index})).retain_keys({});
      }
    });
  });
}

}  // namespace steadydisk
