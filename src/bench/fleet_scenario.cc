#include <cmath>

#include "bench/harness/host.h"
#include "bench/scenarios.h"
#include "bench/storm.h"

namespace steadydisk::bench {
namespace {

// Both describe the largest process with `role`.
double measure_memory_mebibytes(const ClusterRun& run, const std::string& role) {
  double mebibytes = kNotMeasured;
  for (const pid_t pid : run.list_pids(role)) {
    mebibytes = std::fmax(mebibytes, read_resident_mebibytes(pid));
  }
  return mebibytes;
}

double measure_descriptor_count(const ClusterRun& run, const std::string& role) {
  double count = kNotMeasured;
  for (const pid_t pid : run.list_pids(role)) {
    count = std::fmax(count, count_descriptors(pid));
  }
  return count;
}

// The share of the nodes that are up whose rebuild counter has risen between two statuses.
double compute_rebuild_target_percent(const proto::ClusterStatus& before,
                                      const proto::ClusterStatus& after) {
  double up_count = 0;
  double target_count = 0;
  for (int index = 0; index < std::min(before.nodes_size(), after.nodes_size()); ++index) {
    const proto::NodeInfo& node = after.nodes(index);
    up_count += node.state() == "up" ? 1 : 0;
    target_count += node.statistics().rebuild_received_bytes() >
                            before.nodes(index).statistics().rebuild_received_bytes()
                        ? 1
                        : 0;
  }
  return 100 * target_count / up_count;
}

void report_control_plane(Report& report, const StatusHistory& history, Instant fault_time) {
  double status_seconds = kNotMeasured;
  double replacement_seconds = kNotMeasured;
  for (const StatusSample& sample : history.get_samples()) {
    status_seconds = std::fmax(status_seconds, sample.request_microseconds / 1e6);
    if (sample.time > fault_time && sample.down_node_count > 0 &&
        sample.down_node_replica_count == 0) {
      replacement_seconds = std::fmin(replacement_seconds, to_seconds(sample.time - fault_time));
    }
  }
  report.add_target("longest_status_seconds", status_seconds, Bound::kBelow, 1);
  report.add_target("replacement_seconds", replacement_seconds, Bound::kAtMost, 2);
}

}  // namespace

void run_fleet(Report& report, const BenchOptions& options) {
  ClusterShape shape = scale_shape({.capacity_bytes = 128 * kMiB,
                                    .device_profile = "none",
                                    .gateway_count = 8,
                                    .disk_count = 12'000,
                                    .disk_bytes = kMiB / 4,
                                    .sparse_extent_count = 8,
                                    .iops = 20'000},
                                   options);
  shape.node_count = std::max(6U, scale_count(400, options));
  ClusterRun run(report, options, shape);
  const double idle_node_mebibytes = measure_memory_mebibytes(run, "node");
  run.snapshot_all_volumes("older");
  run.start_traffic(shape.get_default_traffic(), run.get_disks());
  run.warm_up(scale_duration(kWarmUpDuration, options));
  run.measure_phase("idle", scale_duration(kPhaseDuration, options), run.get_disks());
  const Instant snapshot_start_time = run.mark_event("snapshots begin");
  const double snapshot_seconds = run.snapshot_all_volumes("middle");
  run.add_phase("snapshot", {snapshot_start_time, run.mark_event("snapshots acknowledged")},
                run.get_disks());
  const proto::ClusterStatus idle_status = run.get_latest_status();
  report.add_measurement("group_count", idle_status.group_count());
  const StormEvents events = run_storm_phase(run, options, SIGSTOP);
  if (events.fault_time && !std::isnan(events.snapshot_seconds)) {
    run.add_phase("storm_snapshot",
                  {*events.fault_time, *events.fault_time + from_seconds(events.snapshot_seconds)},
                  run.get_disks());
  }
  for (const std::string role : {"node", "gateway", "manager"}) {
    report.add_measurement(role + "_memory_mib", measure_memory_mebibytes(run, role));
    report.add_measurement(role + "_descriptor_count", measure_descriptor_count(run, role));
    report.add_measurement(role + "_cpu_seconds", run.sum_cpu_seconds(role));
  }
  report.add_measurement("rebuild_target_percent",
                         compute_rebuild_target_percent(idle_status, run.get_latest_status()));
  run.finish_run([&] {
    report.add_target("cold_start_seconds", run.measure_cold_start(), Bound::kAtMost, 60);
  });
  report_storm(report, run, events);

  report.add_target("snapshot_all_seconds", std::fmax(snapshot_seconds, events.snapshot_seconds),
                    Bound::kAtMost, 120);
  add_write_p99_target(report, "snapshot", "idle", 3);
  add_write_p99_target(report, "storm_snapshot", "idle", 3);
  add_write_p99_target(report, "storm", "idle", 1.25);
  add_p5_targets(report, "idle");
  report.add_target("idle_tcp_segments_per_request",
                    report.get_phase("idle").tcp_segments_per_request, Bound::kAtMost, 5.2);
  report.add_target("create_volumes_seconds", run.get_creation_seconds(), Bound::kBelow, 60);
  report.add_target("idle_node_memory_mib", idle_node_mebibytes, Bound::kBelow, 64);
  report_control_plane(report, run.get_history(), events.fault_time.value_or(Instant::max()));
}

}  // namespace steadydisk::bench
