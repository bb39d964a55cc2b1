#include <cmath>

#include "bench/harness/cpu_pinning.h"
#include "bench/scenarios.h"
#include "bench/storm.h"

namespace steadydisk::bench {
namespace {

// The best figures recorded for Ceph and Vitastor; see docs/reference/benchmarks.md.
constexpr double kBestPeerIdleP99Milliseconds = 3.9;
constexpr double kBestPeerRebuildMegabytesPerSecond = 181;
// Release 0.4.0's medians on 32 cores; see docs/reference/benchmarks.md.
constexpr double kPreviousRebuildSeconds = 8.3;
constexpr double kPreviousRebuildP99Milliseconds = 2;
constexpr double kPreviousDoubleLoadIdleP99Milliseconds = 4.5;
constexpr double kPreviousDoubleLoadRebuildP99Milliseconds = 6.8;
// Of the older snapshots, when the storm begins.
constexpr Duration kSnapshotAge = kWarmUpDuration + kPhaseDuration;

// Measures the phase `name` on a cluster of its own.
void measure_baseline(Report& report, const BenchOptions& options, const ClusterShape& shape,
                      const std::string& name) {
  if (!options.has_baselines) {
    return;
  }
  ClusterRun run(report, options, scale_shape(shape, options));
  const DaemonPinning pinning(report, options, run);
  run.start_traffic(run.get_shape().get_default_traffic(), run.get_disks());
  run_idle_phase(run, options, name);
  run.finish_run();
}

// Measures the phases "idle", "storm" and "rebuild" under the traffic that is running.
std::pair<StormEvents, RebuildSummary> measure_storm(Report& report, const BenchOptions& options,
                                                     ClusterRun& run, int fault_signal) {
  run_idle_phase(run, options);
  const StormEvents events = run_storm_phase(run, options, fault_signal);
  run.finish_run();
  return {events, report_storm(report, run, events)};
}

// Adds volumes without foreground load, so that the cluster is 85% full when the storm begins.
// That includes what the first snapshot has retained by then. Returns all disks and their bytes.
std::pair<DiskRange, uint64_t> add_filler_volumes(ClusterRun& run, const BenchOptions& options) {
  constexpr double kFullness = 0.85;
  const ClusterShape& shape = run.get_shape();
  const double retained_bytes =
      estimate_overwritten_bytes(shape.get_default_traffic(), shape.disk_count, shape.disk_bytes,
                                 scale_duration(kSnapshotAge, options));
  const double volume_bytes =
      kFullness * run.get_latest_sample().capacity_bytes / 3 - retained_bytes;
  // The survivors of the storm are 93% full, and refuse writes at 95%. Groups cannot be split, so
  // those of a scaled-down cluster must be smaller than that margin.
  const uint64_t filler_bytes = std::min(shape.disk_bytes, shape.capacity_bytes / 128);
  const uint64_t loaded_bytes = shape.disk_count * shape.disk_bytes;
  const auto missing_count = std::llround((volume_bytes - loaded_bytes) / filler_bytes);
  const uint32_t filler_count =
      missing_count > 0 ? run.add_volumes(missing_count, filler_bytes, {}).count : 0;
  return {{0, shape.disk_count + filler_count}, loaded_bytes + filler_count * filler_bytes};
}

void add_late_write_targets(Report& report, double limit_per_million) {
  for (const char* phase : {"idle", "storm"}) {
    report.add_target(fmt::format("{}_late_writes_per_million", phase),
                      report.get_phase(phase).late_writes_per_million, Bound::kAtMost,
                      limit_per_million);
  }
}

void add_double_load_targets(Report& report) {
  report.add_target("idle_write_p99_ms", report.get_phase("idle").writes.p99, Bound::kAtMost,
                    0.7 * kPreviousDoubleLoadIdleP99Milliseconds);
  report.add_target("rebuild_write_p99_ms", report.get_phase("rebuild").writes.p99, Bound::kAtMost,
                    0.7 * kPreviousDoubleLoadRebuildP99Milliseconds);
  add_late_write_targets(report, 10);
}

void add_tail_targets(Report& report) {
  const PhaseSummary idle = report.get_phase("idle");
  const PhaseSummary storm = report.get_phase("storm");
  add_late_write_targets(report, 1);
  report.add_target("storm_write_p9999_ms", storm.writes.p9999, Bound::kAtMost, 5);
  report.add_target("worst_second_to_idle_write_p99_ratio",
                    storm.worst_second_write_p99 / idle.writes.p99, Bound::kAtMost, 2.5);
}

void add_storm_targets(Report& report, const BenchOptions& options, const RebuildSummary& rebuild) {
  add_write_p99_target(report, "storm", "idle", 1.15);
  add_write_p99_target(report, "rebuild", "idle", 1.25);
  if (options.has_tls) {
    add_write_p99_target(report, "idle", "no_tls", 1.15);
  }
  if (options.is_encrypted) {
    add_write_p99_target(report, "idle", "unencrypted", 1.1);
  }
  report.add_target("storm_to_idle_read_p99_ratio",
                    report.get_phase("storm").reads.p99 / report.get_phase("idle").reads.p99,
                    Bound::kAtMost, 1.25);
  report.add_target("rebuild_seconds", rebuild.seconds, Bound::kAtMost,
                    kPreviousRebuildSeconds / 2);
  report.add_target("rebuild_write_p99_ms", report.get_phase("rebuild").writes.p99, Bound::kAtMost,
                    kPreviousRebuildP99Milliseconds);
  report.add_target("rebuild_mb_per_second_per_survivor", rebuild.survivor_megabytes_per_second,
                    Bound::kAtLeast, 35);
  add_tail_targets(report);
}

}  // namespace

void run_storm(Report& report, const BenchOptions& options) {
  ClusterShape shape = make_storm_shape();
  ClusterShape quiet_shape = shape;
  quiet_shape.device_profile = "nvme";
  quiet_shape.iops *= 0.05;
  // At this load the amount of data does not matter, and less of it starts sooner.
  quiet_shape.capacity_bytes /= 4;
  quiet_shape.disk_bytes /= 4;
  measure_baseline(report, options, quiet_shape, "quiet");

  const bool is_standard_storm = options.load_factor == 1 && !options.has_second_failure;
  if (options.has_tls && is_standard_storm) {
    BenchOptions plaintext_options = options;
    plaintext_options.has_tls = false;
    measure_baseline(report, plaintext_options, shape, "no_tls");
  }
  if (options.is_encrypted && is_standard_storm) {
    BenchOptions unencrypted_options = options;
    unencrypted_options.is_encrypted = false;
    measure_baseline(report, unencrypted_options, shape, "unencrypted");
  }

  shape.iops *= options.load_factor;
  ClusterRun run(report, options, scale_shape(shape, options));
  const DaemonPinning pinning(report, options, run);
  run.start_traffic(run.get_shape().get_default_traffic(), run.get_disks());
  const RebuildSummary rebuild = measure_storm(report, options, run, SIGSTOP).second;

  if (is_standard_storm) {
    add_storm_targets(report, options, rebuild);
  } else if (options.has_second_failure) {
    report.add_target("longest_write_ms",
                      std::fmax(report.get_phase("storm").writes.maximum,
                                report.get_phase("rebuild").writes.maximum),
                      Bound::kAtMost, 20);
  } else {
    add_write_p99_target(report, "storm", "idle", 1.5);
    if (options.load_factor == 2) {
      add_double_load_targets(report);
    }
  }
  add_p5_targets(report, "idle");
  add_p5_targets(report, "quiet");
}

void run_dense(Report& report, const BenchOptions& options) {
  constexpr uint32_t kShardCount = 3;
  // Another program may be release 0.4.0, which has no shards.
  const ClusterShape shape{
      .node_count = 5,
      .shard_count = options.shard_count.value_or(options.program_path ? 1 : kShardCount),
      .capacity_bytes = 12 * kGiB,
      .device_profile = "none",
      .disk_count = 180,
      .disk_bytes = 32 * kMiB,
      .iops = 90'000};
  ClusterRun run(report, options, scale_shape(shape, options));
  run.start_traffic(run.get_shape().get_default_traffic(), run.get_disks());
  measure_storm(report, options, run, SIGSTOP);

  report.add_target("storm_write_p99_ms", report.get_phase("storm").writes.p99, Bound::kAtMost,
                    1.5);
  add_late_write_targets(report, 10);
  add_p5_targets(report, "idle");
}

void run_storm_disk(Report& report, const BenchOptions& options) {
  ClusterRun run(report, options, scale_shape(make_peer_shape(), options));
  run.start_traffic(run.get_shape().get_default_traffic(), run.get_disks());
  const RebuildSummary rebuild = measure_storm(report, options, run, SIGKILL).second;

  add_write_p99_target(report, "storm", "idle", 1.5);
  report.add_target("storm_write_p99_ms", report.get_phase("storm").writes.p99, Bound::kAtMost, 3);
  report.add_target("idle_write_p99_ms", report.get_phase("idle").writes.p99, Bound::kAtMost,
                    kBestPeerIdleP99Milliseconds / 2);
  report.add_target("rebuild_mb_per_second", rebuild.megabytes_per_second, Bound::kAtLeast,
                    kBestPeerRebuildMegabytesPerSecond);
  add_p5_targets(report, "idle");
}

void run_aged(Report& report, const BenchOptions& options) {
  measure_baseline(report, options, make_storm_shape(), "fresh");

  ClusterShape shape = make_storm_shape();
  shape.node_settings["scrub_interval"] = "5m";
  ClusterRun run(report, options, scale_shape(shape, options));
  const DaemonPinning pinning(report, options, run);
  const auto [all_disks, total_bytes] = add_filler_volumes(run, options);
  // Each client byte is stored three times, so this overwrites the capacity three times.
  const double pass_count =
      static_cast<double>(run.get_latest_sample().capacity_bytes) / total_bytes;
  run.begin_step("overwriting the capacity three times");
  run.start_traffic(ClosedLoopTraffic{.queue_depth = 8,
                                      .write_fraction = 1,
                                      .pass_count = pass_count,
                                      .thread_queue_depth = 128,
                                      .is_measured = false},
                    all_disks);
  run.drain_traffic();
  run.start_traffic(run.get_shape().get_default_traffic(), run.get_disks());
  run_idle_phase(run, options);
  // The filler volumes leave space for a snapshot of this age. During a longer rebuild, further
  // overwrites would take the survivors past the limit at which they hold three copies. The same
  // rate on 1/128 of each disk retains under 0.4% of the capacity, however long it runs.
  OpenLoopTraffic traffic = run.get_shape().get_default_traffic();
  traffic.max_offset_count =
      std::max<uint64_t>(1, run.get_shape().disk_bytes / traffic.request_bytes / 128);
  run.schedule_action(get_time() + scale_duration(kSnapshotAge, options), [&] {
    run.mark_event("the load changes");
    run.stop_traffic();
    run.start_traffic(traffic, run.get_disks());
  });
  const StormEvents events = run_storm_phase(run, options, SIGSTOP);
  run.finish_run();
  report_storm(report, run, events);

  const StatusHistory& history = run.get_history();
  const Interval storm = report.get_phase("storm").interval;
  report.add_measurement("fullness_at_storm_percent",
                         100 * history.get_value(&StatusSample::used_bytes, storm.start) /
                             history.get_value(&StatusSample::capacity_bytes, storm.start));
  report.add_measurement("storm_checkpoint_count",
                         std::round(history.get_increase(&StatusSample::checkpoint_count, storm)));
  report.add_measurement("storm_scrubbed_megabytes",
                         history.get_increase(&StatusSample::scrubbed_bytes, storm) / 1e6);
  add_write_p99_target(report, "storm", "fresh", 1.25);
  add_p5_targets(report, "idle");
}

void run_commit(Report& report, const BenchOptions& options) {
  ClusterShape shape = make_storm_shape();
  shape.unit_bytes = kSectorBytes;
  ClusterRun run(report, options, scale_shape(shape, options));
  const double iops = run.get_shape().iops;
  run.start_traffic(OpenLoopTraffic{.requests_per_second = iops / 2, .write_fraction = 0},
                    run.get_disks());
  run.start_traffic(CommitTraffic{.commits_per_second = iops / 4}, run.get_disks());
  run.start_traffic(
      OpenLoopTraffic{
          .requests_per_second = iops / 4, .write_fraction = 1, .burst_request_count = 32},
      run.get_disks());
  measure_storm(report, options, run, SIGSTOP);

  report.add_target("storm_to_idle_commit_p99_ratio",
                    report.get_phase("storm").commits.p99 / report.get_phase("idle").commits.p99,
                    Bound::kAtMost, 1.25);
  add_p5_targets(report, "idle");
}

}  // namespace steadydisk::bench
