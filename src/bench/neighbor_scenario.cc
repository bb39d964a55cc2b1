#include "bench/scenarios.h"
#include "bench/storm.h"

namespace steadydisk::bench {
namespace {

constexpr double kSparseIops = 50;

// Replaces all traffic. Adds the phase with_`name` for the shape's disks, which get `iops`, and the
// phase `name` for `neighbors`.
void measure_neighbors(ClusterRun& run, const std::string& name, Duration duration, double iops,
                       DiskRange neighbors, double write_fraction) {
  run.stop_traffic();
  run.drain_traffic();
  if (iops > 0) {
    run.start_traffic(OpenLoopTraffic{.requests_per_second = iops}, run.get_disks());
  }
  run.start_traffic(ClosedLoopTraffic{.queue_depth = 16,
                                      .write_fraction = write_fraction,
                                      .request_bytes = kMiB,
                                      .is_sequential = true},
                    neighbors);
  run.add_phase(name, run.measure_phase("with_" + name, duration, run.get_disks()), neighbors);
}

double get_neighbor_rate(const Report& report, const std::string& name) {
  const PhaseSummary phase = report.get_phase(name);
  return (phase.written_bytes + phase.read_bytes) / phase.interval.get_seconds() / 1e6;
}

}  // namespace

void run_neighbor(Report& report, const BenchOptions& options) {
  ClusterRun run(report, options, scale_shape(make_storm_shape(), options));
  const DiskRange neighbors =
      run.add_volumes(2, run.get_shape().disk_bytes, {.has_dedicated_thread = true});
  run.start_traffic(run.get_shape().get_default_traffic(), run.get_disks());
  run_idle_phase(run, options);
  const Duration duration = scale_duration(kPhaseDuration, options);
  measure_neighbors(run, "neighbors", duration, run.get_shape().iops, neighbors, 1);
  measure_neighbors(run, "reading_neighbors", duration, run.get_shape().iops, neighbors, 0);
  // A rate needs fewer samples than a p99.
  measure_neighbors(run, "neighbors_50_iops", duration / 3, kSparseIops, neighbors, 1);
  measure_neighbors(run, "neighbors_alone", duration / 3, 0, neighbors, 1);
  run.finish_run();

  for (const std::string name : {"neighbors", "reading_neighbors"}) {
    const std::string phase = "with_" + name;
    add_write_p99_target(report, phase, "idle", 1.5);
    report.add_target(phase + "_to_idle_read_p99_ratio",
                      report.get_phase(phase).reads.p99 / report.get_phase("idle").reads.p99,
                      Bound::kAtMost, 1.5);
    report.add_target(name + "_mb_per_second", get_neighbor_rate(report, name), Bound::kAtLeast,
                      500);
  }
  for (const std::string name : {"neighbors_50_iops", "neighbors_alone"}) {
    report.add_measurement(name + "_mb_per_second", get_neighbor_rate(report, name));
  }
  report.add_target("neighbors_50_iops_to_alone_rate_percent",
                    100 * get_neighbor_rate(report, "neighbors_50_iops") /
                        get_neighbor_rate(report, "neighbors_alone"),
                    Bound::kAtLeast, 70);
}

}  // namespace steadydisk::bench
