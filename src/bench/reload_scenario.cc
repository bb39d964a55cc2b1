#include <algorithm>
#include <vector>

#include "bench/harness/cpu_pinning.h"
#include "bench/scenarios.h"
#include "bench/storm.h"

namespace steadydisk::bench {
namespace {

// Includes the successor's registration with the manager, which follows the command's return.
constexpr Duration kRegistrationDuration = 200ms;

// Counts every write that overlaps a reload against it, on any gateway and whatever its cause.
void report_overlapping_writes(Report& report, const ClusterRun& run,
                               const std::vector<Interval>& reloads) {
  double write_count = 0;
  double late_write_count = 0;
  float longest_write_ms = 0;
  for (const Sample& sample : run.get_samples()) {
    const auto overlaps_reload = [&](const Interval& reload) {
      return sample.intended_time < reload.end + kRegistrationDuration &&
             1000 * to_seconds(reload.start - sample.intended_time) < sample.latency_ms;
    };
    if (sample.operation == Operation::kWrite && std::ranges::any_of(reloads, overlaps_reload)) {
      ++write_count;
      late_write_count += sample.latency_ms > kLateWriteMilliseconds ? 1 : 0;
      longest_write_ms = std::max(longest_write_ms, sample.latency_ms);
    }
  }
  report.add_measurement("handover_write_count", write_count);
  report.add_measurement("longest_handover_write_ms", longest_write_ms);
  report.add_target("late_handover_write_count", write_count > 0 ? late_write_count : kNotMeasured,
                    Bound::kAtMost, 0);
}

}  // namespace

void run_reload(Report& report, const BenchOptions& options) {
  ClusterRun run(report, options, scale_shape(make_storm_shape(), options));
  const DaemonPinning pinning(report, options, run);
  run.start_traffic(run.get_shape().get_default_traffic(), run.get_disks());
  run_idle_phase(run, options);

  const uint32_t gateway_count = run.get_shape().gateway_count;
  const Duration duration = scale_duration(kPhaseDuration, options);
  run.begin_step("reloads", duration);
  const Instant start_time = get_time();
  std::vector<Interval> reloads;
  double reload_seconds = 0;
  for (uint32_t index = 0; index < gateway_count; ++index) {
    const std::string name = fmt::format("gateway-{}", index);
    const Instant reload_time = run.mark_event(name + " reloads");
    run.reload_gateway(name);
    reloads.push_back({reload_time, get_time()});
    reload_seconds += reloads.back().get_seconds();
    run.sleep_until(start_time + duration * (index + 1) / gateway_count);
  }
  run.add_phase("reloads", {start_time, get_time()}, run.get_disks());
  run.finish_run();

  report.add_measurement("seconds_per_reload", reload_seconds / gateway_count);
  report.add_target("reloads_late_writes_per_million",
                    report.get_phase("reloads").late_writes_per_million, Bound::kAtMost, 1);
  report_overlapping_writes(report, run, reloads);
}

}  // namespace steadydisk::bench
