#include <atomic>
#include <thread>

#include "backup/process_environment.h"
#include "backup/stream_file.h"
#include "bench/scenarios.h"
#include "bench/storm.h"

namespace steadydisk::bench {
namespace {

constexpr uint32_t kExporterCount = 4;
constexpr const char* kSnapshotName = "backup";

struct ExportLoad {
  ClientConfig config;
  uint32_t disk_count = 0;
  std::atomic<uint32_t> export_count = 0;
  std::atomic<uint64_t> data_bytes = 0;
};

// Makes full exports of one disk after another, and discards the streams.
Result<> run_exporter(ExportLoad& load, const std::stop_token& stop) {
  const backup::File sink(std::fopen("/dev/null", "we"));
  return backup::run_in_environment(
      load.config, [](auto&&...) {},
      [&](const auto& environment) {
        Result<> result;
        while (result && !stop.stop_requested()) {
          const std::string volume = fmt::format("disk-{}", load.export_count++ % load.disk_count);
          backup::StreamWriter writer(sink.get());
          result = backup::SnapshotReader::open_snapshot(environment, volume, kSnapshotName, "")
                       .and_then([&](const auto& reader) { return reader->write_stream(writer); });
          load.data_bytes += writer.get_position().data_bytes;
        }
        return result;
      });
}

}  // namespace

void run_export(Report& report, const BenchOptions& options) {
  ClusterRun run(report, options, scale_shape(make_storm_shape(), options));
  run.snapshot_all_volumes(kSnapshotName);
  run.start_traffic(run.get_shape().get_default_traffic(), run.get_disks());
  run_idle_phase(run, options);

  ExportLoad load{run.get_client_config(), run.get_shape().disk_count};
  std::array<Result<>, kExporterCount> results;
  {
    std::vector<std::jthread> exporters;
    exporters.reserve(results.size());
    for (Result<>& result : results) {
      exporters.emplace_back(
          [&](const std::stop_token& stop) { result = run_exporter(load, stop); });
    }
    const Interval interval =
        run.measure_phase("with_exports", scale_duration(kPhaseDuration, options), run.get_disks());
    report.add_measurement("export_mb_per_second",
                           static_cast<double>(load.data_bytes) / interval.get_seconds() / 1e6);
  }
  for (const Result<>& result : results) {
    run.check_result(result);
  }
  run.finish_run();

  add_write_p99_target(report, "with_exports", "idle", 3);
  report.add_target("with_exports_to_idle_read_p99_ratio",
                    report.get_phase("with_exports").reads.p99 / report.get_phase("idle").reads.p99,
                    Bound::kAtMost, 3);
}

}  // namespace steadydisk::bench
