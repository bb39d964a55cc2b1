// The storm's cluster under uneven traffic.

#include <cmath>

#include "bench/scenarios.h"
#include "bench/storm.h"

namespace steadydisk::bench {
namespace {

ClusterShape make_lightly_loaded_shape() {
  ClusterShape shape = make_storm_shape();
  shape.iops = 20'000;
  return shape;
}

// What raises the disks of the first gateway from the shape's traffic to `iops` in all.
OpenLoopTraffic make_burst_traffic(const ClusterShape& shape, double iops) {
  const std::vector<double> shares = compute_disk_shares(shape.disk_count);
  double gateway_share = 0;
  for (size_t index = 0; index < shares.size(); index += shape.gateway_count) {
    gateway_share += shares[index];
  }
  return {.requests_per_second = iops / gateway_share - shape.iops,
          .disk_stride = shape.gateway_count};
}

}  // namespace

void run_burst(Report& report, const BenchOptions& options) {
  constexpr Duration kBurstPeriod = 5s;
  constexpr Duration kBurstDuration = 500ms;
  ClusterShape shape = make_lightly_loaded_shape();
  shape.thread_count = shape.gateway_count + 1;  // Spreads each gateway's disks over all threads.
  ClusterRun run(report, options, scale_shape(shape, options));
  run.start_traffic(run.get_shape().get_default_traffic(), run.get_disks());
  run_idle_phase(run, options);

  const OpenLoopTraffic traffic = make_burst_traffic(run.get_shape(), 80'000 * options.scale);
  run.begin_step("with_bursts", scale_duration(kPhaseDuration, options));
  std::vector<Interval> bursts(kPhaseDuration / kBurstPeriod);
  for (Interval& burst : bursts) {
    burst.start = get_time();
    run.start_traffic(traffic, run.get_disks());
    run.sleep_until(burst.start + scale_duration(kBurstDuration, options));
    run.stop_latest_traffic();
    burst.end = get_time();
    run.sleep_until(burst.start + scale_duration(kBurstPeriod, options));
  }
  run.add_phase("with_bursts", {bursts.front().start, get_time()}, run.get_disks());
  run.finish_run();

  const PhaseSummary& summary = report.phases.emplace_back(
      summarize_intervals("bursts", run.get_samples(), bursts, run.get_disks()));
  report.add_target("bursts_write_p99_ms", summary.writes.p99, Bound::kAtMost, 3);
  report.add_target("bursts_late_writes_per_million", summary.late_writes_per_million,
                    Bound::kAtMost, 10);
}

void run_hot(Report& report, const BenchOptions& options) {
  ClusterRun run(report, options, scale_shape(make_lightly_loaded_shape(), options));
  const uint64_t disk_bytes = scale_count(kGiB / kMiB, options) * kMiB;
  const DiskRange hot_disk = run.add_volumes(1, disk_bytes, {.has_dedicated_thread = true});
  run.start_traffic(run.get_shape().get_default_traffic(), run.get_disks());
  run_idle_phase(run, options);

  OpenLoopTraffic half_traffic{.requests_per_second = 50'000 * options.scale,
                               .write_fraction = 0.3};
  run.start_traffic(half_traffic, hot_disk);
  half_traffic.max_offset_count = disk_bytes / 64 / half_traffic.request_bytes;
  run.start_traffic(half_traffic, hot_disk);
  run.start_traffic(ClosedLoopTraffic{.write_fraction = 1, .is_sequential = true}, hot_disk);
  const Duration duration = scale_duration(kPhaseDuration, options);
  run.add_phase("hot_disk", run.measure_phase("with_hot_disk", duration, run.get_disks()),
                hot_disk);
  run.finish_run();

  report.add_target("hot_disk_write_p99_ms", report.get_phase("hot_disk").writes.p99,
                    Bound::kAtMost, 3);
  add_write_p99_target(report, "with_hot_disk", "idle", 1.5);
}

void run_overload(Report& report, const BenchOptions& options) {
  constexpr std::array kPeakQueueDepths = {1U, 2U, 4U, 8U, 16U};
  ClusterRun run(report, options, scale_shape(make_lightly_loaded_shape(), options));
  const DiskRange quiet_disks{0, run.get_disks().count / 2};
  const DiskRange busy_disks{quiet_disks.count, run.get_disks().count - quiet_disks.count};
  const Duration duration = scale_duration(kPhaseDuration, options);
  const auto measure_disks = [&](const std::string& name) {
    run.add_phase(name + "_all_disks", run.measure_phase(name, duration, quiet_disks),
                  run.get_disks());
  };
  run.start_traffic(run.get_shape().get_default_traffic(), quiet_disks);
  run.warm_up(scale_duration(kWarmUpDuration, options));
  run.measure_phase("idle", duration, quiet_disks);
  for (const uint32_t queue_depth : kPeakQueueDepths) {
    run.start_traffic(ClosedLoopTraffic{.queue_depth = queue_depth}, busy_disks);
    run.measure_phase(fmt::format("depth_{}", queue_depth), duration / 10, run.get_disks());
    run.stop_latest_traffic();
  }
  run.start_traffic(ClosedLoopTraffic{.queue_depth = 256}, busy_disks);
  run.warm_up(duration / 10);  // The requests that first fill the queues are no goodput.
  measure_disks("overload");
  run.signal_node(kHealthyVictim, SIGSTOP);
  measure_disks("node_dead");
  run.finish_run();

  double peak_iops = kNotMeasured;
  for (const PhaseSummary& phase : report.phases) {
    peak_iops = std::fmax(peak_iops, phase.iops);
  }
  report.add_measurement("peak_iops", peak_iops);
  peak_iops = std::fmax(peak_iops, options.reference_peak_iops);
  add_write_p99_target(report, "overload", "idle", 2);
  for (const auto& [name, limit] : {std::pair{"overload", 90}, {"node_dead", 75}}) {
    report.add_target(fmt::format("{}_goodput_percent", name),
                      100 * report.get_phase(fmt::format("{}_all_disks", name)).iops / peak_iops,
                      Bound::kAtLeast, limit);
  }
}

}  // namespace steadydisk::bench
