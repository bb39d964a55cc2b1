#pragma once

#include <csignal>
#include <optional>
#include <string>

#include "bench/harness/cluster_run.h"

// The setup, the events and the figures that the storm scenarios share.
namespace steadydisk::bench {

inline constexpr Duration kWarmUpDuration = 10s;
inline constexpr const char* kHealthyVictim = "node-2";

// Both are unscaled.
ClusterShape make_storm_shape();
ClusterShape make_peer_shape();

struct StormEvents {
  std::optional<Instant> fault_time;
  double snapshot_seconds = kNotMeasured;
  double deletion_seconds = kNotMeasured;
};

struct RebuildSummary {
  double seconds = kNotMeasured;  // From the fault until no group is degraded.
  double megabytes_per_second = kNotMeasured;
  double survivor_megabytes_per_second = kNotMeasured;
};

// The node that fails in run_storm_phase().
std::string get_victim(const BenchOptions& options);

// Snapshots all disks, warms up and measures the phase `name`. The traffic is already running.
void run_idle_phase(ClusterRun& run, const BenchOptions& options, const std::string& name = "idle");

// Follows run_idle_phase(). Sends `fault_signal` to one node for good, snapshots all disks and
// deletes the older snapshots. Adds the phases "storm" and "rebuild", which may outlast it.
// `on_rebuild` runs once the snapshots are acknowledged, before the wait for the rebuild.
StormEvents run_storm_phase(
    ClusterRun& run, const BenchOptions& options, std::optional<int> fault_signal,
    const std::function<void()>& on_rebuild = [] {});

void change_node(ClusterRun& run, const std::string& name, proto::ChangeNodes::Action action);

// Waits until the cluster's count of rebuilt bytes exceeds `initial_bytes`, or aborts the run.
void wait_for_rebuild_start(ClusterRun& run, uint64_t initial_bytes);

// Call both after finish_run(). They add measurements to `report`.
RebuildSummary report_rebuild(Report& report, const ClusterRun& run, Instant fault_time);
RebuildSummary report_storm(Report& report, const ClusterRun& run, const StormEvents& events);

// Adds a target on the write p99 of one phase, as a multiple of another's.
void add_write_p99_target(Report& report, const std::string& phase, const std::string& baseline,
                          double limit);
// Promise P5, over the whole storm and over the rebuild alone.
void add_p5_targets(Report& report, const std::string& baseline);

}  // namespace steadydisk::bench
