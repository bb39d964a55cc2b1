#include "daemon/node_daemon.h"

#include <absl/strings/escaping.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <optional>
#include <vector>

#include "base/shard_limits.h"
#include "config/label.h"
#include "config/units.h"
#include "daemon/fault_signal_listener.h"
#include "daemon/heap_reserve.h"
#include "daemon/huge_page_heap.h"
#include "io/profiled_device.h"
#include "node/node.h"
#include "posix/descriptor.h"
#include "posix/device_serial.h"
#include "posix/files.h"
#include "posix/process_memory.h"
#include "posix/processor_count.h"
#include "store/persistence/journal_format.h"
#include "store/store_size.h"
#include "uring/file_device.h"

namespace steadydisk {
namespace {

Result<PacedSchedulerOptions> make_scheduler_options(const NodeDaemon& config) {
  const std::map<std::string, PacingMode> modes = {{"feedback", PacingMode::kFeedback},
                                                   {"fixed", PacingMode::kFixedRate},
                                                   {"unpaced", PacingMode::kUnpaced}};
  const auto mode = modes.find(config.pacing_mode);
  if (mode == modes.end()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid pacing_mode \"{}\": expected feedback, fixed or unpaced",
                      config.pacing_mode);
  }
  if (config.scheduler.fixed_rate == 0) {
    return make_error(ErrorCode::kInvalidArgument, "pacing_rate is 0, but must be positive");
  }
  PacedSchedulerOptions options = config.scheduler;
  options.mode = mode->second;
  return options;
}

// Also fills in the options that depend on TLS.
Result<DaemonSecurity> load_node_security(const DaemonConfig& config, NodeOptions& node) {
  std::vector<std::string> addresses = node.manager_addresses;
  addresses.push_back(node.listen_address);
  const std::string served_address =
      node.advertised_address.empty() ? node.listen_address : node.advertised_address;
  addresses.push_back(served_address);
  auto security = load_daemon_security(config.tls_directory, PeerRole::kNode, node.name, addresses);
  if (!security || !security->credential) {
    return security;
  }
  if (!security->credential->has_address(served_address)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "others connect to {}, but the certificate in {} is only for {}: set "
                      "advertise, or issue it with that --address",
                      served_address, config.tls_directory.string(),
                      fmt::join(security->credential->get_info().addresses, ", "));
  }
  // The certificate may have the host name, and not the address that it resolves to.
  if (!served_address.ends_with(":0")) {
    node.advertised_address = served_address;
  }
  node.ticket_keys = security->ticket_keys;
  return security;
}

// A device is locked when it is opened, so the result is then empty.
Result<FileDescriptor> lock_storage(const NodeDaemon& config) {
  const bool has_device = !config.device_path.empty();
  if (has_device ? !config.data_directory.empty() || config.capacity_bytes != 0
                 : config.data_directory.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "set either --device, or --data-directory with --capacity");
  }
  return has_device ? FileDescriptor() : lock_data_directory(config.data_directory);
}

std::string get_store_path(const NodeDaemon& config) {
  return config.device_path.empty() ? config.data_directory / "store.data"
                                    : std::filesystem::path(config.device_path);
}

// The manager takes only UTF-8 of at most 255 bytes. A path keeps its end.
std::string make_printable_label(const std::string& text) {
  const std::string label = absl::CHexEscape(text);
  return label.substr(label.size() - std::min<size_t>(label.size(), 255));
}

