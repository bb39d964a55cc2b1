#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "bench/harness/cluster_run.h"

namespace steadydisk::bench {

struct BatchSummary {
  double seconds = kNotMeasured;
  double megabytes = kNotMeasured;
  uint64_t backup_count = 0;
};

// A failure aborts the run, and then the reply is empty.
proto::AdminReply send_checked_request(ClusterRun& run, const ClientConfig& config,
                                       const proto::AdminRequest& request);
proto::AdminRequest make_repository_addition(const ClusterRun& run);
// Not measured if `unix_seconds` is zero.
double get_age_seconds(int64_t unix_seconds);

// A repository in the directory of a run's cluster. Each method blocks, and a failure aborts the
// run.
class BackupRepository {
 public:
  static constexpr const char* kName = "backups";
  // Of each volume that restore_snapshots() creates.
  static constexpr const char* kRestoredPrefix = "restored-";

  explicit BackupRepository(ClusterRun& run);

  BatchSummary run_jobs(proto::StartJobs start);
  // Without `volumes`, of each volume that has the snapshot.
  BatchSummary create_backups(const std::string& snapshot,
                              const std::vector<std::string>& volumes = {""});
  BatchSummary restore_snapshots(const std::string& snapshot,
                                 const std::vector<std::string>& volumes);
  proto::BackupStatus fetch_status();

 private:
  proto::AdminReply send_request(const proto::AdminRequest& request);

  ClusterRun& run_;
};

}  // namespace steadydisk::bench
