#include "bench/external_load.h"

#include <algorithm>
#include <numeric>

#include "bench/database.h"
#include "bench/harness/host.h"
#include "bench/harness/load_run.h"
#include "bench/report/second_histograms.h"

namespace steadydisk::bench {
namespace {

// Samples exist twice while they are merged. A closed loop's rate is not known in advance.
uint64_t estimate_memory_bytes(const ExternalLoadOptions& options) {
  Duration duration = options.warm_up_duration;
  for (const auto& phase : options.phases) {
    duration += phase.duration;
  }
  return options.queue_depth ? 0 : options.iops * to_seconds(duration) * 2 * sizeof(Sample);
}

TrafficPattern make_traffic(const ExternalLoadOptions& options) {
  if (options.queue_depth) {
    return ClosedLoopTraffic{.queue_depth = *options.queue_depth,
                             .write_fraction = options.write_fraction,
                             .request_bytes = options.request_bytes};
  }
  return OpenLoopTraffic{.requests_per_second = options.iops,
                         .write_fraction = options.write_fraction,
                         .request_bytes = options.request_bytes};
}

DiskOptions make_disk_options(const ExternalLoadOptions& options) {
  return {.unit_bytes = std::gcd(options.request_bytes, 4096U),
          .minimum_size_bytes = options.request_bytes,
          .maximum_size_bytes = options.maximum_size_bytes,
          .write_log_directory = options.write_log_directory,
          .snapshot_interval = options.snapshot_interval};
}

}  // namespace

void run_external_load(Report& report, const ExternalLoadOptions& options) {
  report.setup = {{"seed", options.seed},
                  {"disk_count", options.uris.size()},
                  {"request_bytes", options.request_bytes},
                  {"write_fraction", options.write_fraction},
                  {"load_thread_count", options.thread_count}};
  if (options.queue_depth) {
    report.setup["queue_depth"] = *options.queue_depth;
  } else {
    report.setup["offered_iops"] = options.iops;
  }
  report.details["uris"] = options.uris;
  if (options.database_count >= options.uris.size()) {
    report.correctness.add_failure(
        fmt::format("--database-disks={} must be below the number of URIs, which is {}",
                    options.database_count, options.uris.size()));
    return;
  }
  LoadRun run(report, options.thread_count, options.seed);
  run.check_result(check_available_memory(estimate_memory_bytes(options)));
  const auto first_database = options.uris.end() - options.database_count;
  const DiskRange disks =
      run.add_disks({options.uris.begin(), first_database}, make_disk_options(options));
  DiskOptions database_options = kDatabaseDiskOptions;
  database_options.maximum_size_bytes = options.maximum_size_bytes;
  const DiskRange databases =
      options.database_count == 0
          ? DiskRange()
          : run.add_disks({first_database, options.uris.end()}, database_options);
  run.start_traffic(make_traffic(options), disks);
  start_database_traffic(run, {}, databases);
  if (options.warm_up_duration > 0s) {
    run.warm_up(options.warm_up_duration);
  }
  const Instant start_time = get_time();
  for (const auto& phase : options.phases) {
    run.measure_phase(phase.name, phase.duration, disks);
  }
  const Interval measured_interval{start_time, get_time()};
  run.stop_traffic();
  run.drain_traffic();
  if (options.write_log_directory.empty()) {
    run.verify_disks({0, disks.count + databases.count}, "verifying disks");
  }
  run.finish_run(disks);
  if (databases.count > 0) {
    std::vector<std::string> phase_names(options.phases.size());
    std::ranges::transform(options.phases, phase_names.begin(), &ExternalLoadOptions::Phase::name);
    report_databases(report, run, databases, phase_names);
  }
  report.details["seconds"] =
      encode_second_histograms(report, run.get_samples(), measured_interval, disks);
}

void run_external_verification(Report& report, const ExternalLoadOptions& options) {
  report.setup = {{"disk_count", options.uris.size()}};
  LoadRun run(report, options.thread_count, options.seed);
  const DiskRange disks = run.connect_disks(options.uris, make_disk_options(options));
  if (!run.get_generator().is_fully_written(disks)) {
    run.abort_run(fmt::format("--write-log {} does not cover all {} exports",
                              options.write_log_directory, disks.count));
  }
  run.verify_disks(disks, "verifying disks");
  run.finish_run(disks);
}

}  // namespace steadydisk::bench
