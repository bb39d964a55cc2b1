#include <algorithm>
#include <cmath>
#include <csignal>
#include <fstream>
#include <future>
#include <iterator>

#include "admin/blocking_admin.h"
#include "bench/emulation/delay_proxy.h"
#include "bench/emulation/emulated_fleet.h"
#include "bench/harness/cluster_run.h"
#include "bench/harness/host.h"
#include "bench/scenarios.h"
#include "bench/status_poller.h"
#include "cluster/cluster_layout.h"

namespace steadydisk::bench {
namespace {

struct FleetShape {
  uint32_t host_count = 0;
  uint32_t rack_count = 0;
  uint32_t disks_per_host = 0;
};

constexpr FleetShape kLargestShape{1000, 25, 50};
constexpr FleetShape kThreeRackShape{400, 3, 30};
constexpr FleetShape kOverloadedShape{1000, 10, 100};
constexpr uint32_t kTakeoversPerSecond = 1000;
constexpr uint32_t kAttachingClientCount = 32;  // With overloaded hosts. Otherwise there is one.
// As when a rack of 400 real hosts was lost. See journal/manager-headroom.md.
constexpr uint32_t kDisksPerStalledGroup = 1000;
constexpr Duration kGroupStallDuration = 58s;
constexpr Duration kEtcdDelay = 10ms;
constexpr uint32_t kMinHostCount = 25;
constexpr uint64_t kDiskBytes = 24 * kGiB;  // 8 groups.
constexpr uint32_t kManagerCount = 3;
constexpr uint32_t kNightCount = 30;
constexpr uint32_t kRetainedNightCount = 7;
constexpr Duration kIdleDuration = 10s;
constexpr Duration kBootSpread = 20s;  // Between the first and the last host of a cold start.
constexpr Duration kRackOutageDuration = 60s;
constexpr Duration kShortageSampleInterval = 1s;  // A sample visits every group.
constexpr Duration kStatusInterval = 100ms;
constexpr Duration kStepTimeout = 3min;
constexpr AdminTimeouts kAdminTimeouts{.leader_timeout = 30s};

std::string format_volume_name(uint32_t index) { return fmt::format("disk-{}", index); }

FleetShape select_shape(const BenchOptions& options) {
  FleetShape shape = options.has_three_racks ? kThreeRackShape : kLargestShape;
  shape = options.has_overloaded_hosts ? kOverloadedShape : shape;
  shape.disks_per_host = options.disks_per_host.value_or(shape.disks_per_host);
  return shape;
}

// Of the thread that runs the process's event loop. Zero if the process does not exist.
double read_main_thread_seconds(pid_t pid) {
  uint64_t nanoseconds = 0;
  std::ifstream(fmt::format("/proc/{0}/task/{0}/schedstat", pid)) >> nanoseconds;
  return to_seconds(Duration(nanoseconds));
}

// Real managers and etcd, with an emulated fleet. After an abort every step returns at once.
class ControlPlaneRun : private LoadRun {
 public:
  ControlPlaneRun(Report& report, const BenchOptions& options)
      : LoadRun(report, 1, options.seed),
        report_(report),
        options_(options),
        shape_(select_shape(options)),
        host_count_(std::max(kMinHostCount, scale_count(shape_.host_count, options))) {}

  void run_steps() {
    std::vector steps = {&ControlPlaneRun::start_cluster, &ControlPlaneRun::create_volumes,
                         &ControlPlaneRun::attach_volumes};
    if (options_.has_three_racks) {
      steps.push_back(&ControlPlaneRun::restart_rack);
    } else if (options_.has_overloaded_hosts) {
      steps.insert(steps.end(),
                   {&ControlPlaneRun::overload_hosts, &ControlPlaneRun::fail_rack_during_snapshot});
    } else {
      steps.insert(steps.end(), {&ControlPlaneRun::run_nights, &ControlPlaneRun::measure_idle_cost,
                                 &ControlPlaneRun::fail_managers, &ControlPlaneRun::restart_cluster,
                                 &ControlPlaneRun::fail_hosts});
    }
    for (const auto step : steps) {
      if (!is_aborted()) {
        (this->*step)();
      }
    }
    remove_cluster(report_, options_, directory_);
  }

 private:
  using PendingReply = std::future<Result<proto::AdminReply>>;

