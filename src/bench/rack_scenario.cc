#include "bench/harness/cpu_pinning.h"
#include "bench/scenarios.h"
#include "bench/storm.h"

namespace steadydisk::bench {
namespace {

// `label` is a rack or a host.
void signal_failure_domain(ClusterRun& run, const std::string& label, int signal_number) {
  run.mark_event(fmt::format("{} {}", label, signal_number == SIGSTOP ? "stopped" : "resumed"));
  const proto::ClusterStatus status = run.get_latest_status();
  for (const proto::NodeInfo& node : status.nodes()) {
    if (node.rack() == label || node.host() == label) {
      run.signal_node(node.name(), signal_number);
    }
  }
}

// Measures the phases `prefix`_idle and `prefix`_storm. The domain `label` stays stopped.
void measure_outage(ClusterRun& run, const BenchOptions& options, const std::string& prefix,
                    const std::string& label) {
  run.start_traffic(run.get_shape().get_default_traffic(), run.get_disks());
  run_idle_phase(run, options, prefix + "_idle");
  const Duration duration = scale_duration(kPhaseDuration, options);
  run.begin_step(prefix + "_storm", duration);
  const Interval interval{get_time(), get_time() + duration};
  run.add_phase(prefix + "_storm", interval, run.get_disks());
  signal_failure_domain(run, label, SIGSTOP);
  const auto deletion = run.begin_deleting_snapshots("older");
  run.snapshot_all_volumes("newer");
  run.await_request(deletion);
  run.sleep_until(interval.end);
}

void add_outage_targets(Report& report, const std::string& phase, const std::string& baseline) {
  add_write_p99_target(report, phase, baseline, 2);
  report.add_target(phase + "_longest_write_ms", report.get_phase(phase).writes.maximum,
                    Bound::kAtMost, 50);
}

void measure_host_outage(Report& report, const BenchOptions& options, ClusterShape shape) {
  shape.nodes_per_host = 2;
  ClusterRun run(report, options, scale_shape(shape, options));
  const DaemonPinning pinning(report, options, run);
  measure_outage(run, options, "host", "host-2");
  run.wait_for_redundancy(shape.nodes_per_host);
  run.finish_run();
  add_outage_targets(report, "host_storm", "host_idle");
}

void measure_rack_outages(Report& report, const BenchOptions& options, ClusterShape shape) {
  shape.rack_count = 4;
  ClusterRun run(report, options, scale_shape(shape, options));
  const DaemonPinning pinning(report, options, run);
  const Duration duration = scale_duration(kPhaseDuration, options);
  measure_outage(run, options, "rack", "rack-2");
  signal_failure_domain(run, "rack-2", SIGCONT);
  run.measure_phase("rack_return", duration, run.get_disks());
  signal_failure_domain(run, "rack-3", SIGSTOP);
  run.measure_phase("second_rack", duration, run.get_disks());
  signal_failure_domain(run, "rack-3", SIGCONT);
  run.wait_for_redundancy(0);
  run.finish_run();
  for (const char* phase : {"rack_storm", "rack_return", "second_rack"}) {
    add_outage_targets(report, phase, "rack_idle");
  }
}

}  // namespace

void run_rack(Report& report, const BenchOptions& options) {
  ClusterShape shape = make_storm_shape();
  shape.disk_count = 240;
  measure_host_outage(report, options, shape);
  measure_rack_outages(report, options, shape);
}

}  // namespace steadydisk::bench
