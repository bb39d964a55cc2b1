#include "bench/harness/cluster_run.h"

#include <algorithm>
#include <cctype>
#include <csignal>

#include "admin/blocking_admin.h"
#include "base/export_name.h"
#include "base/vhost_user_path.h"
#include "bench/harness/host.h"
#include "bench/load/vhost_user_transport.h"
#include "config/units.h"
#include "group/layout.h"
#include "posix/files.h"
#include "uring/sparse_file.h"

namespace steadydisk::bench {
namespace {

constexpr Duration kRedundancyTimeout = 3min;
constexpr Duration kAdminTimeout = 5min;
constexpr uint32_t kVerifiedSnapshotCount = 16;
// An allowance for each daemon's memory.
constexpr uint64_t kProcessMemoryBytes = 64 * kMiB;

// An allowance for the generator's samples, and for whatever else grows under the load.
uint64_t get_sample_memory_bytes(const BenchOptions& options) {
  return static_cast<uint64_t>(options.scale * kGiB);
}

std::string format_volume_name(uint32_t disk_index) { return fmt::format("disk-{}", disk_index); }

std::string encode_uri_path(const std::string& path) {
  std::string text;
  for (const unsigned char character : path) {
    const bool is_safe = std::isalnum(character) != 0 || character == '/' || character == '-' ||
                         character == '.' || character == '_';
    text += is_safe ? std::string(1, character) : fmt::format("%{:02X}", character);
  }
  return text;
}

// Creates the nodes' files before their first start.
Result<LocalCluster> start_sparse_cluster(const std::filesystem::path& directory,
                                          ClusterOptions options, uint64_t capacity_bytes) {
  options.node_settings["capacity"] = std::to_string(capacity_bytes);
  options.is_control_plane_only = true;
  return LocalCluster::start_cluster(directory, options)
      .and_then([&](const LocalCluster& cluster) -> Result<LocalCluster> {
        for (const ClusterProcess& process : cluster.list_processes()) {
          const auto create_store = [&] {
            return create_sparse_file(get_store_path(process), capacity_bytes);
          };
          if (process.role != "node") {
            continue;
          }
          if (Result<> result =
                  create_private_directory(*process.data_directory).and_then(create_store);
              !result) {
            return tl::unexpected(result.error());
          }
        }
        options.is_control_plane_only = false;
        return LocalCluster::start_cluster(directory, options);
      });
}

}  // namespace

std::filesystem::path get_store_path(const ClusterProcess& node) {
  return node.data_directory.value() / "store.data";
}

void remove_cluster(Report& report, const BenchOptions& options,
                    const std::filesystem::path& directory) {
  if (directory.empty()) {
    return;
  }
  const auto cluster = LocalCluster::open_cluster(directory);
  if (const Result<> stopped = cluster ? cluster->stop_cluster() : Result<>{}; !stopped) {
    report.correctness.add_failure(stopped.error().message);
  }
  try {
    if (options.log_directory && cluster) {
      const auto output_directory = *options.log_directory / directory.filename();
      std::filesystem::create_directories(output_directory);
      for (const ClusterProcess& process : cluster->list_processes()) {
        if (std::filesystem::exists(process.log_file)) {
          std::filesystem::copy_file(process.log_file, output_directory / (process.name + ".log"));
        }
      }
    }
  } catch (const std::filesystem::filesystem_error& error) {
    report.correctness.add_failure(error.what());
  }
  std::error_code error;
  std::filesystem::remove_all(directory, error);
  if (error) {
    report.correctness.add_failure(
        fmt::format("cannot delete {}: {}", directory.string(), error.message()));
  }
}

ClusterRun::ClusterRun(Report& report, const BenchOptions& options, ClusterShape shape)
    : LoadRun(report, shape.thread_count, options.seed),
      report_(report),
      options_(options),
      shape_(std::move(shape)) {
  if (!is_aborted()) {
    start_cluster();
  }
  DiskOptions disk_options{.unit_bytes = shape_.unit_bytes};
  uint64_t volume_bytes = shape_.disk_bytes;
  if (shape_.sparse_extent_count > 0) {
    disk_options.stripes = {shape_.disk_bytes / shape_.sparse_extent_count, kExtentSize};
    volume_bytes = uint64_t{shape_.sparse_extent_count} * kExtentSize;
  }
  add_volumes(shape_.disk_count, volume_bytes, disk_options);
  wait_for_redundancy(0);
  if (!is_aborted()) {
    prefault_free_memory(get_sample_memory_bytes(options_));
  }
}

ClusterRun::~ClusterRun() { destroy_cluster(); }

void ClusterRun::start_cluster() {
  const auto parent = get_parent_directory(shape_, options_);
  report_.setup = {{"scale", options_.scale},
                   {"seed", options_.seed},
                   {"directory", parent.string()},
                   {"node_count", shape_.node_count},
                   {"shard_count", shape_.shard_count},
                   {"node_capacity", format_size(shape_.capacity_bytes)},
                   {"device_profile", shape_.device_profile},
                   {"tls", options_.has_tls},
                   {"encrypted", options_.is_encrypted},
                   {"vhost_user", options_.uses_vhost_user},
                   {"gateway_count", shape_.gateway_count},
                   {"disk_count", shape_.disk_count},
                   {"disk_size", format_size(shape_.disk_bytes)},
                   {"offered_iops", std::llround(shape_.iops)},
                   {"load_thread_count", shape_.thread_count}};
  for (const auto& [name, settings] : {std::pair{"node_settings", shape_.node_settings},
                                       {"gateway_settings", options_.gateway_settings},
                                       {"manager_settings", options_.manager_settings}}) {
    if (!settings.empty()) {
      report_.setup[name] = settings;
    }
  }
  if (options_.program_path) {
    report_.setup["program"] = *options_.program_path;
  }
  const uint64_t memory_bytes = (shape_.node_count + shape_.gateway_count) * kProcessMemoryBytes +
                                get_sample_memory_bytes(options_);
  const bool is_sparse = shape_.sparse_store_bytes != 0;
  const uint64_t store_bytes = is_sparse ? shape_.sparse_store_bytes : shape_.capacity_bytes;
  const auto directory =
      check_available_space(parent, shape_.node_count * store_bytes, memory_bytes).and_then([&] {
        return create_temporary_directory(parent);
      });
  if (!check_result(directory)) {
    return;
  }
  directory_ = *directory;
  if (!check_result(cleanup_process_.emplace(directory_).get_pid())) {
    return;
  }
  begin_step(fmt::format("starting {} nodes with profile {} in {}", shape_.node_count,
                         shape_.device_profile, directory_.string()));
  const ClusterOptions cluster_options{.node_count = shape_.node_count,
                                       .nodes_per_host = shape_.nodes_per_host,
                                       .shard_count = shape_.shard_count,
                                       .rack_count = shape_.rack_count,
                                       .gateway_count = shape_.gateway_count,
                                       .capacity_bytes = store_bytes,
                                       .device_profile = shape_.device_profile,
                                       .has_tls = options_.has_tls,
                                       .is_encrypted = options_.is_encrypted,
                                       .node_settings = shape_.node_settings,
                                       .gateway_settings = options_.gateway_settings,
                                       .manager_settings = options_.manager_settings,
                                       .program_path = options_.program_path,
                                       .hosts = shape_.hosts};
  auto cluster = is_sparse
                     ? start_sparse_cluster(directory_, cluster_options, shape_.capacity_bytes)
                     : LocalCluster::start_cluster(directory_, cluster_options);
  if (!check_result(cluster)) {
    return;
  }
  cluster_ = std::move(*cluster);
  monitor_.emplace(cluster_->get_client_config(),
                   std::max<Duration>(100ms, 1ms * shape_.node_count));
  set_progress_suffix([this] {
    const uint64_t count = get_latest_sample().degraded_group_count;
    return count > 0 ? fmt::format(", {} groups degraded", count) : "";
  });
}

void ClusterRun::destroy_cluster() {
  monitor_.reset();
  cluster_.reset();
  remove_cluster(report_, options_, std::exchange(directory_, {}));
  cleanup_process_.reset();
  requests_.clear();
}

StatusSample ClusterRun::get_latest_sample() const {
  return monitor_ ? monitor_->get_latest_sample() : StatusSample{};
}

proto::ClusterStatus ClusterRun::get_latest_status() const {
  return monitor_ ? monitor_->get_latest_status() : proto::ClusterStatus();
}

double ClusterRun::sum_cpu_seconds(const std::string& role) const {
  if (!cluster_) {
    return kNotMeasured;
  }
  double seconds = 0;
  for (const pid_t pid : list_pids(role)) {
    seconds += read_cpu_seconds(pid);
  }
  return seconds;
}

std::vector<pid_t> ClusterRun::list_pids(const std::string& role) const {
  std::vector<pid_t> pids;
  for (const ClusterProcess& process :
       cluster_ ? cluster_->list_processes() : std::vector<ClusterProcess>()) {
    if (process.role == role && process.pid) {
      pids.push_back(*process.pid);
    }
  }
  return pids;
}

ClusterRun::PendingRequest ClusterRun::begin_request(proto::AdminRequest request) {
  if (is_aborted()) {
    return {};
  }
  return requests_.emplace_back(std::async(
      std::launch::async, [config = cluster_->get_client_config(), request = std::move(request)] {
        const Instant start_time = get_time();
        return send_admin_request(config, request, {.request_timeout = kAdminTimeout})
            .map([&](const proto::AdminReply&) -> Duration { return get_time() - start_time; });
      }));
}

double ClusterRun::await_request(const PendingRequest& request) {
  const bool is_done =
      wait_until([&] { return request.wait_for(0s) == std::future_status::ready; });
  return is_done && check_result(request.get()) ? to_seconds(*request.get()) : kNotMeasured;
}

std::vector<std::string> ClusterRun::attach_exports(
    const std::vector<std::pair<uint32_t, std::string>>& exports) {
  if (is_aborted()) {
    return {};
  }
  std::vector<ClusterProcess> gateways = cluster_->list_processes();
  std::erase_if(gateways, [](const ClusterProcess& process) { return process.role != "gateway"; });
  std::map<std::string, proto::AdminRequest> requests;
  std::vector<std::string> uris;
  for (const auto& [disk_index, name] : exports) {
    const ClusterProcess& gateway = gateways[disk_index % gateways.size()];
    proto::AttachVolumes& attach = *requests[gateway.name].mutable_attach_volumes();
    attach.set_gateway(gateway.name);
    attach.add_names(name);
    uris.push_back(
        options_.uses_vhost_user && !split_export_name(name).snapshot
            ? std::string(kVhostUserScheme) +
                  make_vhost_user_path(gateway.vhost_user_directory->native(), name)
            : fmt::format("nbd+unix:///{}?socket={}", name, encode_uri_path(*gateway.nbd_socket)));
  }
  for (const auto& [gateway, request] : requests) {
    await_request(begin_request(request));
  }
  return uris;
}

DiskRange ClusterRun::add_volumes(uint32_t count, uint64_t size_bytes, const DiskOptions& options) {
  begin_step(fmt::format("creating {} volumes of {}", count, format_size(size_bytes)));
  proto::AdminRequest request;
  request.mutable_create_volumes()->set_size_bytes(size_bytes);
  std::vector<std::pair<uint32_t, std::string>> exports;
  for (; exports.size() < count; ++volume_count_) {
    exports.emplace_back(volume_count_, format_volume_name(volume_count_));
    request.mutable_create_volumes()->add_names(exports.back().second);
  }
  creation_seconds_ = await_request(begin_request(request));
  return add_disks(attach_exports(exports), options);
}

double ClusterRun::create_snapshots(const proto::AdminRequest& request, const std::string& name,
                                    const std::vector<uint32_t>& verified_disk_indexes) {
  if (is_aborted()) {
    return kNotMeasured;
  }
  for (const uint32_t index : verified_disk_indexes) {
    unopened_snapshots_.push_back({index, name, get_generator().begin_snapshot(index)});
  }
  const double seconds = await_request(begin_request(request));
  for (auto& snapshot : std::span(unopened_snapshots_).last(verified_disk_indexes.size())) {
    get_generator().end_snapshot(snapshot.disk_index, snapshot.bounds);
  }
  return seconds;
}

double ClusterRun::snapshot_all_volumes(const std::string& name) {
  proto::AdminRequest request;
  request.mutable_create_snapshots()->set_snapshot(name);
  // Half the sample is the busiest disks, where writes race with the snapshot.
  const uint32_t count = std::min(kVerifiedSnapshotCount, shape_.disk_count);
  const uint32_t busy_count = count / 2;
  const uint32_t stride = (shape_.disk_count - busy_count) / (count - busy_count);
  std::vector<uint32_t> disk_indexes(count);
  for (uint32_t index = 0; index < count; ++index) {
    disk_indexes[index] = index < busy_count ? index : busy_count + (index - busy_count) * stride;
  }
  return create_snapshots(request, name, disk_indexes);
}

double ClusterRun::snapshot_volume(uint32_t disk_index, const std::string& name, bool is_verified) {
  proto::AdminRequest request;
  proto::SnapshotName& snapshot = *request.mutable_create_snapshots()->add_names();
  snapshot.set_volume(format_volume_name(disk_index));
  snapshot.set_snapshot(name);
  return create_snapshots(request, name, std::vector<uint32_t>(is_verified ? 1 : 0, disk_index));
}

ClusterRun::PendingRequest ClusterRun::begin_deleting_snapshots(const std::string& name) {
  std::erase_if(unopened_snapshots_,
                [&](const SnapshotRecord& snapshot) { return snapshot.name == name; });
  proto::AdminRequest request;
  request.mutable_delete_snapshots()->set_snapshot(name);
  return begin_request(request);
}

std::vector<std::string> ClusterRun::redirect_snapshots(const std::string& name,
                                                        const std::string& volume_prefix) {
  std::vector<std::string> volumes;
  for (SnapshotRecord& snapshot : unopened_snapshots_) {
    if (snapshot.name == name) {
      snapshot.volume_prefix = volume_prefix;
      volumes.push_back(format_volume_name(snapshot.disk_index));
    }
  }
  return volumes;
}

DiskRange ClusterRun::open_snapshots() {
  std::vector<SnapshotRecord> snapshots = std::exchange(unopened_snapshots_, {});
  std::vector<std::pair<uint32_t, std::string>> exports;
  exports.reserve(snapshots.size());
  for (const SnapshotRecord& snapshot : snapshots) {
    exports.emplace_back(
        snapshot.disk_index,
        snapshot.volume_prefix + format_volume_name(snapshot.disk_index) + "@" + snapshot.name);
  }
  const std::vector<std::string> uris = attach_exports(exports);
  DiskRange disks{.first_index = get_generator().get_disk_count()};
  for (SnapshotRecord& snapshot : snapshots) {
    if (!is_aborted() && check_result(get_generator().add_snapshot(
                             uris[disks.count], snapshot.disk_index, std::move(snapshot.bounds)))) {
      ++disks.count;
    }
  }
  return disks;
}

void ClusterRun::signal_node(const std::string& name, int signal_number) {
  if (!is_aborted() && check_result(cluster_->signal_process(name, signal_number)) &&
      signal_number == SIGKILL) {
    killed_nodes_.insert(name);
  }
}

void ClusterRun::stop_node(const std::string& name) {
  killed_nodes_.insert(name);
  signal_node(name, SIGTERM);
  const auto has_exited = [&] {
    return std::ranges::none_of(cluster_->list_processes(), [&](const ClusterProcess& process) {
      return process.name == name && process.pid;
    });
  };
  if (!is_aborted() && !wait_until(has_exited, get_time() + kAdminTimeout)) {
    abort_run(fmt::format("{} did not exit after SIGTERM", name));
  }
}

void ClusterRun::restart_node(const std::string& name) {
  if (!is_aborted() && check_result(cluster_->start_process(name))) {
    killed_nodes_.erase(name);
  }
}

void ClusterRun::reload_gateway(const std::string& name) {
  if (!is_aborted()) {
    check_result(cluster_->reload_gateway(name));
  }
}

void ClusterRun::wait_for_redundancy(uint64_t down_node_count, Duration hold_time) {
  Instant start_time = get_time();
  StatusSample sample;
  const auto is_restored = [&] {
    sample = get_latest_sample();
    if (sample.degraded_group_count > 0 || sample.down_node_count != down_node_count) {
      start_time = std::max(start_time, sample.time);
    }
    return sample.time > start_time + hold_time;
  };
  if (!wait_until(is_restored, start_time + kRedundancyTimeout)) {
    abort_run(fmt::format(
        "redundancy was not restored in {} s: degraded_group_count={}, down_node_count={}",
        to_seconds(kRedundancyTimeout), sample.degraded_group_count, sample.down_node_count));
  }
}

void ClusterRun::check_processes() {
  for (const ClusterProcess& process : cluster_->list_processes()) {
    if (!process.pid && !killed_nodes_.contains(process.name)) {
      report_.correctness.add_failure(
          fmt::format("{} exited unexpectedly; --log-directory keeps its log", process.name));
    }
  }
}

double ClusterRun::measure_cold_start() {
  monitor_.reset();
  if (is_aborted() || !check_result(cluster_->stop_cluster())) {
    return kNotMeasured;
  }
  begin_step("cold start");
  const Instant start_time = get_time();
  return check_result(
             LocalCluster::start_cluster(directory_, {.program_path = options_.program_path}))
             ? to_seconds(get_time() - start_time)
             : kNotMeasured;
}

void ClusterRun::finish_run(const std::function<void()>& on_disconnected) {
  stop_traffic();
  drain_traffic();
  verify_disks({0, volume_count_}, "verifying volumes");
  open_snapshots();
  if (const uint32_t count = get_generator().get_disk_count(); count > volume_count_) {
    verify_disks({volume_count_, count - volume_count_}, "verifying snapshots");
  }
  if (cluster_) {
    check_processes();
    history_ = monitor_->get_history();
    gateway_history_ = monitor_->get_gateway_history();
    get_progress().begin_step("stopping the cluster");
  }
  const size_t first_phase_index = report_.phases.size();
  LoadRun::finish_run(get_disks());
  if (on_disconnected) {
    on_disconnected();
  }
  destroy_cluster();
  report_history(first_phase_index);
}

void ClusterRun::report_history(size_t first_phase_index) {
  for (PhaseSummary& phase : std::span(report_.phases).subspan(first_phase_index)) {
    // The device counters cover all disks, so the client's bytes must too.
    phase.device_bytes_per_client_byte =
        history_.get_increase(&StatusSample::device_written_bytes, phase.interval) /
        sum_written_bytes(get_samples(), phase.interval);
    gateway_history_.describe_phase(phase);
  }
  auto& samples = report_.details["status"] = nlohmann::ordered_json::array();
  for (const StatusSample& sample : history_.get_samples()) {
    samples.push_back({{"seconds", report_.get_elapsed_seconds(sample.time)},
                       {"degraded_group_count", sample.degraded_group_count},
                       {"single_copy_group_count", sample.single_copy_group_count},
                       {"used_bytes", sample.used_bytes},
                       {"device_read_bytes", sample.device_read_bytes},
                       {"device_written_bytes", sample.device_written_bytes},
                       {"rebuild_received_bytes", sample.rebuild_received_bytes},
                       {"takeover_count", sample.takeover_count}});
  }
}

}  // namespace steadydisk::bench