  void start_cluster() {
    const auto directory = create_temporary_directory(options_.directory.value_or("/var/tmp"));
    if (!check_result(directory)) {
      return;
    }
    directory_ = *directory;
    report_.setup = {{"scale", options_.scale},
                     {"tls", options_.has_tls},
                     {"host_count", host_count_},
                     {"disk_count", host_count_ * shape_.disks_per_host}};
    begin_step(fmt::format("starting {} emulated hosts", host_count_));
    ClusterOptions cluster_options{.manager_count = kManagerCount,
                                   .capacity_bytes = 0,
                                   .has_tls = options_.has_tls,
                                   .manager_settings = options_.manager_settings,
                                   .is_control_plane_only = true,
                                   .program_path = options_.program_path};
    if (options_.has_overloaded_hosts) {
      auto proxy = DelayProxy::start_proxy(kEtcdDelay, [path = directory_] {
        const Result<ClusterLayout> layout = ClusterLayout::load_layout(path);
        return layout ? layout->get_address({ProcessRole::kEtcd}) : "";
      });
      if (!check_result(proxy)) {
        return;
      }
      etcd_proxy_ = std::move(*proxy);
      // etcd's certificate must name the proxy's host.
      cluster_options.hosts = ClusterHosts{.default_address = "127.0.0.1"};
      cluster_options.manager_settings.insert(
          {{"etcd", etcd_proxy_->get_address()}, {"rack_timeout", "5s"}});
    }
    const auto started =
        LocalCluster::start_cluster(directory_, cluster_options)
            .and_then([&](LocalCluster cluster) {
              cluster_ = std::move(cluster);
              return EmulatedFleet::create_fleet(cluster_->get_client_config().manager_addresses,
                                                 cluster_->get_authority_directory(), host_count_,
                                                 shape_.rack_count);
            })
            .map([&](std::unique_ptr<EmulatedFleet> fleet) { fleet_ = std::move(fleet); });
    if (check_result(started)) {
      report_.add_measurement("first_start_seconds", start_hosts(0s));
    }
  }

  void create_volumes() {
    begin_step("creating volumes");
    proto::AdminRequest request;
    request.mutable_create_volumes()->set_size_bytes(kDiskBytes);
    for (uint32_t index = 0; index < host_count_ * shape_.disks_per_host; ++index) {
      request.mutable_create_volumes()->add_names(format_volume_name(index));
    }
    creation_seconds_ = run_request(request);
    report_.add_measurement("create_volumes_seconds", creation_seconds_);
  }

  void attach_volumes() {
    begin_step("attaching volumes");
    const uint32_t client_count = options_.has_overloaded_hosts ? kAttachingClientCount : 1;
    const Instant start_time = get_time();
    std::deque<PendingReply> replies;
    for (uint32_t host_index = 0; host_index < host_count_ && !is_aborted(); ++host_index) {
      proto::AdminRequest request;
      request.mutable_attach_volumes()->set_gateway(EmulatedFleet::format_host_name(host_index));
      for (uint32_t index = 0; index < shape_.disks_per_host; ++index) {
        request.mutable_attach_volumes()->add_names(
            format_volume_name(host_index * shape_.disks_per_host + index));
      }
      replies.push_back(start_request(request));
      while (replies.size() >= (host_index + 1 < host_count_ ? client_count : 1)) {
        check_result(replies.front().get());
        replies.pop_front();
        wait_until([] { return true; });
      }
    }
    const double seconds = is_aborted() ? kNotMeasured : to_seconds(get_time() - start_time);
    report_.add_measurement("attach_volumes_seconds", seconds);
    if (options_.has_overloaded_hosts) {
      report_.add_target(
          "provisioning_seconds_per_12000_disks",
          (creation_seconds_ + seconds) * 12'000 / (host_count_ * shape_.disks_per_host),
          Bound::kAtMost, 20);
    }
  }

  void overload_hosts() {
    begin_step("takeovers");
    wait_for_health(get_time(), 0);
    fleet_->overload_hosts(kTakeoversPerSecond);
    sleep_until(get_time() + 2s);
    measure_leader("steady", [&] { sleep_until(get_time() + kIdleDuration); });
    report_.add_measurement("early_replacement_count", fleet_->get_statistics().replacement_count);
  }

