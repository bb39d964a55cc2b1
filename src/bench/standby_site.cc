#include "bench/standby_site.h"

#include <algorithm>

#include "bench/backup_repository.h"

namespace steadydisk::bench {

StandbySite::StandbySite(Report& report, const BenchOptions& options, ClusterRun& run)
    : report_(report), options_(options), run_(run) {
  if (run.is_aborted()) {
    return;
  }
  directory_ = run.get_directory() / "standby";
  const auto cluster = LocalCluster::start_cluster(
      directory_, {.node_count = 3,
                   .capacity_bytes = std::max(128U, scale_count(3 * 1024, options)) * kMiB,
                   .has_tls = options.has_tls});
  if (run.check_result(cluster)) {
    config_ = cluster->get_client_config();
    send_checked_request(run, config_, make_repository_addition(run));
  }
}

void StandbySite::create_standbys(const std::vector<std::string>& volumes, Duration max_lag) {
  proto::AdminRequest request;
  proto::ChangeStandbys& change = *request.mutable_change_standbys();
  change.set_action(proto::ChangeStandbys::CREATE);
  change.mutable_volumes()->Assign(volumes.begin(), volumes.end());
  change.set_repository(BackupRepository::kName);
  change.set_max_lag_seconds(max_lag / 1s);
  send_checked_request(run_, config_, request);
}

double StandbySite::measure_lag_seconds() {
  proto::AdminRequest request;
  request.mutable_change_standbys();
  const proto::AdminReply reply = send_checked_request(run_, config_, request);
  const auto oldest =
      std::ranges::min_element(reply.standbys(), {}, &proto::Standby::cut_unix_seconds);
  return get_age_seconds(reply.standbys().empty() ? 0 : oldest->cut_unix_seconds());
}

}  // namespace steadydisk::bench
