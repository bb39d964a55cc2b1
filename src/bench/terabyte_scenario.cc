#include <libnbd.h>

#include <algorithm>
#include <cmath>
#include <future>

#include "admin/blocking_admin.h"
#include "bench/harness/host.h"
#include "bench/history_writer.h"
#include "bench/scenarios.h"
#include "bench/storm.h"

namespace steadydisk::bench {
namespace {

constexpr uint32_t kNightCount = 30;
constexpr uint32_t kDeletedSnapshotCount = 28;
constexpr uint32_t kDiskCount = 8;
// With their history, these fill 85% of the nodes.
constexpr uint64_t kDiskBytes = 24 * kGiB;
constexpr uint64_t kExpiredVolumeBytes = 156 * kGiB;
constexpr uint64_t kDiscardedVolumeBytes = 256 * kGiB;
// The load's data is stored, so it covers only this much of each extent.
constexpr uint64_t kLoadedBytesPerExtent = 32 << 10;
constexpr Duration kCloneDuration = 30s;
constexpr Duration kRebuildDuration = 60s;
constexpr Duration kEventTimeout = 15min;
// The nodes' reports of a change have reached the monitor by then.
constexpr Duration kReportDelay = 500ms;
constexpr const char* kRestartedNode = "node-3";

uint64_t scale_size(uint64_t size_bytes, const BenchOptions& options) {
  return uint64_t{scale_count(size_bytes / kExtentSize, options)} * kExtentSize;
}

ClusterShape make_shape(const BenchOptions& options) {
  ClusterShape shape = scale_shape({.node_count = 4,
                                    .capacity_bytes = 1024 * kGiB,
                                    .device_profile = "nvme",
                                    .gateway_count = 1,
                                    .disk_count = kDiskCount,
                                    .disk_bytes = kDiskBytes,
                                    .thread_count = 1},
                                   options);
  shape.sparse_extent_count = scale_size(kDiskBytes, options) / kExtentSize;
  shape.disk_bytes = shape.sparse_extent_count * kLoadedBytesPerExtent;
  // The load stays at its full rate down to a hundredth of the size.
  shape.iops = 12'000 * std::min(1.0, std::pow(100 * options.scale, 2));
  // An estimate of the metadata and the load's data.
  shape.sparse_store_bytes = shape.capacity_bytes / 50;
  return shape;
}

// Discards a whole export with one request of 1 GiB at a time, as blkdiscard does.
Result<> discard_export(const std::string& name, const std::string& socket_path) {
  const std::unique_ptr<nbd_handle, decltype(&nbd_close)> handle(nbd_create(), nbd_close);
  bool is_ok = handle && nbd_set_export_name(handle.get(), name.c_str()) == 0 &&
               nbd_connect_unix(handle.get(), socket_path.c_str()) == 0;
  const uint64_t size_bytes = is_ok ? nbd_get_size(handle.get()) : 0;
  for (uint64_t offset = 0; is_ok && offset < size_bytes; offset += kGiB) {
    is_ok = nbd_trim(handle.get(), std::min(kGiB, size_bytes - offset), offset, 0) == 0;
  }
  return is_ok ? Result<>()
               : make_error(ErrorCode::kIoError, "cannot discard export={}: {}", name,
                            nbd_get_error());
}

// A cluster with generated data, under load. The events add their phases to it.
class TerabyteRun {
 public:
  // Without history, it has only the loaded disks, and they are sequential on the devices.
  TerabyteRun(Report& report, const BenchOptions& options, bool has_history)
      : report_(report),
        options_(options),
        night_count_(has_history ? kNightCount : 0),
        run_(report, options, make_shape(options)) {
    if (has_history) {
      create_volume("expired", scale_size(kExpiredVolumeBytes, options));
    }
    run_.begin_step("taking snapshots");
    // The deletion of the last is the entry that the last night's writes need.
    for (uint32_t night = 0; night <= kNightCount; ++night) {
      proto::AdminRequest request;
      request.mutable_create_snapshots()->set_snapshot(format_snapshot_name(night));
      send_request(request);
    }
    run_.await_request(run_.begin_deleting_snapshots(format_snapshot_name(kNightCount)));
    for (uint32_t index = 0; index < kDiskCount; ++index) {
      add_history(fmt::format("disk-{}", index), kLoadedBytesPerExtent, night_count_);
    }
    if (has_history) {
      add_history("expired", 0, night_count_);
      create_volume("discarded", scale_size(kDiscardedVolumeBytes, options));
      proto::AdminRequest request;
      request.mutable_attach_volumes()->set_gateway("gateway-0");
      request.mutable_attach_volumes()->add_names("discarded");
      send_request(request);
      add_history("discarded", 0, 0);
    }
    write_histories();
    run_.start_traffic(run_.get_shape().get_default_traffic(), run_.get_disks());
    run_.warm_up(scale_duration(kWarmUpDuration, options));
    wait_for_reclamation();
  }