  void fail_rack_during_snapshot() {
    const Instant start_time = mark_event("one rack stopped");
    for (uint32_t index = 0; index < host_count_; index += shape_.rack_count) {
      fleet_->pause_host(index);
    }
    fleet_->stall_groups(host_count_ * shape_.disks_per_host / kDisksPerStalledGroup,
                         kGroupStallDuration);
    report_.add_measurement("rack_voter_count", fleet_->get_statistics().stopped_voter_count);
    proto::AdminRequest request;
    request.mutable_create_snapshots()->set_snapshot("nightly");
    PendingReply reply = start_request(request);
    measure_leader("replacement", [&] {
      report_.add_target("rack_replacement_seconds", wait_for_replacements(start_time),
                         Bound::kAtMost, 5);
    });
    measure_leader("rebuild", [&] {
      wait_until([&] { return reply.wait_for(0s) == std::future_status::ready; });
      report_.add_measurement("snapshot_all_seconds", to_seconds(get_time() - start_time));
    });
    const Result<proto::AdminReply> result = reply.get();
    report_.add_target("failed_snapshot_request_count", result ? 0 : 1, Bound::kAtMost, 0);
    report_.details["snapshot_error"] = result ? "" : result.error().message;
  }

  // Runs `wait` with a status request each second.
  void measure_leader(const std::string& phase, const std::function<void()>& wait) {
    const pid_t pid = find_leader().pid.value_or(0);
    const Instant start_time = get_time();
    const double initial_seconds = read_main_thread_seconds(pid);
    StatusPoller poller(cluster_->get_client_config());
    wait();
    const double busy_fraction =
        (read_main_thread_seconds(pid) - initial_seconds) / to_seconds(get_time() - start_time);
    const StatusPoller::Summary summary = poller.stop_polling();
    report_.add_target(phase + "_leader_busy_percent", 100 * busy_fraction, Bound::kAtMost, 30);
    report_.add_measurement(phase + "_median_status_seconds", summary.median_seconds);
    report_.add_target(phase + "_longest_status_seconds",
                       summary.failure_count == 0 ? summary.longest_seconds : kNotMeasured,
                       Bound::kAtMost, 0.2);
    report_.add_target(phase + "_unavailable_group_count", summary.max_unavailable_group_count,
                       Bound::kAtMost, 0);
  }

  PendingReply start_request(const proto::AdminRequest& request) const {
    return std::async(std::launch::async, [config = cluster_->get_client_config(), request] {
      return send_admin_request(config, request, kAdminTimeouts);
    });
  }

  void run_nights() {
    const uint32_t night_count =
        options_.night_count.value_or(std::ceil(kNightCount * std::sqrt(options_.scale)));
    report_.setup["night_count"] = night_count;
    double longest_creation_seconds = 0;
    double longest_deletion_seconds = 0;
    for (uint32_t night = 0; night < night_count && !is_aborted(); ++night) {
      begin_step(fmt::format("night {} of {}", night + 1, night_count));
      proto::AdminRequest request;
      request.mutable_create_snapshots()->set_snapshot(fmt::format("night-{}", night));
      const double creation_seconds = run_request(request);
      longest_creation_seconds = std::max(longest_creation_seconds, creation_seconds);
      if (night >= kRetainedNightCount) {
        request.mutable_delete_snapshots()->set_snapshot(
            fmt::format("night-{}", night - kRetainedNightCount));
        longest_deletion_seconds = std::max(longest_deletion_seconds, run_request(request));
      }
      report_.details["nights"].push_back(
          {{"snapshot_all_seconds", creation_seconds}, {"etcd_megabytes", get_etcd_megabytes()}});
    }
    report_.add_measurement("longest_snapshot_all_seconds", longest_creation_seconds);
    report_.add_measurement("longest_snapshot_deletion_seconds", longest_deletion_seconds);
    // etcd refuses writes at its default quota of 2 GiB. The file never shrinks.
    report_.add_target("etcd_megabytes", get_etcd_megabytes(), Bound::kAtMost, 1000);
  }

  void measure_idle_cost() {
    begin_step("idle");
    const Duration duration = scale_duration(kIdleDuration, options_);
    sleep_until(get_time() + duration);
    const pid_t pid = find_leader().pid.value_or(0);
    const double initial_cpu_seconds = read_cpu_seconds(pid);
    sleep_until(get_time() + duration);
    report_.add_measurement("idle_manager_cores",
                            (read_cpu_seconds(pid) - initial_cpu_seconds) / to_seconds(duration));
    report_.add_measurement("manager_memory_mib", read_resident_mebibytes(pid));
    proto::AdminRequest request;
    request.mutable_list_volumes();
    report_.add_measurement("list_volumes_seconds", run_request(request));
    request.mutable_get_status();
    report_.add_target("status_seconds", run_request(request), Bound::kAtMost, 0.2);
  }