// The node formats a data file whose shard 0 is blank. After an extension, shard 1 can be at any
// aligned offset. Reading each costs far less than the file's creation, which wrote all of it.
Result<> refuse_blank_first_shard(const std::string& path, uint64_t size) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.is_valid()) {
    return make_system_error(errno, "open", path);
  }
  posix_fadvise(file.get(), 0, 0, POSIX_FADV_RANDOM);
  std::vector<std::byte> block(kBlockSize);
  for (uint64_t offset = 0; offset + kMinStoreBytes <= size; offset += kShardAlignmentBytes) {
    for (uint64_t copy = 0; copy < kSuperblockCopyCount; ++copy) {
      const bool is_read =
          pread(file.get(), block.data(), block.size(),
                offset + copy * kBlocksPerSuperblockCopy * kBlockSize) == std::ssize(block);
      if (offset == 0 &&
          (!is_read || std::ranges::count(block, std::byte{0}) < std::ssize(block))) {
        return {};  // It is not blank, so the node's own scan decides.
      }
      if (!is_read) {
        return make_system_error(errno, "read", path);
      }
      if (const Result<Superblock> superblock = decode_superblock(block);
          superblock && superblock->shard.index > 0 &&
          superblock->generation != kInitialGeneration) {
        return make_error(ErrorCode::kCorruption,
                          "shard 0 is blank, but the shard at offset={} has been used; nothing was "
                          "written, so restore the first range, or replace the node's store with "
                          "`steadydisk format --erase`",
                          offset);
      }
    }
  }
  return {};
}

// Creates the data file if it is missing.
Result<std::unique_ptr<FileDevice>> open_data_file(UringEventLoop& loop, const NodeDaemon& config) {
  const std::string path = get_store_path(config);
  if (!config.device_path.empty()) {
    return FileDevice::open(loop, path);
  }
  const uint64_t size = config.capacity_bytes - config.capacity_bytes % Device::kDeviceBlockSize;
  auto device = FileDevice::open(loop, path);
  if (device && size != 0 && (*device)->get_size() != size) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "capacity is {} bytes, but {} has {} bytes and cannot be resized", size, path,
                      (*device)->get_size());
  }
  if (device) {
    return refuse_blank_first_shard(path, (*device)->get_size()).map([&] {
      return std::move(*device);
    });
  }
  if (device.error().code != ErrorCode::kNotFound) {
    return device;
  }
  if (size == 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} does not exist: set a capacity, such as --capacity 2GiB, to create it",
                      path);
  }
  std::error_code ignored_error;
  const uint64_t free_bytes =
      std::filesystem::space(config.data_directory, ignored_error).available;
  if (size > free_bytes) {
    return make_error(ErrorCode::kNoSpace, "capacity {} exceeds the {} of free space in {}",
                      format_size(size), format_size(free_bytes), config.data_directory.string());
  }
  spdlog::info("creating {} with {}", path, format_size(size));
  return FileDevice::create_file(path, size).and_then([&] { return FileDevice::open(loop, path); });
}

// The node's device, on each of its threads, behind a benchmark's model if there is one.
class NodeDevice {
 public:
  NodeDevice(Runtime runtime, std::unique_ptr<FileDevice> file, ProfiledDeviceOptions options)
      : file_(*file), device_(std::move(file)) {
    if (options.profile != DeviceProfile::kNone || options.is_slow) {
      device_ = add_model(runtime, std::move(device_), options);
    }
  }

  Device& get_main_handle() { return *device_; }
  bool has_model() const { return !models_.empty(); }

  // Call on `thread`, while the main thread waits.
  std::unique_ptr<Device> open_handle(SecureThread& thread) {
    std::unique_ptr<Device> handle = file_.share_with(thread.get_loop());
    return has_model() ? add_model(thread.get_runtime(), std::move(handle), *models_[0].second)
                       : std::move(handle);
  }

  // Call while all handles exist.
  void set_hung(bool is_hung) {
    for (const auto& [loop, model] : models_) {
      loop->post([target = model, is_hung] { target->set_hung(is_hung); });
    }
  }

 private:
  template <typename Source>
  std::unique_ptr<Device> add_model(Runtime runtime, std::unique_ptr<Device> device,
                                    const Source& source) {
    auto model = std::make_unique<ProfiledDevice>(runtime.loop, runtime.get_random("node_daemon"),
                                                  std::move(device), source);
    models_.emplace_back(&runtime.loop, model.get());
    return model;
  }

  const FileDevice& file_;
  std::unique_ptr<Device> device_;
  std::vector<std::pair<EventLoop*, ProfiledDevice*>> models_;
};

