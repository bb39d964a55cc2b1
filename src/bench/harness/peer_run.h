#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <vector>

#include "bench/harness/cluster_shape.h"
#include "bench/report/statistics.h"

namespace steadydisk::bench {

struct PeerMeasurement {
  double iops = 0;
  double write_mean_ms = 0;
  double read_p50_ms = 0;
  double daemon_cores = 0;
};

// A temporary cluster of another block store, loaded by fio through that store's native client.
// Every call blocks. The driver program has two commands:
//
// - `up DIR DAEMON_COUNT DAEMON_BYTES DISK_COUNT DISK_BYTES` starts a cluster in the new directory
//   DIR, with three copies, durable writes and the disks disk-0, disk-1 and so on. It prints a JSON
//   object: `daemon_pids`, whose CPU time is measured; `fio_command`, an array that selects the
//   engine; and `disk_option`, the fio option that names a disk.
// - `down DIR` stops it.
class PeerRun {
 public:
  explicit PeerRun(std::string driver_path) : driver_path_(std::move(driver_path)) {}

  // Starts a cluster of `shape` in a new directory under `parent`, and writes its disks fully.
  Result<> start_cluster(const std::filesystem::path& parent, const ClusterShape& shape);
  Result<PeerMeasurement> measure_traffic(const ClosedLoopTraffic& traffic, uint32_t disk_count,
                                          Duration warm_up_duration, Duration duration) const;
  // Also deletes the files. Call it even if start_cluster() has failed.
  Result<> stop_cluster();

 private:
  Result<std::string> run_fio(const std::vector<std::string>& options, uint32_t disk_count) const;
  double sum_cpu_seconds() const;

  std::string driver_path_;
  std::filesystem::path directory_;
  std::vector<pid_t> daemon_pids_;
  std::vector<std::string> fio_command_;
  std::string disk_option_;
};

}  // namespace steadydisk::bench
