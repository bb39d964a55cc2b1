#include <algorithm>
#include <array>

#include "bench/scenarios.h"
#include "bench/storm.h"

namespace steadydisk::bench {
namespace {

// Longer than the manager's failure detection, so each trial includes a replacement.
constexpr Duration kOutageDuration = 2s;
// Status lags behind a node's return, so redundancy has to hold for a while.
constexpr Duration kSettleDuration = 1s;
// Of the pauses of other nodes, which must not slow the detection of this one's fault.
constexpr Duration kOtherPauseDuration = 20ms;
constexpr Duration kOtherPauseInterval = 500ms;

struct Fault {
  std::string_view name;
  int begin_signal;
  std::optional<int> end_signal;  // Unset restarts the node.
};
constexpr std::array<Fault, 3> kFaults = {
    {{"kill", SIGKILL, std::nullopt}, {"pause", SIGSTOP, SIGCONT}, {"hang", SIGUSR1, SIGUSR2}}};
constexpr Fault kPauseAfterPauses{"after_pauses", SIGSTOP, SIGCONT};

struct Trial {
  std::string node;
  Interval interval;
};

// A node that has just returned leads no group, and losing it would test nothing.
std::string find_busiest_node(const proto::ClusterStatus& status) {
  const auto node = std::ranges::max_element(status.nodes(), {}, &proto::NodeInfo::primary_count);
  return node == status.nodes().end() ? "" : node->name();
}

Trial run_trial(ClusterRun& run, const Fault& fault, const std::string& node) {
  const Instant start_time = run.mark_event(fmt::format("{} {}", fault.name, node));
  run.signal_node(node, fault.begin_signal);
  run.sleep_until(start_time + kOutageDuration);
  if (fault.end_signal) {
    run.signal_node(node, *fault.end_signal);
  } else {
    run.restart_node(node);
  }
  run.wait_for_redundancy(0, kSettleDuration);
  return {node, {start_time, get_time()}};
}

void pause_other_nodes(ClusterRun& run, const std::string& excluded_node, Duration duration,
                       Random& random) {
  for (const Instant end_time = get_time() + duration;
       get_time() < end_time && !run.is_aborted();) {
    const std::string node = fmt::format("node-{}", random.draw_below(run.get_shape().node_count));
    if (node != excluded_node) {
      const Instant start_time = get_time();
      run.signal_node(node, SIGSTOP);
      run.sleep_until(start_time + kOtherPauseDuration);
      run.signal_node(node, SIGCONT);
      run.sleep_until(start_time + kOtherPauseInterval);
    }
  }
}

// The pauses last a minute before the first trial, and resume before each other one. They also
// return groups to the node that the trials pause.
std::vector<Trial> run_trials_after_pauses(ClusterRun& run, const BenchOptions& options) {
  const std::string node = find_busiest_node(run.get_latest_status());
  const uint32_t trial_count = scale_count(10, options);
  run.begin_step(fmt::format("{}: {} trials", kPauseAfterPauses.name, trial_count));
  Random random(options.seed);
  std::vector<Trial> trials;
  const Instant start_time = get_time();
  while (trials.size() < trial_count && !run.is_aborted()) {
    pause_other_nodes(run, node, trials.empty() ? scale_duration(1min, options) : 5s, random);
    trials.push_back(run_trial(run, kPauseAfterPauses, node));
  }
  run.add_phase(std::string(kPauseAfterPauses.name), {start_time, get_time()}, run.get_disks());
  return trials;
}

void report_trials(Report& report, const ClusterRun& run, const Fault& fault,
                   const std::vector<Trial>& trials) {
  std::vector<float> longest_writes;
  for (const Trial& trial : trials) {
    const PhaseSummary summary =
        summarize_phase("", run.get_samples(), trial.interval, run.get_disks());
    longest_writes.push_back(summary.writes.maximum);
    report.details["trials"].push_back({{"fault", fault.name},
                                        {"node", trial.node},
                                        {"duration_seconds", trial.interval.get_seconds()},
                                        {"longest_write_ms", summary.writes.maximum},
                                        {"longest_read_ms", summary.reads.maximum}});
  }
  const Distribution distribution = compute_distribution(longest_writes);
  report.add_measurement(fmt::format("{}_trial_count", fault.name), distribution.count);
  report.add_measurement(fmt::format("{}_worst_longest_write_ms", fault.name),
                         distribution.maximum);
  report.add_target(fmt::format("{}_median_longest_write_ms", fault.name), distribution.p50,
                    Bound::kAtMost, 5);
}

}  // namespace

void run_failover(Report& report, const BenchOptions& options) {
  ClusterRun run(report, options,
                 scale_shape({.node_count = 6,
                              .capacity_bytes = 2 * kGiB,
                              .device_profile = "nvme",
                              .disk_count = 24,
                              .disk_bytes = 32 * kMiB,
                              .iops = 12'000},
                             options));
  run.start_traffic(run.get_shape().get_default_traffic(), run.get_disks());
  run.warm_up(scale_duration(kWarmUpDuration, options));
  run.measure_phase("idle", scale_duration(10s, options), run.get_disks());
  std::array<std::vector<Trial>, kFaults.size()> trials;
  for (size_t index = 0; index < kFaults.size() && !run.is_aborted(); ++index) {
    const std::string name(kFaults[index].name);
    const uint32_t trial_count = scale_count(20, options);
    run.begin_step(fmt::format("{}: {} trials", name, trial_count));
    const Instant start_time = get_time();
    while (trials[index].size() < trial_count && !run.is_aborted()) {
      trials[index].push_back(
          run_trial(run, kFaults[index], find_busiest_node(run.get_latest_status())));
    }
    run.add_phase(name, {start_time, get_time()}, run.get_disks());
  }
  const std::vector<Trial> trials_after_pauses = run_trials_after_pauses(run, options);
  run.finish_run();
  for (size_t index = 0; index < kFaults.size(); ++index) {
    report_trials(report, run, kFaults[index], trials[index]);
  }
  report_trials(report, run, kPauseAfterPauses, trials_after_pauses);
}

}  // namespace steadydisk::bench
