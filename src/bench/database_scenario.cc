#include <algorithm>
#include <cmath>

#include "bench/database.h"
#include "bench/scenarios.h"
#include "bench/storm.h"

namespace steadydisk::bench {
namespace {

constexpr uint32_t kDatabaseCount = 12;
constexpr uint32_t kDatabaseMebibytes = 256;
constexpr Duration kSweepStepDuration = 300ms;
// The largest drop in throughput from one request size to the next that does not count as a step.
constexpr double kMaxSweepRatio = 1.5;

struct SweepStep {
  uint32_t request_bytes;
  Interval interval;
};

// Writes each power of two from 4 KiB to 1 MiB, and one block more, where a threshold would show.
std::vector<SweepStep> sweep_request_sizes(ClusterRun& run, const BenchOptions& options,
                                           DiskRange disk, uint32_t queue_depth) {
  run.begin_step(fmt::format("request sizes at queue depth {}", queue_depth));
  std::vector<uint32_t> sizes = {4 << 10};
  for (uint32_t size = 8 << 10; size <= kMiB; size *= 2) {
    sizes.insert(sizes.end(), {size, size + (4 << 10)});
  }
  std::vector<SweepStep> steps;
  for (const uint32_t size : sizes) {
    run.stop_traffic();
    run.drain_traffic();
    run.start_traffic(run.get_shape().get_default_traffic(), run.get_disks());
    const Instant start_time = get_time();
    run.start_traffic(
        ClosedLoopTraffic{.queue_depth = queue_depth, .write_fraction = 1, .request_bytes = size},
        disk);
    steps.push_back({size, {start_time, start_time + scale_duration(kSweepStepDuration, options)}});
    run.sleep_until(steps.back().interval.end);
  }
  return steps;
}

// At a fixed queue depth, a step up in latency is a step down in throughput.
void report_sweep(Report& report, const ClusterRun& run, DiskRange disk, const std::string& name,
                  const std::vector<SweepStep>& steps) {
  double previous_rate = kNotMeasured;
  double worst_ratio = kNotMeasured;
  for (const SweepStep& step : steps) {
    const PhaseSummary phase = summarize_phase(name, run.get_samples(), step.interval, disk);
    const double rate = phase.written_bytes / step.interval.get_seconds() / 1e6;
    worst_ratio = std::fmax(worst_ratio, std::exchange(previous_rate, rate) / rate);
    report.details[name].push_back({{"request_bytes", step.request_bytes},
                                    {"mb_per_second", rate},
                                    {"p50_ms", phase.writes.p50},
                                    {"p99_ms", phase.writes.p99}});
  }
  report.add_target(name + "_step_ratio", worst_ratio, Bound::kAtMost, kMaxSweepRatio);
}

}  // namespace

void run_database(Report& report, const BenchOptions& options) {
  ClusterShape shape = make_storm_shape();
  shape.disk_count -= kDatabaseCount;
  ClusterRun run(report, options, scale_shape(shape, options));
  const uint32_t count = scale_count(kDatabaseCount, options);
  const uint64_t disk_bytes =
      std::max(kDatabaseDiskOptions.minimum_size_bytes,
               kMiB * (scale_count(kDatabaseCount * kDatabaseMebibytes, options) / count));
  const DiskRange databases = run.add_volumes(count, disk_bytes, kDatabaseDiskOptions);
  run.start_traffic(run.get_shape().get_default_traffic(), run.get_disks());
  start_database_traffic(
      run,
      {.checkpoint_interval = scale_duration(DatabaseTraffic().checkpoint_interval, options),
       .checkpoint_bytes = disk_bytes / 16},
      databases);
  run_idle_phase(run, options);
  const StormEvents events = run_storm_phase(run, options, SIGSTOP);
  const DiskRange sweep_disk{databases.first_index, 1};
  const auto shallow_steps = sweep_request_sizes(run, options, sweep_disk, 1);
  const auto deep_steps = sweep_request_sizes(run, options, sweep_disk, 16);
  run.finish_run();

  report_storm(report, run, events);
  report_databases(report, run, databases, {"idle", "storm"});
  report_sweep(report, run, sweep_disk, "sizes_at_depth_1", shallow_steps);
  report_sweep(report, run, sweep_disk, "sizes_at_depth_16", deep_steps);
  add_p5_targets(report, "idle");
}

}  // namespace steadydisk::bench
