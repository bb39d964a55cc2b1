#pragma once

#include <future>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "bench/harness/cleanup_process.h"
#include "bench/harness/cluster_monitor.h"
#include "bench/harness/cluster_shape.h"
#include "bench/harness/load_run.h"
#include "cluster/local_cluster.h"

namespace steadydisk::bench {

// Stops the cluster in `directory`, if any, keeps its logs as `options` asks, and deletes it.
void remove_cluster(Report& report, const BenchOptions& options,
                    const std::filesystem::path& directory);

std::filesystem::path get_store_path(const ClusterProcess& node);

// A LoadRun against a temporary local cluster. Volume "disk-N" is the generator's disk N.
class ClusterRun : public LoadRun {
 public:
  // Yields the request's duration.
  using PendingRequest = std::shared_future<Result<Duration>>;

  // Starts the cluster, and creates and fills its volumes. `shape` is already scaled.
  ClusterRun(Report& report, const BenchOptions& options, ClusterShape shape);
  // Stops the processes and deletes the files.
  ~ClusterRun();

  const ClusterShape& get_shape() const { return shape_; }
  // The shape's disks, without any that were added later.
  DiskRange get_disks() const { return {0, shape_.disk_count}; }
  // Empty if the cluster has not started.
  ClientConfig get_client_config() const {
    return cluster_ ? cluster_->get_client_config() : ClientConfig();
  }
  // The cluster must have started. Any thread may use it until finish_run().
  const LocalCluster& get_cluster() const { return cluster_.value(); }
  const std::filesystem::path& get_directory() const { return directory_; }
  StatusSample get_latest_sample() const;
  proto::ClusterStatus get_latest_status() const;
  // Cumulative, over the processes with `role`.
  double sum_cpu_seconds(const std::string& role) const;
  std::vector<pid_t> list_pids(const std::string& role) const;
  // Of the request that created the latest volumes.
  double get_creation_seconds() const { return creation_seconds_; }

  // Creates and fills more volumes. No traffic may be running, and no snapshot may be open.
  DiskRange add_volumes(uint32_t count, uint64_t size_bytes, const DiskOptions& options);
  // Both return the seconds that the request took. finish_run() verifies a sample of each name.
  double snapshot_all_volumes(const std::string& name);
  double snapshot_volume(uint32_t disk_index, const std::string& name, bool is_verified);
  PendingRequest begin_deleting_snapshots(const std::string& name);
  PendingRequest begin_request(proto::AdminRequest request);
  // Returns the request's seconds.
  double await_request(const PendingRequest& request);
  // Returns the volumes whose snapshot `name` was selected for verification. That then reads the
  // snapshot of each one's copy, whose name starts with `volume_prefix`.
  std::vector<std::string> redirect_snapshots(const std::string& name,
                                              const std::string& volume_prefix);
  // Connects the snapshots that were selected for verification, and returns them as disks.
  DiskRange open_snapshots();

  void signal_node(const std::string& name, int signal_number);
  // Sends SIGTERM, and waits for the exit.
  void stop_node(const std::string& name);
  void restart_node(const std::string& name);
  void reload_gateway(const std::string& name);
  // Waits until no group is degraded and `down_node_count` nodes are down, throughout `hold_time`.
  // Aborts the run if that takes minutes.
  void wait_for_redundancy(uint64_t down_node_count, Duration hold_time = {});

  // Stops the traffic, verifies volumes and snapshots, ends the cluster and summarizes the phases.
  // `on_disconnected` runs once the load generator has closed its connections.
  void finish_run(const std::function<void()>& on_disconnected = nullptr);
  // Only in `on_disconnected`. Stops all processes, and returns the seconds from their start until
  // every volume is exported and available.
  double measure_cold_start();
  // Valid after finish_run().
  const StatusHistory& get_history() const { return history_; }

 private:
  struct SnapshotRecord {
    uint32_t disk_index;
    std::string name;
    VersionBounds bounds;
    std::string volume_prefix;
  };

  void start_cluster();
  void check_processes();
  void destroy_cluster();
  // Attaches the exports, keyed by their volume's disk index, and returns their URIs in order.
  std::vector<std::string> attach_exports(
      const std::vector<std::pair<uint32_t, std::string>>& exports);
  double create_snapshots(const proto::AdminRequest& request, const std::string& name,
                          const std::vector<uint32_t>& verified_disk_indexes);
  void report_history(size_t first_phase_index);

  Report& report_;
  const BenchOptions& options_;
  ClusterShape shape_;
  std::filesystem::path directory_;
  std::optional<CleanupProcess> cleanup_process_;
  std::optional<LocalCluster> cluster_;
  std::optional<ClusterMonitor> monitor_;
  std::vector<PendingRequest> requests_;  // Joined after the cluster has stopped.
  std::set<std::string> killed_nodes_;
  uint32_t volume_count_ = 0;
  double creation_seconds_ = kNotMeasured;
  std::vector<SnapshotRecord> unopened_snapshots_;
  StatusHistory history_;
  GatewayHistory gateway_history_;
};

}  // namespace steadydisk::bench
