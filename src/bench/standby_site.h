#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "bench/harness/cluster_run.h"

namespace steadydisk::bench {

// A second cluster of three nodes, which has the BackupRepository of `run`. Destroy it before the
// run finishes. A failure aborts the run.
class StandbySite {
 public:
  StandbySite(Report& report, const BenchOptions& options, ClusterRun& run);
  StandbySite(const StandbySite&) = delete;
  ~StandbySite() { remove_cluster(report_, options_, directory_); }

  void create_standbys(const std::vector<std::string>& volumes, Duration max_lag);
  // The age of the oldest recovery point. It is not measured until each standby has one.
  double measure_lag_seconds();

 private:
  Report& report_;
  const BenchOptions& options_;
  ClusterRun& run_;
  std::filesystem::path directory_;
  ClientConfig config_;
};

}  // namespace steadydisk::bench
