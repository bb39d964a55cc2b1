#include "bench/database.h"

namespace steadydisk::bench {
namespace {

void report_log_writes(Report& report, const LoadRun& run, const std::string& name,
                       Interval interval, bool requires_checkpoint) {
  for (const auto& [maximum_kibibytes, limit_ms] : {std::pair{256U, 3.0}, {1024U, 10.0}}) {
    std::vector<float> latencies;
    std::vector<float> service_times;
    for (const Sample& sample : run.get_samples()) {
      const bool is_selected = sample.operation == Operation::kLogWriteInCheckpoint ||
                               (sample.operation == Operation::kLogWrite && !requires_checkpoint);
      if (is_selected && sample.size_bytes <= maximum_kibibytes << 10 &&
          sample.intended_time >= interval.start && sample.intended_time < interval.end) {
        latencies.push_back(sample.latency_ms);
        service_times.push_back(sample.latency_ms - sample.send_lag_ms);
      }
    }
    const std::string prefix = fmt::format("{}_log_{}_kib", name, maximum_kibibytes);
    const Distribution distribution = compute_distribution(std::move(latencies));
    report.add_measurement(prefix + "_count", static_cast<double>(distribution.count));
    report.add_measurement(prefix + "_p50_ms", distribution.p50);
    report.add_measurement(prefix + "_service_p99_ms",
                           compute_distribution(std::move(service_times)).p99);
    report.add_target(prefix + "_p99_ms", distribution.p99, Bound::kAtMost, limit_ms);
  }
}

}  // namespace

void start_database_traffic(LoadRun& run, const DatabaseTraffic& traffic, DiskRange disks) {
  run.start_traffic(traffic, disks);
  run.start_traffic(
      ClosedLoopTraffic{.write_fraction = 0, .request_bytes = 1 << 20, .is_sequential = true},
      disks);
}

void report_databases(Report& report, const LoadRun& run, DiskRange disks,
                      const std::vector<std::string>& phase_names) {
  const Interval interval{report.get_phase(phase_names.front()).interval.start,
                          report.get_phase(phase_names.back()).interval.end};
  report.add_measurement("scan_mb_per_second",
                         summarize_phase("scan", run.get_samples(), interval, disks).read_bytes /
                             interval.get_seconds() / 1e6);
  for (const std::string& name : phase_names) {
    report_log_writes(report, run, name, report.get_phase(name).interval,
                      /*requires_checkpoint=*/false);
  }
  report_log_writes(report, run, "checkpoint", interval, /*requires_checkpoint=*/true);
}

}  // namespace steadydisk::bench