  void fail_managers() {
    for (const auto& [name, signal_number] : {std::pair{"killed", SIGKILL}, {"paused", SIGSTOP}}) {
      const std::string leader_name = find_leader().name;
      const Instant start_time = mark_event(fmt::format("{} {}", leader_name, name));
      check_result(cluster_->signal_process(leader_name, signal_number));
      proto::AdminRequest request;
      request.mutable_list_volumes()->set_name(format_volume_name(0));
      report_.add_measurement(fmt::format("{}_manager_first_reply_seconds", name),
                              run_request(request));
      report_.add_target(fmt::format("{}_manager_failover_seconds", name),
                         wait_for_health(start_time, 0), Bound::kAtMost, 5);
      if (signal_number == SIGSTOP) {
        check_result(cluster_->signal_process(leader_name, SIGKILL));
      }
      check_result(cluster_->start_process(leader_name));
    }
  }

  void restart_cluster() {
    begin_step("cold start");
    check_result(cluster_->stop_cluster());
    for (uint32_t index = 0; index < host_count_; ++index) {
      fleet_->kill_host(index);
    }
    const Instant start_time = get_time();
    check_result(LocalCluster::start_cluster(
        directory_, {.is_control_plane_only = true, .program_path = options_.program_path}));
    const Duration boot_spread = scale_duration(kBootSpread, options_);
    start_hosts(boot_spread);
    report_.setup["boot_spread_seconds"] = to_seconds(boot_spread);
    report_.add_measurement("cold_start_seconds", to_seconds(get_time() - start_time));
    // No host has failed so far.
    report_.add_target("needless_replacement_count", fleet_->get_statistics().replacement_count,
                       Bound::kAtMost, 0);
  }

  void fail_hosts() {
    const Instant host_time = mark_event("one host stopped");
    fleet_->pause_host(1);
    report_.add_target("host_replacement_seconds", wait_for_replacements(host_time), Bound::kAtMost,
                       2);
    wait_for_health(host_time, 1);

    const Instant rack_time = mark_event("one rack stopped");
    uint32_t down_count = 1;
    for (uint32_t index = 0; index < host_count_; index += shape_.rack_count, ++down_count) {
      fleet_->pause_host(index);
    }
    report_.add_measurement("rack_voter_count", fleet_->get_statistics().stopped_voter_count);
    report_.add_measurement("rack_replacement_seconds", wait_for_replacements(rack_time));
    report_.add_measurement("rack_settled_seconds", wait_for_health(rack_time, down_count));
    report_.add_measurement("replacement_host_count",
                            fleet_->get_statistics().replacement_host_count);
  }

  // Rack 0 is the largest.
  void restart_rack() {
    wait_for_health(get_time(), 0);
    std::vector<uint32_t> host_indexes;
    for (uint32_t index = 0; index < host_count_; index += shape_.rack_count) {
      host_indexes.push_back(index);
    }
    const std::vector<MemberId> original_ids = fleet_->list_member_ids(host_indexes);
    const Instant stop_time = mark_event("one rack stopped");
    for (const uint32_t index : host_indexes) {
      fleet_->pause_host(index);
    }
    // The mean time that a group has spent with each shortage.
    double voter_seconds = 0;
    double copy_seconds = 0;
    double rack_seconds = 0;
    Instant sample_time = stop_time;
    const auto sample_shortages = [&] {
      sleep_until(sample_time + kShortageSampleInterval);
      const EmulatedFleet::Shortages shortages = fleet_->count_shortages();
      const Instant previous_time = std::exchange(sample_time, get_time());
      const double weight = to_seconds(sample_time - previous_time) / original_ids.size();
      voter_seconds += weight * shortages.voter_group_count;
      copy_seconds += weight * shortages.complete_copy_group_count;
      rack_seconds += weight * shortages.rack_group_count;
      return shortages;
    };
    const Instant return_time = stop_time + scale_duration(kRackOutageDuration, options_);
    while (!is_aborted() && get_time() < return_time) {
      sample_shortages();
    }

    const Instant start_time = mark_event("the rack restarted");
    for (const uint32_t index : host_indexes) {
      fleet_->kill_host(index);
      fleet_->start_host(index);
    }
    const double recovery_seconds = poll_until(start_time, "groups stayed in two racks", [&] {
      return sample_shortages().rack_group_count == 0;
    });
    report_.add_measurement("rack_voter_count", original_ids.size());
    report_.add_measurement("mean_two_voter_seconds", voter_seconds);
    report_.add_measurement("mean_two_copy_seconds", copy_seconds);
    report_.add_measurement("mean_two_rack_seconds", rack_seconds);
    report_.add_target("rack_tolerance_seconds", recovery_seconds, Bound::kAtMost, 120);
    report_.add_measurement("rack_settled_seconds", wait_for_health(start_time, 0));
    std::vector<MemberId> discarded_ids;
    std::ranges::set_difference(original_ids, fleet_->list_member_ids(host_indexes),
                                std::back_inserter(discarded_ids));
    report_.add_target("discarded_copy_count", discarded_ids.size(), Bound::kAtMost, 0);
  }

