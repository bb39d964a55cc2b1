#pragma once

#include <array>
#include <string_view>

#include "bench/harness/bench_options.h"
#include "bench/report/report.h"

// docs/reference/benchmarks.md defines the scenarios. Each runs its own clusters, removes them
// again, and adds its results and failures to `report`.
namespace steadydisk::bench {

void run_storm(Report& report, const BenchOptions& options);
void run_rough(Report& report, const BenchOptions& options);
void run_dense(Report& report, const BenchOptions& options);
void run_storm_disk(Report& report, const BenchOptions& options);
void run_failover(Report& report, const BenchOptions& options);
void run_snapshots(Report& report, const BenchOptions& options);
void run_aged(Report& report, const BenchOptions& options);
void run_commit(Report& report, const BenchOptions& options);
void run_database(Report& report, const BenchOptions& options);
void run_neighbor(Report& report, const BenchOptions& options);
void run_rack(Report& report, const BenchOptions& options);
void run_burst(Report& report, const BenchOptions& options);
void run_hot(Report& report, const BenchOptions& options);
void run_overload(Report& report, const BenchOptions& options);
void run_gray(Report& report, const BenchOptions& options);
void run_large(Report& report, const BenchOptions& options);
void run_terabyte(Report& report, const BenchOptions& options);
void run_export(Report& report, const BenchOptions& options);
void run_backup(Report& report, const BenchOptions& options);
void run_backup_speed(Report& report, const BenchOptions& options);
void run_backup_fleet(Report& report, const BenchOptions& options);
void run_restart(Report& report, const BenchOptions& options);
void run_reload(Report& report, const BenchOptions& options);
void run_pacing(Report& report, const BenchOptions& options);
void run_rebuild(Report& report, const BenchOptions& options);
void run_speed(Report& report, const BenchOptions& options);
void run_fleet(Report& report, const BenchOptions& options);
void run_control_plane(Report& report, const BenchOptions& options);

struct Scenario {
  std::string_view name;
  std::string_view description;
  void (*run)(Report&, const BenchOptions&);
  bool has_storm_fault;  // Whether is_victim_slow and pauses_second_node apply.
};

inline constexpr std::array<Scenario, 28> kScenarios = {{
    {"storm", "Lose a node, snapshot every disk and delete the older snapshots", run_storm, true},
    {"rough", "The storm with packet loss, pauses, black holes, stalls and discards", run_rough,
     false},
    {"dense", "The storm on 5 hosts with 3 shards each, at 90,000 IOPS", run_dense, false},
    {"storm-disk", "The storm on the real disk, with 6 nodes", run_storm_disk, true},
    {"failover", "The longest write when a node dies, pauses or hangs", run_failover, false},
    {"snapshots", "The cost of one snapshot, and of 1,000", run_snapshots, false},
    {"aged", "The storm on an aged cluster that is 85% full", run_aged, true},
    {"commit", "The storm with database log writes and checkpoints", run_commit, true},
    {"database", "The storm with log writes of any size, checkpoints and scans", run_database,
     true},
    {"neighbor", "Latency beside two disks that write or read at full speed", run_neighbor, false},
    {"rack", "The storm when a host of two nodes stops, and two racks in turn", run_rack, false},
    {"burst", "Latency while the disks of one gateway burst together", run_burst, false},
    {"hot", "Latency of one disk at 100,000 IOPS, and of the others", run_hot, false},
    {"overload", "Goodput, and the latency of quiet disks, far above the peak", run_overload,
     false},
    {"gray", "Latency while one node has a bad link or little CPU time", run_gray, false},
    {"large", "The rebuild of groups of 1.5 GiB, beside two 64 TiB volumes", run_large, false},
    {"terabyte", "A restart, deletions, a clone and a rebuild on nodes of 1 TiB", run_terabyte,
     false},
    {"export", "Latency while four exports run at full speed", run_export, false},
    {"backup", "Latency while every disk is backed up each minute", run_backup, false},
    {"backup-speed", "One backup and restore, against export and import", run_backup_speed, false},
    {"backup-fleet", "The backups of 12,000 disks, and their pruning", run_backup_fleet, false},
    {"restart", "Latency while the nodes restart one after another", run_restart, false},
    {"reload", "Latency while each gateway hands its clients to a new process", run_reload, false},
    {"pacing", "The rebuild rate while the load changes in steps", run_pacing, false},
    {"rebuild", "What pacing trades: rebuild time against latency", run_rebuild, false},
    {"speed", "Latency at queue depth 1, peak IOPS and CPU cost", run_speed, false},
    {"fleet", "The storm with 400 nodes and 12,000 disks", run_fleet, true},
    {"control-plane", "Real managers and etcd with 1,000 emulated hosts", run_control_plane, false},
}};

}  // namespace steadydisk::bench
