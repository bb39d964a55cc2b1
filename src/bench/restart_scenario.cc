#include "bench/scenarios.h"
#include "bench/storm.h"

namespace steadydisk::bench {
namespace {

// Longer than the manager's failure detection, as the restart of a full-size store is.
constexpr Duration kDowntime = 2s;

// The procedure of docs/operations/nodes.md.
void restart_in_maintenance(ClusterRun& run, const std::string& name) {
  change_node(run, name, proto::ChangeNodes::START_MAINTENANCE);
  const Instant stop_time = run.mark_event(name + " stopped");
  run.stop_node(name);
  run.sleep_until(stop_time + kDowntime);
  run.restart_node(name);
  run.wait_for_redundancy(0);
  change_node(run, name, proto::ChangeNodes::RESUME);
}

}  // namespace

void run_restart(Report& report, const BenchOptions& options) {
  ClusterRun run(report, options, scale_shape(make_storm_shape(), options));
  run.start_traffic(run.get_shape().get_default_traffic(), run.get_disks());
  run_idle_phase(run, options);

  const uint32_t restart_count =
      std::min(run.get_shape().node_count, scale_count(4 * run.get_shape().node_count, options));
  run.begin_step(fmt::format("{} restarts", restart_count));
  const Instant start_time = get_time();
  for (uint32_t index = 0; index < restart_count; ++index) {
    restart_in_maintenance(run, fmt::format("node-{}", index));
  }
  const Interval interval{start_time, get_time()};
  run.add_phase("restarts", interval, run.get_disks());
  run.finish_run();

  report.add_measurement("seconds_per_restart", interval.get_seconds() / restart_count);
  add_write_p99_target(report, "restarts", "idle", 3);
}

}  // namespace steadydisk::bench
