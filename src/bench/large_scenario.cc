#include <algorithm>
#include <cmath>
#include <map>
#include <set>

#include "admin/blocking_admin.h"
#include "bench/scenarios.h"
#include "bench/storm.h"

namespace steadydisk::bench {
namespace {

constexpr uint64_t kEmptyVolumeGiB = 64 << 10;
constexpr Duration kPauseDuration = 300ms;
// The target pauses when it has received this share of its groups.
constexpr double kPauseFraction = 0.8;
// The writes that the failure itself delays start within this time.
constexpr Duration kFailoverDuration = 1s;

// A group id and the name of a voter's node.
using Copies = std::set<std::pair<uint64_t, std::string>>;

// The copies of the written disk.
Copies list_copies(ClusterRun& run) {
  Copies copies;
  if (run.is_aborted()) {
    return copies;
  }
  proto::AdminRequest request;
  request.mutable_list_volumes()->set_name("disk-0");
  if (const auto reply = send_admin_request(run.get_client_config(), request, {});
      run.check_result(reply)) {
    for (const proto::GroupInfo& group : reply->volumes(0).groups()) {
      for (const std::string& node_name : group.nodes()) {
        copies.emplace(group.group_id(), node_name);
      }
    }
  }
  return copies;
}

void attach_empty_volumes(ClusterRun& run, const BenchOptions& options) {
  if (run.is_aborted()) {
    return;
  }
  run.begin_step("creating two empty volumes");
  proto::AdminRequest creation;
  proto::AdminRequest attachment;
  creation.mutable_create_volumes()->set_size_bytes(scale_count(kEmptyVolumeGiB, options) * kGiB);
  attachment.mutable_attach_volumes()->set_gateway(run.get_latest_status().gateways(0).name());
  for (const char* name : {"empty-0", "empty-1"}) {
    creation.mutable_create_volumes()->add_names(name);
    attachment.mutable_attach_volumes()->add_names(name);
  }
  run.await_request(run.begin_request(creation));
  run.await_request(run.begin_request(attachment));
  run.wait_for_redundancy(0);
}

// Follows the fills of the written disk in the nodes' statistics, and pauses one target.
class FillObserver {
 public:
  explicit FillObserver(ClusterRun& run) : run_(run), initial_copies_(list_copies(run)) {
    const proto::ClusterStatus status = run.get_latest_status();
    for (const proto::NodeInfo& node : status.nodes()) {
      targets_[node.name()].initial_bytes = node.statistics().rebuild_received_bytes();
    }
  }

  void observe_rebuild() {
    run_.wait_until([this] { return poll_status(); }, get_time() + 3min);
    final_copies_ = list_copies(run_);
  }

  // A target's groups fill concurrently, so each gets an equal share of its rate.
  double get_slowest_group_megabytes_per_second() const {
    double rate = kNotMeasured;
    for (const auto& [name, target] : targets_) {
      if (const size_t group_count = count_new_copies(final_copies_, name); group_count > 0) {
        rate = std::fmin(rate, (target.received_bytes - target.first_sample_bytes) / 1e6 /
                                   group_count / target.interval.get_seconds());
      }
    }
    return rate;
  }
  // The copies that existed before the pause, and were replaced.
  double count_discarded_copies() const {
    return !copies_at_pause_ ? kNotMeasured
                             : std::ranges::count_if(*copies_at_pause_, [&](const auto& copy) {
                                 return !final_copies_.contains(copy);
                               });
  }
  // Versions that only a snapshot holds, and the catch-up after the pause, raise it above 1.
  double get_received_to_group_bytes_ratio() const {
    double received_bytes = 0;
    double group_bytes = 0;
    for (const auto& [name, target] : targets_) {
      received_bytes += target.received_bytes;
      group_bytes += count_new_copies(final_copies_, name) * get_group_bytes();
    }
    return received_bytes / group_bytes;
  }
  // How often status gave each value of rebuild_limit.
  const std::map<std::string, int>& get_limit_sample_counts() const { return limit_sample_counts_; }

 private:
  struct Target {
    uint64_t initial_bytes = 0;
    uint64_t received_bytes = 0;
    uint64_t first_sample_bytes = 0;
    Interval interval;  // From the first sample in which `received_bytes` rose to the last.
  };

  double get_group_bytes() const {
    return 3.0 * run_.get_shape().disk_bytes / initial_copies_.size();
  }
  size_t count_new_copies(const Copies& copies, const std::string& node_name) const {
    return std::ranges::count_if(copies, [&](const auto& copy) {
      return copy.second == node_name && !initial_copies_.contains(copy);
    });
  }