// Returns null for one thread.
Result<std::unique_ptr<ShardThreadSet>> start_shard_threads(
    DaemonProcess& process, const DaemonSecurity& security, NodeDevice& device, size_t thread_count,
    const PacedSchedulerOptions& scheduler_options) {
  std::vector<SecureThread*> threads;
  while (threads.size() + 1 < thread_count) {
    const auto thread =
        process.start_thread(fmt::format("shards-{}", threads.size() + 1), security);
    if (!thread) {
      return tl::unexpected(thread.error());
    }
    threads.push_back(*thread);
  }
  return threads.empty() ? nullptr
                         : std::make_unique<ShardThreadSet>(
                               process.get_runtime(), device.get_main_handle(),
                               std::vector<LoopThread*>(threads.begin(), threads.end()),
                               [&](size_t index) { return device.open_handle(*threads[index]); },
                               scheduler_options);
}

Result<> run_node(DaemonProcess& process, const DaemonSecurity& security, NodeDevice& device,
                  const PacedSchedulerOptions& scheduler_options, const NodeDaemon& config) {
  const Runtime runtime = process.get_runtime();
  std::optional<FaultSignalListener> fault_signal_listener;
  if (process.has_network_fault()) {
    fault_signal_listener.emplace(process.get_loop(), [&process](bool is_active) {
      spdlog::warn(is_active ? "SIGUSR1: applying network_fault" : "SIGUSR2: ending network_fault");
      process.set_network_fault_active(is_active);
    });
  } else if (device.has_model()) {
    fault_signal_listener.emplace(process.get_loop(), [&device](bool is_active) {
      spdlog::warn(is_active ? "SIGUSR1: hanging the device" : "SIGUSR2: resuming the device");
      device.set_hung(is_active);
    });
  }
  PacedScheduler scheduler(runtime.loop, scheduler_options);
  std::unique_ptr<ShardThreadSet> threads;
  const auto start_threads = [&](size_t shard_count) {
    const size_t thread_count = std::min<size_t>(config.thread_count, shard_count);
    spdlog::info("the device has shard_count={}, on thread_count={}", shard_count, thread_count);
    return start_shard_threads(process, security, device, thread_count, scheduler_options)
        .map([&](std::unique_ptr<ShardThreadSet> started) {
          threads = std::move(started);
          return threads ? threads->get_threads() : std::vector<ShardThread>();
        });
  };
  spdlog::info("starting node {} on {}", config.node.name, config.node.listen_address);
  Node service(runtime, device.get_main_handle(), scheduler, config.node,
               process.make_fatal_error_handler(), start_threads);
  HeapReserve heap_reserve(runtime.loop);
  return process.run_loop();
}

Result<> apply_shard_settings(NodeDaemon& config) {
  if (config.shard_count != 0 && !config.device_path.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "shards applies only to a data_directory: use `steadydisk format --shards`");
  }
  if (config.shard_count > kMaxShardCount) {
    return make_error(ErrorCode::kInvalidArgument, "shards is {}, but must be from 1 to {}",
                      config.shard_count, kMaxShardCount);
  }
  config.node.format_shard_count = std::max<uint32_t>(config.shard_count, 1);
  const size_t processor_count = std::max<size_t>(
      read_processor_count() / std::max<uint64_t>(config.node.memory.host_node_count, 1), 1);
  if (config.thread_count == 0) {
    config.thread_count = processor_count;
  } else if (config.thread_count > processor_count) {
    spdlog::warn("threads={} exceeds the {} available CPUs, so no thread polls",
                 config.thread_count, processor_count);
    config.daemon.max_poll_duration = 0s;
  }
  // A failure after the file's creation would leave it behind.
  return config.capacity_bytes == 0 || config.shard_count <= 1
             ? Result<>()
             : plan_shards({0, config.capacity_bytes}, config.shard_count).map([](const auto&) {});
}

}  // namespace