  ClusterRun& get_run() { return run_; }

  void measure_memory() {
    double resident_mebibytes = 0;
    for (const pid_t pid : run_.list_pids("node")) {
      resident_mebibytes += read_resident_mebibytes(pid);
    }
    const StatusSample sample = run_.get_latest_sample();
    const auto used_bytes = static_cast<double>(sample.used_bytes);
    report_.add_measurement("fullness_percent",
                            100 * used_bytes / static_cast<double>(sample.capacity_bytes));
    report_.add_target("resident_gib_per_tib", resident_mebibytes * kMiB * 1024 / used_bytes,
                       Bound::kAtMost, 1);
  }

  void measure_restart() {
    change_node(run_, kRestartedNode, proto::ChangeNodes::START_MAINTENANCE);
    double seconds = kNotMeasured;
    measure_event("restart", [&] {
      run_.signal_node(kRestartedNode, SIGKILL);
      wait_for_down_count(1);
      const Instant start_time = get_time();
      run_.restart_node(kRestartedNode);
      wait_for_down_count(0);
      seconds = to_seconds(get_time() - start_time);
      run_.wait_for_redundancy(0);
    });
    report_.add_target("restart_to_serving_seconds", seconds, Bound::kAtMost, 3);
    change_node(run_, kRestartedNode, proto::ChangeNodes::RESUME);
  }

  void measure_discard() {
    measure_event("discard", [&] {
      const auto processes = run_.get_cluster().list_processes();
      const auto gateway = std::ranges::find(processes, "gateway", &ClusterProcess::role);
      auto discard = std::async(std::launch::async, discard_export,
                                get_volume("discarded").nbd_export(), gateway->nbd_socket.value());
      wait_until([&] { return discard.wait_for(0s) == std::future_status::ready; });
      run_.check_result(discard.get());
      wait_for_reclamation();
    });
  }

  void measure_deletions() {
    measure_event("snapshot_deletion", [&] {
      proto::AdminRequest request;
      for (uint32_t night = 0; night < kDeletedSnapshotCount; ++night) {
        proto::SnapshotName& name = *request.mutable_delete_snapshots()->add_names();
        name.set_volume("expired");
        name.set_snapshot(format_snapshot_name(night));
      }
      send_request(request);
      wait_for_reclamation();
    });
    measure_event("volume_deletion", [&] {
      proto::AdminRequest request;
      for (uint32_t night = kDeletedSnapshotCount; night < kNightCount; ++night) {
        proto::SnapshotName& name = *request.mutable_delete_snapshots()->add_names();
        name.set_volume("expired");
        name.set_snapshot(format_snapshot_name(night));
      }
      send_request(request);
      delete_volume("expired");
    });
  }