  // These four return seconds.
  double start_hosts(Duration spread) {
    const Instant start_time = get_time();
    for (uint32_t index = 0; index < host_count_; ++index) {
      sleep_until(start_time + spread * index / host_count_);
      fleet_->start_host(index);
    }
    return wait_for_health(start_time, 0);
  }

  double run_request(const proto::AdminRequest& request) {
    const Instant start_time = get_time();
    return wait_until([] { return true; }) &&
                   check_result(
                       send_admin_request(cluster_->get_client_config(), request, kAdminTimeouts))
               ? to_seconds(get_time() - start_time)
               : kNotMeasured;
  }

  double wait_for_replacements(Instant start_time) {
    return poll_until(start_time, "the stopped hosts' voters were not replaced",
                      [&] { return fleet_->get_statistics().stopped_voter_count == 0; });
  }

  double wait_for_health(Instant start_time, uint32_t down_count) {
    const auto is_up = [](const auto& process) { return process.state() == "up"; };
    return poll_until(start_time, "the cluster did not become healthy", [&] {
      const auto status = get_cluster_status(cluster_->get_client_config(), kAdminTimeouts);
      // Not `health`, which stays degraded until the stopped manager has been started again.
      return status && status->degraded_group_count() == 0 &&
             std::ranges::count_if(status->nodes(), is_up) == host_count_ - down_count &&
             std::ranges::count_if(status->gateways(), is_up) == host_count_;
    });
  }

  double poll_until(Instant start_time, std::string_view failure,
                    const std::function<bool()>& condition) {
    while (!is_aborted() && !condition()) {
      sleep_until(get_time() + kStatusInterval);
      if (get_time() - start_time > kStepTimeout) {
        abort_run(fmt::format("{} in {} s", failure, to_seconds(kStepTimeout)));
      }
    }
    return is_aborted() ? kNotMeasured : to_seconds(get_time() - start_time);
  }

  ClusterProcess find_leader() {
    const auto [addresses, tls_directory] = cluster_->get_client_config();
    std::vector<ClusterProcess> managers = cluster_->list_processes();
    std::erase_if(managers,
                  [](const ClusterProcess& process) { return process.role != "manager"; });
    for (size_t index = 0; index < addresses.size(); ++index) {
      if (get_cluster_status({{addresses[index]}, tls_directory}, {.leader_timeout = 1s})) {
        return managers[index];
      }
    }
    abort_run("no manager leads");
    return {};
  }

  double get_etcd_megabytes() const {
    std::error_code error;
    const uint64_t size_bytes = std::filesystem::file_size(
        *cluster_->list_processes().front().data_directory / "member/snap/db", error);
    return error ? kNotMeasured : size_bytes / 1e6;
  }

  Report& report_;
  const BenchOptions& options_;
  FleetShape shape_;
  uint32_t host_count_;  // Scaled.
  std::filesystem::path directory_;
  double creation_seconds_ = 0;
  std::unique_ptr<DelayProxy> etcd_proxy_;
  std::optional<LocalCluster> cluster_;
  std::unique_ptr<EmulatedFleet> fleet_;
};

}  // namespace

void run_control_plane(Report& report, const BenchOptions& options) {
  ControlPlaneRun(report, options).run_steps();
}

}  // namespace steadydisk::bench