void NodeDaemon::add_settings(SettingTable& table) {
  table.add_setting("name", node.name, "Unique among the nodes; default: the hostname");
  table.add_setting("host", node.host, "Failure domain label; default: the hostname");
  table.add_setting("rack", node.rack, "Rack label");
  table.add_setting("listen", node.listen_address, "HOST:PORT to listen on", Presence::kRequired);
  table.add_setting("advertise", node.advertised_address,
                    "HOST:PORT that others connect to; default: the bound address");
  table.add_setting("managers", node.manager_addresses, "HOST:PORT of each manager",
                    Presence::kRequired);
  table.add_setting("data_directory", data_directory,
                    "Directory for a data file that the node creates, instead of a device");
  table.add_setting("device", device_path, "File or block device from `steadydisk format`");
  table.add_setting("capacity", capacity_bytes, "Size of the data file; required to create it");
  table.add_setting("shards", shard_count, "Shards of a data file that it creates; default: 1");
  table.add_setting("threads", thread_count,
                    "Most threads for the shards; default: one for each available CPU");
  table.add_setting("scrub_interval", node.scrub_interval,
                    "Shortest time for one verification of all data");
  table.add_setting("memory_budget", node.memory.budget_bytes,
                    "Memory for the whole process; default: derived from the device's size");
  table.add_setting("host_node_count", node.memory.host_node_count,
                    "The nodes that share this host's memory by default; default: 1");
  table.add_setting("log_cache_size", node.log_cache_bytes,
                    "Memory for entries that lagging copies have yet to receive");
  table.add_setting("device_profile", device_profile,
                    "Benchmark device model: none (default), nvme or fiora");
  table.add_setting("slow_device", is_device_slow, "Benchmark only: add 5 ms to each operation");
  table.add_setting("network_fault", daemon.network_fault,
                    "Benchmark only: the network_profile between SIGUSR1 and SIGUSR2");
  table.add_setting("pacing_mode", pacing_mode,
                    "Pacing of background work: feedback (default), fixed or unpaced");
  table.add_setting("pacing_rate", scheduler.fixed_rate, "Bytes per second of pacing mode fixed");
  table.add_setting("wait_for_all_copies", node.wait_for_all_copies,
                    "Benchmark only: make writes wait for the slowest copy");
  daemon.add_settings(table);
}

Result<> NodeDaemon::run_daemon() {
  if (Result<> normalized = normalize_label("host", node.host)
                                .and_then([&] { return normalize_label("rack", node.rack); })
                                .and_then([&] { return apply_shard_settings(*this); });
      !normalized) {
    return normalized;
  }
  const Result<DeviceProfile> profile = parse_device_profile(device_profile);
  if (!profile) {
    return tl::unexpected(profile.error());
  }
  const Result<PacedSchedulerOptions> scheduler_options = make_scheduler_options(*this);
  if (!scheduler_options) {
    return tl::unexpected(scheduler_options.error());
  }
  const Result<DaemonSecurity> security = load_node_security(daemon, node);
  const auto lock = security.and_then([&](const auto&) { return lock_storage(*this); });
  if (!lock) {
    return tl::unexpected(lock.error());
  }
  node.memory.host_bytes = read_memory_limit();
  node.read_resident_bytes = [] {
    const uint64_t resident_bytes = read_resident_bytes();
    return resident_bytes - std::min(resident_bytes, get_free_heap_bytes());
  };
  node.format_if_blank = device_path.empty();
  FaultSignalListener::block_signals();
  return DaemonProcess::create(daemon, *security)
      .and_then([&](std::unique_ptr<DaemonProcess> process) {
        return open_data_file(process->get_loop(), *this)
            .and_then([&](std::unique_ptr<FileDevice> file) {
              const std::string path = get_store_path(*this);
              node.file_identity = read_file_identity(path);
              node.device_path = make_printable_label(path);
              node.device_serial = make_printable_label(read_device_serial(path));
              NodeDevice device(process->get_runtime(), std::move(file),
                                {*profile, is_device_slow});
              return run_node(*process, *security, device, *scheduler_options, *this);
            });
      });
}

}  // namespace steadydisk
