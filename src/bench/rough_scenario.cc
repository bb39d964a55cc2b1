#include <algorithm>
#include <cmath>

#include "bench/fault_injector.h"
#include "bench/harness/cpu_pinning.h"
#include "bench/scenarios.h"
#include "bench/storm.h"

namespace steadydisk::bench {
namespace {

constexpr double kDefaultLossProbability = 0.001;
constexpr uint32_t kDiscardedDiskCount = 2;
constexpr uint64_t kDiscardedDiskBytes = kGiB;
constexpr double kRewriteBytesPerSecond = 50e6;

ClusterShape make_rough_shape() {
  ClusterShape shape = make_storm_shape();
  shape.phase_duration = 60s;
  // Three copies of the discarded disks and of one snapshot, so that the cluster is no fuller.
  shape.capacity_bytes += 3 * 2 * kDiscardedDiskBytes * kDiscardedDiskCount / shape.node_count;
  return shape;
}

std::vector<std::string> list_host_names(const ClusterShape& shape) {
  std::vector<std::string> names;
  for (const auto& [role, count] :
       {std::pair{"node", shape.node_count}, {"gateway", shape.gateway_count}}) {
    for (uint32_t index = 0; index < count; ++index) {
      names.push_back(fmt::format("{}-{}", role, index));
    }
  }
  return names;
}

void start_discards(ClusterRun& run, const BenchOptions& options) {
  const uint64_t size_bytes = scale_count(kDiscardedDiskBytes / kMiB, options) * kMiB;
  run.start_traffic(
      DiscardTraffic{.write_bytes_per_second = options.scale * kRewriteBytesPerSecond},
      run.add_volumes(kDiscardedDiskCount, size_bytes, {.has_dedicated_thread = true}));
}

void report_packets(Report& report, ClusterRun& run, const RoutedNetwork& network) {
  const Result<PacketCounts> counts = network.count_packets();
  if (!run.check_result(counts)) {
    return;
  }
  report.add_measurement("packet_count", counts->total_count);
  report.add_measurement("lost_packet_percent", 100.0 * counts->lost_count / counts->total_count);
  if (counts->oversized_count > 0) {
    run.abort_run(fmt::format("{} packets exceeded the MTU", counts->oversized_count));
  }
}

void report_faults(Report& report, const ClusterRun& run, std::vector<InjectedFault> faults) {
  for (const Sample& sample : run.get_samples()) {
    if (sample.operation == Operation::kDiscard) {
      faults.push_back(
          {"discard",
           fmt::format("disk-{}", uint32_t{sample.disk_index}),
           {sample.intended_time, sample.intended_time + from_seconds(sample.latency_ms / 1e3)}});
    }
  }
  for (const char* kind : {"pause", "stall", "black_hole", "discard"}) {
    report.add_measurement(fmt::format("{}_count", kind),
                           std::ranges::count(faults, kind, &InjectedFault::kind));
  }
  report_late_requests(report, run.get_samples(), report.get_phase("total").interval,
                       run.get_disks(), std::move(faults));
}

void add_targets(Report& report, const ClusterRun& run, bool has_only_loss) {
  const PhaseSummary total = report.get_phase("total");
  const Interval rebuild = report.get_phase("rebuild").interval;
  const auto find_degradation = [&](Interval interval) {
    return run.get_history().get_longest_nonzero_seconds(&StatusSample::degraded_group_count,
                                                         interval);
  };
  const double degraded_seconds = std::max(find_degradation({total.interval.start, rebuild.start}),
                                           find_degradation({rebuild.end, total.interval.end}));
  report.add_target("late_writes_per_million", total.late_writes_per_million, Bound::kAtMost,
                    has_only_loss ? 100 : 10);
  if (has_only_loss) {
    report.add_target("late_reads_per_million", total.late_reads_per_million, Bound::kAtMost, 100);
    report.add_measurement("longest_degradation_seconds", degraded_seconds);
    return;
  }
  report.add_measurement("late_reads_per_million", total.late_reads_per_million);
  report.add_target("longest_write_ms", total.writes.maximum, Bound::kAtMost, 50);
  report.add_target("longest_read_ms", total.reads.maximum, Bound::kAtMost, 50);
  report.add_target("longest_degradation_seconds", degraded_seconds, Bound::kAtMost, 2);
  add_p5_targets(report, "idle");
}

}  // namespace

void run_rough(Report& report, const BenchOptions& options) {
  ClusterShape shape = scale_shape(make_rough_shape(), options);
  const auto network =
      RoutedNetwork::create_network(list_host_names(shape), options.congestion_control);
  if (!network) {
    report.correctness.add_failure(network.error().message);
    return;
  }
  shape.hosts = network->get_cluster_hosts();
  const bool has_only_loss = options.loss_probability.has_value();
  const double loss_probability = options.loss_probability.value_or(kDefaultLossProbability);
  const Duration phase_duration = scale_duration(shape.phase_duration, options);
  ClusterRun run(report, options, shape);
  report.setup["loss_percent"] = 100 * loss_probability;
  report.setup["congestion_control"] = network->get_congestion_control().value_or("unknown");
  if (!has_only_loss) {
    start_discards(run, options);
  }
  const DaemonPinning pinning(report, options, run);
  run.snapshot_all_volumes("older");
  run.start_traffic(shape.get_default_traffic(), run.get_disks());
  std::optional<FaultInjector> injector;
  if (run.check_result(network->set_loss(loss_probability)) && !has_only_loss) {
    injector.emplace(run, *network, options.seed);
  }
  const Duration warm_up_duration = scale_duration(kWarmUpDuration, options);
  if (injector) {
    const Instant idle_time = get_time() + warm_up_duration;
    injector->schedule_stall({idle_time, idle_time + phase_duration});
  }
  run.warm_up(warm_up_duration);
  const Interval idle = run.measure_phase("idle", phase_duration, run.get_disks());
  if (injector) {
    injector->exclude_node(get_victim(options));
    injector->schedule_stall({get_time(), get_time() + phase_duration});
  }
  const StormEvents events = run_storm_phase(run, options, SIGSTOP);
  std::vector<InjectedFault> faults;
  if (injector) {
    run.check_result(injector->stop_injection().map([&](auto list) { faults = std::move(list); }));
  }
  if (events.fault_time) {
    run.add_phase("total", {idle.start, *events.fault_time + phase_duration}, run.get_disks());
  }
  run.stop_traffic();
  report_packets(report, run, *network);
  run.check_result(network->set_loss(0));
  run.finish_run();

  for (PhaseSummary& phase : report.phases) {
    phase.tcp_segments_per_request = kNotMeasured;  // It covers only the control host.
  }
  report_storm(report, run, events);
  if (events.fault_time) {
    // Until the manager has replaced the node's copies, its groups have two voters.
    faults.push_back({"failure", get_victim(options), report.get_phase("rebuild").interval});
  }
  report_faults(report, run, std::move(faults));
  add_targets(report, run, has_only_loss);
}

}  // namespace steadydisk::bench
