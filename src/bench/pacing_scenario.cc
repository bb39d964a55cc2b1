#include <array>
#include <cmath>

#include "bench/scenarios.h"
#include "bench/storm.h"

namespace steadydisk::bench {
namespace {

// The device profile serves one byte per nanosecond.
constexpr double kDeviceMegabytesPerSecond = 1000;
// A rebuilt byte is read from one survivor's device and written to another's.
constexpr double kDeviceBytesPerRebuiltByte = 2;
// The documented floor, in rebuilt data per survivor.
constexpr double kFloorMegabytesPerSecond = 20;
constexpr Duration kStepDuration = 2500ms;

struct LoadStep {
  std::string_view name;
  std::optional<double> load_fraction;  // Unset saturates the cluster.
};
constexpr std::array<LoadStep, 5> kLoadSteps = {
    {{"load_0", 0}, {"load_50", 0.5}, {"load_100", 1}, {"load_200", 2}, {"saturation", {}}}};

// The rebuild's rate per survivor, in MB/s. It is not measured past the rebuild's end.
class RebuildRate {
 public:
  RebuildRate(const ClusterRun& run, Instant fault_time)
      : history_(run.get_history()),
        survivor_count_(run.get_shape().node_count - 1),
        end_time_(history_.find_degraded_interval(fault_time).value_or(Interval{}).end) {}

  double compute_mean(Interval interval) const {
    if (interval.end > end_time_) {
      return kNotMeasured;
    }
    return history_.get_increase(&StatusSample::rebuild_received_bytes, interval) /
           interval.get_seconds() / survivor_count_ / 1e6;
  }

  // The time until the rate first comes within 25% of its mean over the step's second half.
  double compute_settling_seconds(Interval step) const {
    const Duration duration = step.end - step.start;
    const double final_rate = compute_mean({step.start + duration / 2, step.end});
    for (Instant time = step.start; time < step.end; time += duration / 50) {
      if (std::abs(compute_mean({time, time + duration / 8}) - final_rate) <= 0.25 * final_rate) {
        return to_seconds(time - step.start);
      }
    }
    return std::isnan(final_rate) ? kNotMeasured : step.get_seconds();
  }

  // Over windows of 1 s within `interval`, or over all of a shorter one.
  double compute_minimum(Interval interval) const {
    double minimum = compute_mean(interval);
    for (Instant time = interval.start; time + 1s <= interval.end; time += 100ms) {
      minimum = std::min(minimum, compute_mean({time, time + 1s}));
    }
    return minimum;
  }

 private:
  const StatusHistory& history_;
  uint32_t survivor_count_;
  Instant end_time_;
};

void report_steps(Report& report, const RebuildRate& rate) {
  for (const LoadStep& step : kLoadSteps) {
    const Interval interval = report.get_phase(step.name).interval;
    const double mean_rate = rate.compute_mean(interval);
    report.add_measurement(fmt::format("{}_rebuild_mb_per_second_per_survivor", step.name),
                           mean_rate);
    if (step.load_fraction == 0) {
      report.add_target("load_0_device_bandwidth_percent",
                        100 * kDeviceBytesPerRebuiltByte * mean_rate / kDeviceMegabytesPerSecond,
                        Bound::kAtLeast, 70);
      continue;
    }
    report.add_target(fmt::format("{}_settling_seconds", step.name),
                      rate.compute_settling_seconds(interval), Bound::kAtMost, 1);
    report.add_target(fmt::format("{}_lowest_rate_to_floor_ratio", step.name),
                      rate.compute_minimum(interval) / kFloorMegabytesPerSecond, Bound::kAtLeast,
                      1);
  }
}

}  // namespace

void run_pacing(Report& report, const BenchOptions& options) {
  // With the storm's 11 survivors, an unloaded rebuild would end within the first step. Three
  // survivors with more data each, and the storm's load per survivor, last through all steps.
  ClusterRun run(report, options,
                 scale_shape({.node_count = 4,
                              .capacity_bytes = 15 * kGiB,
                              .device_profile = "nvme",
                              .disk_count = 120,
                              .disk_bytes = 104 * kMiB,
                              .iops = make_storm_shape().iops * 3 / 11},
                             options));
  run.start_traffic(run.get_shape().get_default_traffic(), run.get_disks());
  run.measure_phase("idle", scale_duration(kWarmUpDuration, options), run.get_disks());
  run.stop_traffic();
  run.drain_traffic();

  const uint64_t initial_bytes = run.get_latest_sample().rebuild_received_bytes;
  const Instant fault_time = run.mark_event("node-2 stopped");
  run.signal_node("node-2", SIGSTOP);
  wait_for_rebuild_start(run, initial_bytes);
  for (const LoadStep& step : kLoadSteps) {
    if (!step.load_fraction) {
      run.start_traffic(ClosedLoopTraffic{.queue_depth = 4}, run.get_disks());
    } else if (step.load_fraction > 0) {
      run.start_traffic(OpenLoopTraffic{run.get_shape().iops * *step.load_fraction},
                        run.get_disks());
    }
    run.measure_phase(std::string(step.name), scale_duration(kStepDuration, options),
                      run.get_disks());
    run.stop_traffic();
  }
  run.wait_for_redundancy(1);
  run.finish_run();

  report_rebuild(report, run, fault_time);
  report_steps(report, RebuildRate(run, fault_time));
}

}  // namespace steadydisk::bench