  // Returns the MB/s of one copy.
  double measure_clone(const std::string& phase) {
    double rate = kNotMeasured;
    measure_event(phase, [&] {
      proto::AdminRequest request;
      request.mutable_create_volumes()->add_names("clone");
      proto::SnapshotName& origin = *request.mutable_create_volumes()->mutable_origin();
      origin.set_volume("disk-0");
      origin.set_snapshot(format_snapshot_name(kNightCount - 1));
      const Instant start_time = get_time();
      const Instant end_time = start_time + scale_duration(kCloneDuration, options_);
      send_request(request);
      proto::VolumeInfo clone;
      do {
        run_.sleep_until(get_time() + 100ms);
        clone = get_volume("clone");
      } while (clone.has_copy() && get_time() < end_time);
      rate = static_cast<double>(clone.used_bytes()) / 1e6 / to_seconds(get_time() - start_time);
    });
    delete_volume("clone");
    return rate;
  }

  // Returns the MB/s of each survivor. The node stays dead.
  double measure_rebuild(const std::string& phase) {
    double rate = kNotMeasured;
    measure_event(phase, [&] {
      const StatusSample first = run_.get_latest_sample();
      run_.signal_node(kHealthyVictim, SIGKILL);
      wait_for_rebuild_start(run_, first.rebuild_received_bytes);
      run_.wait_until([&] { return run_.get_latest_sample().degraded_group_count == 0; },
                      first.time + scale_duration(kRebuildDuration, options_));
      const StatusSample last = run_.get_latest_sample();
      rate = static_cast<double>(last.rebuild_received_bytes - first.rebuild_received_bytes) / 1e6 /
             to_seconds(last.time - first.time) / (run_.get_shape().node_count - 1);
    });
    return rate;
  }

 private:
  static std::string format_snapshot_name(uint32_t night) { return fmt::format("night-{}", night); }

  void send_request(const proto::AdminRequest& request) {
    run_.await_request(run_.begin_request(request));
  }

  // Empty once the run is aborted.
  proto::VolumeInfo get_volume(const std::string& name) {
    if (run_.is_aborted()) {
      return {};
    }
    proto::AdminRequest request;
    request.mutable_list_volumes()->set_name(name);
    const auto reply = send_admin_request(run_.get_client_config(), request, {});
    return run_.check_result(reply) ? reply->volumes(0) : proto::VolumeInfo();
  }

  void create_volume(const std::string& name, uint64_t size_bytes) {
    proto::AdminRequest request;
    request.mutable_create_volumes()->add_names(name);
    request.mutable_create_volumes()->set_size_bytes(size_bytes);
    send_request(request);
  }

  void delete_volume(const std::string& name) {
    proto::AdminRequest request;
    request.mutable_delete_volumes()->add_names(name);
    send_request(request);
    wait_for_reclamation();
  }

  void add_history(const std::string& name, uint64_t skipped_bytes, uint32_t night_count) {
    const proto::VolumeInfo volume = get_volume(name);
    for (uint32_t index = 0; const proto::GroupInfo& group : volume.groups()) {
      histories_[group.group_id()] = {
          {volume.stripe_size_bytes()}, volume.size_bytes(), index++, skipped_bytes, night_count};
    }
  }

  void write_histories() {
    // Every member applies and stores its last entry meanwhile.
    run_.sleep_until(get_time() + 2s);
    if (run_.is_aborted()) {
      return;
    }
    run_.begin_step("generating the stores");
    std::vector<ClusterProcess> nodes = run_.get_cluster().list_processes();
    std::erase_if(nodes, [](const ClusterProcess& process) { return process.role != "node"; });
    // An exit takes long enough for the manager to replace voters on the remaining nodes.
    for (const int signal_number : {SIGSTOP, SIGKILL}) {
      for (const ClusterProcess& node : nodes) {
        run_.signal_node(node.name, signal_number);
      }
    }
    std::vector<std::future<Result<>>> results;
    results.reserve(nodes.size());
    for (const ClusterProcess& node : nodes) {
      results.push_back(std::async(std::launch::async, write_history, get_store_path(node),
                                   std::cref(histories_)));
    }
    for (auto& result : results) {
      run_.check_result(result.get());
    }
    run_.begin_step("starting the nodes");
    for (const ClusterProcess& node : nodes) {
      run_.restart_node(node.name);
    }
    wait_for_down_count(0);
    run_.wait_for_redundancy(0, 2s);
  }

