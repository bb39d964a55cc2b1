#include "bench/storm.h"

#include <cmath>

namespace steadydisk::bench {
namespace {

// The fiora profile slows node-1.
constexpr const char* kSlowNode = "node-1";
constexpr const char* kSecondVictim = "node-3";
constexpr Duration kSecondPauseDuration = 2s;
constexpr Duration kSecondFailureDelay = 2s;

void pause_second_node(ClusterRun& run) {
  run.signal_node(kSecondVictim, SIGSTOP);
  run.sleep_until(run.mark_event(fmt::format("{} paused", kSecondVictim)) + kSecondPauseDuration);
  run.signal_node(kSecondVictim, SIGCONT);
  run.mark_event(fmt::format("{} resumed", kSecondVictim));
}

double compute_write_p99_ratio(const Report& report, std::string_view phase,
                               std::string_view baseline) {
  return report.get_phase(phase).writes.p99 / report.get_phase(baseline).writes.p99;
}

}  // namespace

ClusterShape make_storm_shape() {
  return {.node_count = 12,
          .capacity_bytes = 6 * kGiB,
          .device_profile = "fiora",
          .disk_count = 360,
          .disk_bytes = 32 * kMiB,
          .iops = 60'000};
}

ClusterShape make_peer_shape() {
  return {.node_count = 6,
          .capacity_bytes = 5 * kGiB,
          .device_profile = "none",
          .disk_count = 12,
          .disk_bytes = 512 * kMiB,
          .iops = 3'000,
          .is_on_disk = true};
}

std::string get_victim(const BenchOptions& options) {
  return options.is_victim_slow ? kSlowNode : kHealthyVictim;
}

void run_idle_phase(ClusterRun& run, const BenchOptions& options, const std::string& name) {
  run.snapshot_all_volumes("older");
  run.warm_up(scale_duration(kWarmUpDuration, options));
  run.measure_phase(name, scale_duration(run.get_shape().phase_duration, options), run.get_disks());
}

StormEvents run_storm_phase(ClusterRun& run, const BenchOptions& options,
                            std::optional<int> fault_signal,
                            const std::function<void()>& on_rebuild) {
  StormEvents events;
  if (run.is_aborted()) {
    return events;
  }
  const Duration duration = scale_duration(run.get_shape().phase_duration, options);
  const uint64_t initial_rebuild_bytes = run.get_latest_sample().rebuild_received_bytes;
  const std::string victim = get_victim(options);
  run.begin_step("storm", duration);
  const Instant start_time =
      run.mark_event(fault_signal ? fmt::format("{} {}, snapshots begin", victim,
                                                fault_signal == SIGKILL ? "killed" : "stopped")
                                  : "snapshots begin");
  run.add_phase("storm", {start_time, start_time + duration}, run.get_disks());
  if (fault_signal) {
    events.fault_time = start_time;
    run.signal_node(victim, *fault_signal);
  }
  if (options.has_second_failure) {
    run.schedule_action(start_time + kSecondFailureDelay, [&run] {
      run.signal_node(kSecondVictim, SIGSTOP);
      run.mark_event(fmt::format("{} stopped", kSecondVictim));
    });
  }
  const uint64_t down_node_count = (fault_signal ? 1 : 0) + (options.has_second_failure ? 1 : 0);
  const auto deletion = run.begin_deleting_snapshots("older");
  events.snapshot_seconds = run.snapshot_all_volumes("newer");
  run.mark_event("snapshots acknowledged");
  if (fault_signal) {
    if (options.pauses_second_node) {
      wait_for_rebuild_start(run, initial_rebuild_bytes);
      pause_second_node(run);
    }
    on_rebuild();
    run.wait_for_redundancy(down_node_count);
    run.add_phase("rebuild", {start_time, run.mark_event("redundancy restored")}, run.get_disks());
  }
  events.deletion_seconds = run.await_request(deletion);
  run.sleep_until(start_time + duration);
  run.wait_for_redundancy(down_node_count);
  return events;
}

void change_node(ClusterRun& run, const std::string& name, proto::ChangeNodes::Action action) {
  constexpr uint64_t kMaintenanceSeconds = 3600;
  proto::AdminRequest request;
  request.mutable_change_nodes()->add_names(name);
  request.mutable_change_nodes()->set_action(action);
  request.mutable_change_nodes()->set_maintenance_seconds(kMaintenanceSeconds);
  run.await_request(run.begin_request(request));
}

void wait_for_rebuild_start(ClusterRun& run, uint64_t initial_bytes) {
  if (!run.wait_until(
          [&] { return run.get_latest_sample().rebuild_received_bytes > initial_bytes; },
          get_time() + 30s)) {
    run.abort_run("no rebuild started within 30 s of the node's failure");
  }
}

RebuildSummary report_rebuild(Report& report, const ClusterRun& run, Instant fault_time) {
  const StatusHistory& history = run.get_history();
  const std::optional<Interval> degraded = history.find_degraded_interval(fault_time);
  if (!degraded) {
    return {};
  }
  const Interval interval{fault_time, degraded->end};
  const double megabytes =
      history.get_increase(&StatusSample::rebuild_received_bytes, interval) / 1e6;
  const double rate = megabytes / interval.get_seconds();
  const RebuildSummary rebuild{interval.get_seconds(), rate,
                               rate / (run.get_shape().node_count - 1)};
  report.add_measurement("failure_detection_seconds", to_seconds(degraded->start - fault_time));
  report.add_measurement("rebuild_seconds", rebuild.seconds);
  report.add_measurement("rebuild_megabytes", megabytes);
  report.add_measurement("rebuild_mb_per_second", rate);
  report.add_measurement("rebuild_mb_per_second_per_survivor",
                         rebuild.survivor_megabytes_per_second);
  report.add_measurement("single_copy_seconds",
                         history.get_nonzero_seconds(&StatusSample::single_copy_group_count,
                                                     {fault_time, Instant::max()}));
  return rebuild;
}

RebuildSummary report_storm(Report& report, const ClusterRun& run, const StormEvents& events) {
  report.add_measurement("snapshot_all_seconds", events.snapshot_seconds);
  report.add_measurement("snapshot_deletion_request_seconds", events.deletion_seconds);
  for (const char* phase : {"idle", "storm"}) {
    report.add_measurement(fmt::format("{}_takeover_count", phase),
                           std::round(run.get_history().get_increase(
                               &StatusSample::takeover_count, report.get_phase(phase).interval)));
  }
  return events.fault_time ? report_rebuild(report, run, *events.fault_time) : RebuildSummary{};
}

void add_write_p99_target(Report& report, const std::string& phase, const std::string& baseline,
                          double limit) {
  report.add_target(fmt::format("{}_to_{}_write_p99_ratio", phase, baseline),
                    compute_write_p99_ratio(report, phase, baseline), Bound::kAtMost, limit);
}

void add_p5_targets(Report& report, const std::string& baseline) {
  for (const char* phase : {"storm", "rebuild"}) {
    report.add_target(fmt::format("p5_{}_to_{}_write_p99_ratio", phase, baseline),
                      compute_write_p99_ratio(report, phase, baseline), Bound::kBelow, 3);
  }
}

}  // namespace steadydisk::bench
