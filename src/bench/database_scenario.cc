#include <algorithm>
#include <cmath>

#include "bench/scenarios.h"
#include "bench/storm.h"

namespace steadydisk::bench {
namespace {

constexpr uint32_t kDatabaseCount = 12;
constexpr uint32_t kDatabaseMebibytes = 256;
// The log, an eighth of the disk, must hold a write of 1 MiB.
constexpr uint32_t kMinimumDatabaseMebibytes = 8;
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

void report_log_writes(Report& report, const ClusterRun& run, const std::string& name,
                       Interval interval, bool requires_checkpoint) {
  for (const auto& [maximum_kibibytes, limit_ms] : {std::pair{256U, 3.0}, {1024U, 10.0}}) {
    std::vector<float> latencies;
    std::vector<float> service_times;
    for (const Sample& sample : run.get_samples()) {
      const bool is_selected = sample.operation == Operation::kLogWriteInCheckpoint ||
                               (sample.operation == Operation::kLogWrite && !requires_checkpoint);
      if (is_selected && sample.size_bytes <= maximum_kibibytes << 10 &&
          sample.intended_time >= interval.start && sample.intended_time < interval.end) {
        latencies.push_back(sample.latency_ms);
        service_times.push_back(sample.latency_ms - sample.send_lag_ms);
      }
    }
    const std::string prefix = fmt::format("{}_log_{}_kib", name, maximum_kibibytes);
    const Distribution distribution = compute_distribution(std::move(latencies));
    report.add_measurement(prefix + "_count", static_cast<double>(distribution.count));
    report.add_measurement(prefix + "_p50_ms", distribution.p50);
    report.add_measurement(prefix + "_service_p99_ms",
                           compute_distribution(std::move(service_times)).p99);
    report.add_target(prefix + "_p99_ms", distribution.p99, Bound::kAtMost, limit_ms);
  }
}

}  // namespace

void run_database(Report& report, const BenchOptions& options) {
  ClusterShape shape = make_storm_shape();
  shape.disk_count -= kDatabaseCount;
  ClusterRun run(report, options, scale_shape(shape, options));
  const uint32_t count = scale_count(kDatabaseCount, options);
  const uint64_t disk_bytes =
      kMiB * std::max(kMinimumDatabaseMebibytes,
                      scale_count(kDatabaseCount * kDatabaseMebibytes, options) / count);
  const DiskRange databases = run.add_volumes(
      count, disk_bytes, {.unit_bytes = kSectorBytes, .has_dedicated_thread = true});
  run.start_traffic(run.get_shape().get_default_traffic(), run.get_disks());
  run.start_traffic(DatabaseTraffic{.checkpoint_interval = scale_duration(10s, options),
                                    .checkpoint_bytes = disk_bytes / 16},
                    databases);
  run.start_traffic(
      ClosedLoopTraffic{.write_fraction = 0, .request_bytes = kMiB, .is_sequential = true},
      databases);
  run_idle_phase(run, options);
  const StormEvents events = run_storm_phase(run, options, SIGSTOP);
  const DiskRange sweep_disk{databases.first_index, 1};
  const auto shallow_steps = sweep_request_sizes(run, options, sweep_disk, 1);
  const auto deep_steps = sweep_request_sizes(run, options, sweep_disk, 16);
  run.finish_run();

  report_storm(report, run, events);
  const Interval idle = report.get_phase("idle").interval;
  const Interval storm = report.get_phase("storm").interval;
  const Interval both{idle.start, storm.end};
  report.add_measurement("scan_mb_per_second",
                         summarize_phase("scan", run.get_samples(), both, databases).read_bytes /
                             both.get_seconds() / 1e6);
  report_log_writes(report, run, "idle", idle, /*requires_checkpoint=*/false);
  report_log_writes(report, run, "storm", storm, /*requires_checkpoint=*/false);
  report_log_writes(report, run, "checkpoint", both, /*requires_checkpoint=*/true);
  report_sweep(report, run, sweep_disk, "sizes_at_depth_1", shallow_steps);
  report_sweep(report, run, sweep_disk, "sizes_at_depth_16", deep_steps);
  add_p5_targets(report, "idle");
}

}  // namespace steadydisk::bench
