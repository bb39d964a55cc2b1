#include <array>

#include "bench/harness/host.h"
#include "bench/harness/peer_run.h"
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

constexpr Duration kWarmUpDuration = 1s;
constexpr Duration kWorkloadDuration = 10s;
constexpr double kTmpfsOneDiskIops = 265'000;  // One gateway serves it.

// The figures of one system that the targets compare.
struct SpeedFigures {
  double serial_write_mean_ms = kNotMeasured;
  double serial_read_p50_ms = kNotMeasured;
  double peak_iops = kNotMeasured;
  double iops_per_core = kNotMeasured;
  double sequential_write_mb_per_second = kNotMeasured;
  double sequential_read_mb_per_second = kNotMeasured;

  double& get_sequential_rate(const Workload& workload) {
    return workload.traffic.write_fraction > 0 ? sequential_write_mb_per_second
                                               : sequential_read_mb_per_second;
  }
};

// The peers' figures are the recorded ones of docs/reference/benchmarks.md, until this run measures
// them.
struct Medium {
  std::string_view name;
  bool is_on_disk;
  SpeedFigures vitastor;
  SpeedFigures ceph;
};
constexpr Medium kTmpfs{"tmpfs", false, {0.49, 0.30, 73'000, 8'940}, {3.18, 1.11, 21'800, 1'100}};
constexpr Medium kDisk{
    "disk", true, {0.90, 0.26, 9'000, 3'060}, {4.20, 1.24, 20'700, 1'020, 556, 2'240}};

double compute_megabytes_per_second(const Workload& workload, double iops) {
  return iops * workload.traffic.request_bytes / 1e6;
}

SpeedFigures measure_product(Report& report, const BenchOptions& options, const ClusterShape& shape,
                             std::string_view prefix) {
  const auto format_name = [&](std::string_view name) {
    return fmt::format("{}_{}", prefix, name);
  };
  ClusterRun run(report, options, shape);
  double peak_node_cores = kNotMeasured;
  for (const Workload& workload : kWorkloads) {
    const DiskRange disks{0, workload.disk_count};
    run.start_traffic(workload.traffic, disks);
    run.sleep_until(get_time() + scale_duration(kWarmUpDuration, options));
    const double node_seconds = run.sum_cpu_seconds("node");
    const double gateway_seconds = run.sum_cpu_seconds("gateway");
    const std::string name = format_name(workload.name);
    const double seconds =
        run.measure_phase(name, scale_duration(kWorkloadDuration, options), disks).get_seconds();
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
  const double peak_iops = get_phase("peak").iops;
  SpeedFigures figures{get_phase("serial_write").writes.mean, get_phase("serial_read").reads.p50,
                       peak_iops, peak_iops / peak_node_cores};
  for (const Workload& workload : kWorkloads) {
    if (workload.traffic.is_sequential) {
      const double rate = compute_megabytes_per_second(workload, get_phase(workload.name).iops);
      figures.get_sequential_rate(workload) = rate;
      report.add_measurement(format_name(workload.name) + "_mb_per_second", rate);
    }
  }
  report.add_measurement(format_name("iops_per_node_core"), figures.iops_per_core);
  return figures;
}

Result<SpeedFigures> measure_peer_workloads(Report& report, const BenchOptions& options,
                                            const PeerRun& run, std::string_view prefix) {
  SpeedFigures figures;
  for (const Workload& workload : kWorkloads) {
    const auto result = run.measure_traffic(workload.traffic, workload.disk_count,
                                            scale_duration(kWarmUpDuration, options),
                                            scale_duration(kWorkloadDuration, options));
    if (!result) {
      return tl::unexpected(result.error());
    }
    const auto add_measurement = [&](std::string_view unit, double value) {
      report.add_measurement(fmt::format("{}_{}_{}", prefix, workload.name, unit), value);
      return value;
    };
    if (workload.name == "serial_write") {
      figures.serial_write_mean_ms = add_measurement("mean_ms", result->write_mean_ms);
    } else if (workload.name == "serial_read") {
      figures.serial_read_p50_ms = add_measurement("p50_ms", result->read_p50_ms);
    } else if (workload.name == "peak") {
      figures.peak_iops = add_measurement("iops", result->iops);
      figures.iops_per_core = add_measurement("iops_per_core", result->iops / result->daemon_cores);
    } else if (workload.traffic.is_sequential) {
      figures.get_sequential_rate(workload) =
          add_measurement("mb_per_second", compute_megabytes_per_second(workload, result->iops));
    } else {
      add_measurement("iops", result->iops);
    }
  }
  return figures;
}

void measure_peers(Report& report, const BenchOptions& options, const ClusterShape& shape,
                   Medium& medium) {
  for (const auto& [name, driver_path] : options.peer_drivers) {
    if (!report.is_correct()) {
      return;
    }
    const std::string prefix = fmt::format("{}_{}", medium.name, name);
    ProgressDisplay(report.start_time).begin_step("measuring " + prefix, {});
    PeerRun run(driver_path);
    const auto figures =
        run.start_cluster(get_parent_directory(shape, options), shape).and_then([&] {
          return measure_peer_workloads(report, options, run, prefix);
        });
    if (!figures) {
      report.correctness.add_failure(figures.error().message);
    } else if (name == "vitastor" || name == "ceph") {
      (name == "ceph" ? medium.ceph : medium.vitastor) = *figures;
    }
    if (const auto result = run.stop_cluster(); !result) {
      report.correctness.add_failure(result.error().message);
    }
  }
}

void measure_medium(Report& report, const BenchOptions& options, Medium medium) {
  ClusterShape shape = make_peer_shape();
  shape.is_on_disk = medium.is_on_disk;
  shape.iops = 0;
  shape.thread_count = 6;
  shape = scale_shape(shape, options);
  const SpeedFigures product = measure_product(report, options, shape, medium.name);
  measure_peers(report, options, shape, medium);

  const auto add_target = [&](std::string_view name, double value, Bound bound, double limit) {
    report.add_target(fmt::format("{}_{}", medium.name, name), value, bound, limit);
  };
  add_target("serial_write_mean_ms", product.serial_write_mean_ms, Bound::kAtMost,
             medium.vitastor.serial_write_mean_ms / 2);
  add_target("peak_iops", product.peak_iops, Bound::kAtLeast,
             medium.is_on_disk ? 3 * medium.ceph.peak_iops : 4 * medium.vitastor.peak_iops);
  if (medium.is_on_disk) {
    add_target("sequential_write_mb_per_second", product.sequential_write_mb_per_second,
               Bound::kAtLeast, medium.ceph.sequential_write_mb_per_second);
    add_target("sequential_read_mb_per_second", product.sequential_read_mb_per_second,
               Bound::kAtLeast, medium.ceph.sequential_read_mb_per_second);
  } else {
    add_target("iops_per_node_core", product.iops_per_core, Bound::kAtLeast,
               4 * medium.vitastor.iops_per_core);
    add_target("one_disk_iops", report.get_phase("tmpfs_one_disk").iops, Bound::kAtLeast,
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
