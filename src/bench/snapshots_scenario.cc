#include "bench/scenarios.h"
#include "bench/storm.h"

namespace steadydisk::bench {
namespace {

constexpr DiskRange kBusiestDisk{0, 1};

void wait_for_reclamation(ClusterRun& run) {
  const ClusterShape& shape = run.get_shape();
  const double live_bytes = 3.0 * shape.disk_count * shape.disk_bytes;
  run.begin_step("waiting for deleted snapshots to be reclaimed");
  if (!run.wait_until([&] { return run.get_latest_sample().used_bytes < 1.02 * live_bytes; },
                      get_time() + 3min)) {
    run.abort_run(fmt::format("deleted snapshots were not reclaimed: used_bytes={}, expected {}",
                              run.get_latest_sample().used_bytes, live_bytes));
  }
}

void measure_serial_reads(ClusterRun& run, const std::string& name, DiskRange disk,
                          Duration duration) {
  run.stop_traffic();
  run.drain_traffic();
  run.start_traffic(ClosedLoopTraffic{.write_fraction = 0}, disk);
  run.measure_phase(name, duration, disk);
}

}  // namespace

void run_snapshots(Report& report, const BenchOptions& options) {
  const Duration duration = scale_duration(kPhaseDuration / 2, options);
  ClusterRun run(report, options, scale_shape(make_storm_shape(), options));
  run.start_traffic(run.get_shape().get_default_traffic(), run.get_disks());
  run.warm_up(scale_duration(kWarmUpDuration, options));
  const Interval before = run.measure_phase("no_snapshot", duration, run.get_disks());
  run.add_phase("busy_disk_no_snapshot", before, kBusiestDisk);
  run_idle_phase(run, options);
  const StormEvents events = run_storm_phase(run, options, std::nullopt);
  run.await_request(run.begin_deleting_snapshots("newer"));
  wait_for_reclamation(run);

  const uint32_t snapshot_count = scale_count(1000, options);
  const Instant start_time = run.mark_event(fmt::format("{} snapshots of disk-0", snapshot_count));
  for (uint32_t index = 0; index < snapshot_count; ++index) {
    run.snapshot_volume(0, fmt::format("serial-{}", index), /*is_verified=*/index % 100 == 0);
  }
  const double serial_seconds =
      run.is_aborted() ? kNotMeasured : to_seconds(get_time() - start_time);
  run.measure_phase("busy_disk_many_snapshots", duration, kBusiestDisk);
  const DiskRange snapshots = run.open_snapshots();
  measure_serial_reads(run, "read_volume", kBusiestDisk, duration / 3);
  measure_serial_reads(run, "read_oldest_snapshot", {snapshots.first_index, 1}, duration / 3);
  run.finish_run();

  report_storm(report, run, events);
  report.add_measurement("serial_snapshot_count", snapshot_count);
  report.add_measurement("serial_snapshot_seconds", serial_seconds);
  const PhaseSummary none = report.get_phase("busy_disk_no_snapshot");
  const PhaseSummary many = report.get_phase("busy_disk_many_snapshots");
  report.add_target("after_to_before_device_bytes_ratio",
                    report.get_phase("storm").device_bytes_per_client_byte /
                        report.get_phase("no_snapshot").device_bytes_per_client_byte,
                    Bound::kAtMost, 1.1);
  report.add_target("many_to_no_snapshots_write_p99_ratio", many.writes.p99 / none.writes.p99,
                    Bound::kAtMost, 1.1);
  report.add_target("many_to_no_snapshots_read_p99_ratio", many.reads.p99 / none.reads.p99,
                    Bound::kAtMost, 1.1);
  report.add_target("oldest_snapshot_to_volume_read_mean_ratio",
                    report.get_phase("read_oldest_snapshot").reads.mean /
                        report.get_phase("read_volume").reads.mean,
                    Bound::kAtMost, 1.5);
}

}  // namespace steadydisk::bench