  void wait_until(const std::function<bool()>& condition) {
    if (!run_.wait_until(condition, get_time() + kEventTimeout)) {
      run_.abort_run(fmt::format("an event has not ended in {} s", to_seconds(kEventTimeout)));
    }
  }

  void wait_for_down_count(uint64_t node_count) {
    wait_until([&] { return run_.get_latest_sample().down_node_count == node_count; });
  }

  void wait_for_reclamation() {
    run_.sleep_until(get_time() + kReportDelay);
    wait_until([&] { return run_.get_latest_status().reclaim_backlog_bytes() == 0; });
  }

  void measure_event(const std::string& phase, const std::function<void()>& run_event) {
    if (run_.is_aborted()) {
      return;
    }
    run_.begin_step(phase);
    const Instant start_time = run_.mark_event(phase);
    run_event();
    run_.add_phase(phase, {start_time, get_time()}, run_.get_disks());
    report_.add_measurement(phase + "_seconds", to_seconds(get_time() - start_time));
  }

  Report& report_;
  const BenchOptions& options_;
  const uint32_t night_count_;
  ClusterRun run_;
  std::map<GroupId, GroupHistory> histories_;
};

}  // namespace

void run_terabyte(Report& report, const BenchOptions& base_options) {
  BenchOptions options = base_options;
  // The generated data makes the nodes unequal, and their balancing is none of the events.
  options.manager_settings.emplace("rebalance_delay", "1h");
  double sequential_clone_rate = kNotMeasured;
  double sequential_rebuild_rate = kNotMeasured;
  if (options.has_baselines) {
    TerabyteRun cluster(report, options, /*has_history=*/false);
    sequential_clone_rate = cluster.measure_clone("sequential_clone");
    sequential_rebuild_rate = cluster.measure_rebuild("sequential_rebuild");
    cluster.get_run().finish_run();
  }

  TerabyteRun cluster(report, options, /*has_history=*/true);
  ClusterRun& run = cluster.get_run();
  run.measure_phase("idle", scale_duration(kPhaseDuration, options), run.get_disks());
  cluster.measure_memory();
  cluster.measure_restart();
  cluster.measure_discard();
  cluster.measure_deletions();
  const double clone_rate = cluster.measure_clone("clone");
  const double rebuild_rate = cluster.measure_rebuild("rebuild");
  run.finish_run();

  for (const std::string phase :
       {"restart", "discard", "snapshot_deletion", "volume_deletion", "clone", "rebuild"}) {
    add_write_p99_target(report, phase, "idle", 1.5);
    report.add_target(phase + "_late_writes_per_million",
                      report.get_phase(phase).late_writes_per_million, Bound::kAtMost, 0);
  }
  report.add_measurement("clone_mb_per_second", clone_rate);
  report.add_measurement("sequential_clone_mb_per_second", sequential_clone_rate);
  report.add_measurement("rebuild_mb_per_second_per_survivor", rebuild_rate);
  report.add_measurement("sequential_rebuild_mb_per_second_per_survivor", sequential_rebuild_rate);
  report.add_target("clone_to_sequential_rate_ratio", clone_rate / sequential_clone_rate,
                    Bound::kAtLeast, 0.7);
  report.add_target("rebuild_to_sequential_rate_ratio", rebuild_rate / sequential_rebuild_rate,
                    Bound::kAtLeast, 0.7);
}

}  // namespace steadydisk::bench