  // Returns true once the rebuild has finished.
  bool poll_status() {
    const StatusSample sample = run_.get_latest_sample();
    const proto::ClusterStatus status = run_.get_latest_status();
    for (const proto::NodeInfo& node : status.nodes()) {
      Target& target = targets_[node.name()];
      const uint64_t total_bytes = node.statistics().rebuild_received_bytes();
      if (total_bytes > target.initial_bytes + target.received_bytes) {
        const bool is_first_sample = target.received_bytes == 0;
        target.received_bytes = total_bytes - target.initial_bytes;
        target.interval.end = sample.time;
        if (is_first_sample) {
          target.interval.start = sample.time;
          target.first_sample_bytes = target.received_bytes;
        }
        pause_if_nearly_filled(node.name(), target);
      }
    }
    if (std::exchange(sample_time_, sample.time) != sample.time &&
        !status.rebuild_limit().empty()) {
      ++limit_sample_counts_[status.rebuild_limit()];
    }
    return sample.down_node_count > 0 && sample.degraded_group_count == 0;
  }

  void pause_if_nearly_filled(const std::string& name, const Target& target) {
    const double filled_count = target.received_bytes / (kPauseFraction * get_group_bytes());
    if (copies_at_pause_ || filled_count < 1) {
      return;
    }
    if (Copies copies = list_copies(run_); filled_count >= count_new_copies(copies, name)) {
      copies_at_pause_ = std::move(copies);
      run_.signal_node(name, SIGSTOP);
      run_.sleep_until(run_.mark_event(name + " paused") + kPauseDuration);
      run_.signal_node(name, SIGCONT);
    }
  }

  ClusterRun& run_;
  const Copies initial_copies_;
  std::optional<Copies> copies_at_pause_;
  Copies final_copies_;
  std::map<std::string, Target> targets_;  // By node name.
  Instant sample_time_;
  std::map<std::string, int> limit_sample_counts_;
};

void measure_round_trip(Report& report, BenchOptions options, Duration round_trip) {
  if (round_trip > 0s) {
    const std::string profile = fmt::format("delay={}us", round_trip / 2us);
    for (SettingOverrides* settings :
         {&options.node_settings, &options.gateway_settings, &options.manager_settings}) {
      (*settings)["network_profile"] = profile;
    }
  }
  const ClusterShape shape{.node_count = 6,
                           .capacity_bytes = 16 * kGiB,
                           .device_profile = "nvme",
                           .gateway_count = 1,
                           .disk_count = 1,
                           .disk_bytes = 12 * kGiB,
                           .iops = 9'000,
                           .thread_count = 1};
  ClusterRun run(report, options, scale_shape(shape, options));
  attach_empty_volumes(run, options);
  run.start_traffic(run.get_shape().get_default_traffic(), run.get_disks());
  run_idle_phase(run, options);
  FillObserver observer(run);
  const StormEvents events =
      run_storm_phase(run, options, SIGSTOP, [&] { observer.observe_rebuild(); });
  if (events.fault_time) {
    run.add_phase("failure", {*events.fault_time, *events.fault_time + kFailoverDuration},
                  run.get_disks());
  }
  run.finish_run();

  report_storm(report, run, events);
  report.details["rebuild_limit_sample_counts"].push_back(observer.get_limit_sample_counts());
  report.add_measurement("received_to_group_bytes_ratio",
                         observer.get_received_to_group_bytes_ratio());
  report.add_target("slowest_group_fill_mb_per_second",
                    observer.get_slowest_group_megabytes_per_second(), Bound::kAtLeast, 100);
  report.add_target("discarded_copy_count", observer.count_discarded_copies(), Bound::kAtMost, 0);
  add_write_p99_target(report, "rebuild", "idle", 1.25);
  if (round_trip == 0s) {
    report.add_target("longest_write_at_failure_ms", report.get_phase("failure").writes.maximum,
                      Bound::kAtMost, 10);
  }
  add_p5_targets(report, "idle");
}

}  // namespace

void run_large(Report& report, const BenchOptions& options) {
  measure_round_trip(report, options, 2ms);
  const auto add_prefix = [](auto& result) { result.name = "rtt2ms_" + result.name; };
  std::ranges::for_each(report.phases, add_prefix);
  std::ranges::for_each(report.measurements, add_prefix);
  std::ranges::for_each(report.targets, add_prefix);
  measure_round_trip(report, options, 0ms);
}

}  // namespace steadydisk::bench
