#include <array>

#include "bench/harness/host.h"
#include "bench/scenarios.h"
#include "bench/storm.h"

namespace steadydisk::bench {
namespace {

struct Workload {
  std::string_view name;
  uint32_t disk_count;
  ClosedLoopTraffic traffic;
};

constexpr std::array<Workload, 6> kWorkloads = {{
    {"serial_write", 1, {.write_fraction = 1}},
    {"serial_read", 1, {.write_fraction = 0}},
    {"peak", 12, {.queue_depth = 32}},
    {"one_disk", 1, {.queue_depth = 128}},
    {"sequential_write",
     12,
     {.queue_depth = 4, .write_fraction = 1, .request_bytes = kMiB, .is_sequential = true}},
    {"sequential_read",
     12,
     {.queue_depth = 4, .write_fraction = 0, .request_bytes = kMiB, .is_sequential = true}},
}};

// The limits derive from the figures recorded for Ceph and Vitastor; see docs/benchmarks.md.
struct Medium {
  std::string_view name;
  bool is_on_disk;
  double serial_write_mean_ms;
  double serial_read_p50_ms;
  double peak_iops;
};
constexpr Medium kTmpfs{"tmpfs", false, 0.49 / 2, 0.30 / 2, 4 * 73'000};
constexpr Medium kDisk{"disk", true, 0.90 / 2, 0.26 / 2, 2 * 20'700};
constexpr double kTmpfsIopsPerNodeCore = 4 * 8'940;
constexpr double kTmpfsOneDiskIops = 100'000;

void measure_medium(Report& report, const BenchOptions& options, const Medium& medium) {
  const auto format_name = [&](std::string_view name) {
    return fmt::format("{}_{}", medium.name, name);
  };
  ClusterShape shape = make_peer_shape();
  shape.is_on_disk = medium.is_on_disk;
  shape.iops = 0;
  shape.thread_count = 6;
  ClusterRun run(report, options, scale_shape(shape, options));
  double peak_node_cores = kNotMeasured;
  for (const Workload& workload : kWorkloads) {
    const DiskRange disks{0, workload.disk_count};
    run.start_traffic(workload.traffic, disks);
    run.sleep_until(get_time() + scale_duration(1s, options));
    const double node_seconds = run.sum_cpu_seconds("node");
    const double gateway_seconds = run.sum_cpu_seconds("gateway");
    const std::string name = format_name(workload.name);
    const double seconds =
        run.measure_phase(name, scale_duration(10s, options), disks).get_seconds();
    const double node_cores = (run.sum_cpu_seconds("node") - node_seconds) / seconds;
    report.add_measurement(name + "_node_cores", node_cores);
    report.add_measurement(name + "_gateway_cores",
                           (run.sum_cpu_seconds("gateway") - gateway_seconds) / seconds);
    if (workload.name == "peak") {
      peak_node_cores = node_cores;
    }
    run.stop_traffic();
    run.drain_traffic();
  }
  run.finish_run();

  const auto get_phase = [&](std::string_view name) { return report.get_phase(format_name(name)); };
  for (const std::string name : {"sequential_write", "sequential_read"}) {
    report.add_measurement(format_name(name + "_mb_per_second"), get_phase(name).iops * kMiB / 1e6);
  }
  const double iops_per_core = get_phase("peak").iops / peak_node_cores;
  report.add_measurement(format_name("iops_per_node_core"), iops_per_core);
  report.add_target(format_name("serial_write_mean_ms"), get_phase("serial_write").writes.mean,
                    Bound::kAtMost, medium.serial_write_mean_ms);
  report.add_target(format_name("serial_read_p50_ms"), get_phase("serial_read").reads.p50,
                    Bound::kAtMost, medium.serial_read_p50_ms);
  report.add_target(format_name("peak_iops"), get_phase("peak").iops, Bound::kAtLeast,
                    medium.peak_iops);
  if (!medium.is_on_disk) {
    report.add_target(format_name("iops_per_node_core"), iops_per_core, Bound::kAtLeast,
                      kTmpfsIopsPerNodeCore);
    report.add_target(format_name("one_disk_iops"), get_phase("one_disk").iops, Bound::kAtLeast,
                      kTmpfsOneDiskIops);
  }
}

}  // namespace

void run_speed(Report& report, const BenchOptions& options) {
  if (options.directory) {
    measure_medium(report, options, is_on_tmpfs(*options.directory) ? kTmpfs : kDisk);
    return;
  }
  measure_medium(report, options, kDisk);
  measure_medium(report, options, kTmpfs);
}

}  // namespace steadydisk::bench
