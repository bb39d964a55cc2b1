#include "bench/scenarios.h"
#include "bench/storm.h"

namespace steadydisk::bench {

void run_neighbor(Report& report, const BenchOptions& options) {
  ClusterRun run(report, options, scale_shape(make_storm_shape(), options));
  const DiskRange neighbors =
      run.add_volumes(2, run.get_shape().disk_bytes, {.has_dedicated_thread = true});
  run.start_traffic(run.get_shape().get_default_traffic(), run.get_disks());
  run_idle_phase(run, options);
  run.start_traffic(
      ClosedLoopTraffic{
          .queue_depth = 16, .write_fraction = 1, .request_bytes = kMiB, .is_sequential = true},
      neighbors);
  const Interval interval =
      run.measure_phase("with_neighbors", scale_duration(kPhaseDuration, options), run.get_disks());
  run.add_phase("neighbors", interval, neighbors);
  run.finish_run();

  report.add_measurement("neighbors_mb_per_second", report.get_phase("neighbors").written_bytes /
                                                        interval.get_seconds() / 1e6);
  add_write_p99_target(report, "with_neighbors", "idle", 1.5);
  report.add_target(
      "with_neighbors_to_idle_read_p99_ratio",
      report.get_phase("with_neighbors").reads.p99 / report.get_phase("idle").reads.p99,
      Bound::kAtMost, 1.5);
}

}  // namespace steadydisk::bench
