#include "bench/scenarios.h"
#include "bench/storm.h"

namespace steadydisk::bench {

void run_rebuild(Report& report, const BenchOptions& options) {
  // Each node has the storm's load and rebuilds as much. Without stalls, a slow node and snapshots,
  // all that the rebuild adds to the latency is due to its pacing.
  ClusterRun run(report, options,
                 scale_shape({.node_count = 6,
                              .capacity_bytes = 2 * kGiB,
                              .device_profile = "nvme",
                              .gateway_count = 2,
                              .disk_count = 160,
                              .disk_bytes = 16 * kMiB,
                              .iops = make_storm_shape().iops / 2,
                              .thread_count = 2},
                             options));
  run.start_traffic(run.get_shape().get_default_traffic(), run.get_disks());
  run.warm_up(scale_duration(2s, options));
  run.measure_phase("idle", scale_duration(4s, options), run.get_disks());

  const uint64_t initial_bytes = run.get_latest_sample().rebuild_received_bytes;
  const Instant fault_time = run.mark_event("node-2 killed");
  run.signal_node("node-2", SIGKILL);
  wait_for_rebuild_start(run, initial_bytes);
  const Instant start_time = run.mark_event("rebuild started");
  run.wait_for_redundancy(1);
  run.add_phase("rebuild", {start_time, run.mark_event("redundancy restored")}, run.get_disks());
  run.measure_phase("rebuilt", scale_duration(3s, options), run.get_disks());
  run.finish_run();

  report_rebuild(report, run, fault_time);
  add_write_p99_target(report, "rebuild", "idle", 1.25);
}

}  // namespace steadydisk::bench
