#include <algorithm>
#include <cmath>

#include "bench/gray_conditions.h"
#include "bench/scenarios.h"
#include "bench/storm.h"

namespace steadydisk::bench {
namespace {

constexpr const char* kVictim = "node-2";
constexpr Duration kFaultDuration = 2min;
// The latency target applies to each window that begins at least kGracePeriod after the fault.
constexpr Duration kGracePeriod = 1s;
constexpr Duration kWindowDuration = 5s;
// A tenth of a core, with the default period of a cgroup's CPU quota.
constexpr Duration kCpuPeriod = 100ms;
constexpr Duration kCpuQuota = kCpuPeriod / 10;

std::string get_reported_cause(const ClusterRun& run) {
  const proto::ClusterStatus status = run.get_latest_status();
  const auto node = std::ranges::find(status.nodes(), kVictim, &proto::NodeInfo::name);
  return node == status.nodes().end() ? "" : node->slow_cause();
}

// Keeps the fault active throughout `interval`. Returns the seconds until status named its cause.
double inject_fault(ClusterRun& run, const GrayCondition& condition, Interval interval) {
  const bool limits_cpu = condition.network_fault.empty();
  double diagnosis_seconds = kNotMeasured;
  std::string cause;
  if (!limits_cpu) {
    run.signal_node(kVictim, SIGUSR1);
  }
  for (Instant time = interval.start; time < interval.end; time += kCpuPeriod) {
    if (limits_cpu) {
      run.signal_node(kVictim, SIGSTOP);
      run.sleep_until(time + kCpuPeriod - kCpuQuota);
      run.signal_node(kVictim, SIGCONT);
    }
    run.sleep_until(time + kCpuPeriod);
    if (const std::string previous = std::exchange(cause, get_reported_cause(run));
        cause != previous) {
      run.mark_event(fmt::format("{} has slow_cause \"{}\"", kVictim, cause));
    }
    if (std::isnan(diagnosis_seconds) && cause == condition.expected_cause) {
      diagnosis_seconds = to_seconds(get_time() - interval.start);
    }
  }
  if (!limits_cpu) {
    run.signal_node(kVictim, SIGUSR2);
  }
  return diagnosis_seconds;
}

// The last window ends with `interval`, and so overlaps its predecessor.
std::vector<float> compute_window_p99s(const ClusterRun& run, Interval interval) {
  std::vector<float> p99s;
  const Instant first_time = interval.start + kGracePeriod;
  for (Instant time = first_time; time < interval.end; time += kWindowDuration) {
    const Instant end_time = std::min(time + kWindowDuration, interval.end);
    const Interval window{std::max(first_time, end_time - kWindowDuration), end_time};
    p99s.push_back(summarize_phase("", run.get_samples(), window, run.get_disks()).writes.p99);
  }
  return p99s;
}

// The longest time throughout which some group was degraded, which bounds that of each group.
double find_longest_degraded_seconds(const StatusHistory& history, Instant start_time) {
  Duration longest{};
  for (const StatusSample& sample : history.get_samples()) {
    if (sample.degraded_group_count == 0) {
      start_time = std::max(start_time, sample.time);
    }
    longest = std::max(longest, sample.time - start_time);
  }
  return to_seconds(longest);
}

// Each condition has a cluster of its own, so that none inherits another's placement.
void measure_condition(Report& report, const BenchOptions& options,
                       const GrayCondition& condition) {
  const std::string name(condition.name);
  ClusterShape shape = make_storm_shape();
  shape.device_profile = "nvme";
  if (!condition.network_fault.empty()) {
    shape.node_settings["network_fault"] = condition.network_fault;
  }
  ClusterRun run(report, options, scale_shape(shape, options));
  run.start_traffic(run.get_shape().get_default_traffic(), run.get_disks());
  run_idle_phase(run, options, name + "_idle");

  const Duration duration = scale_duration(kFaultDuration, options);
  run.begin_step(name, duration);
  const Instant start_time = run.mark_event(fmt::format("{} on {}", name, kVictim));
  const Interval interval{start_time, start_time + duration};
  const double diagnosis_seconds = inject_fault(run, condition, interval);
  run.add_phase(name, interval, run.get_disks());
  run.wait_for_redundancy(0);
  run.finish_run();

  const std::vector<float> p99s = compute_window_p99s(run, interval);
  report.details["window_write_p99_ms"][name] = p99s;
  report.add_measurement(name + "_takeover_count", std::round(run.get_history().get_increase(
                                                       &StatusSample::takeover_count, interval)));
  report.add_target(
      name + "_worst_window_to_idle_write_p99_ratio",
      compute_distribution(p99s).maximum / report.get_phase(name + "_idle").writes.p99,
      Bound::kAtMost, 1.5);
  report.add_target(name + "_diagnosis_seconds", diagnosis_seconds, Bound::kAtMost, 10);
  report.add_target(name + "_longest_degraded_seconds",
                    find_longest_degraded_seconds(run.get_history(), start_time), Bound::kAtMost,
                    60);
}

}  // namespace

void run_gray(Report& report, const BenchOptions& options) {
  for (const GrayCondition& condition : kGrayConditions) {
    if (report.is_correct() && (options.gray_conditions.empty() ||
                                std::ranges::count(options.gray_conditions, condition.name) > 0)) {
      measure_condition(report, options, condition);
    }
  }
}

}  // namespace steadydisk::bench
