#include "sim/workload/upgrade_driver.h"

#include "base/rare_path.h"
#include "sim/cluster/random_choice.h"

namespace steadydisk::sim {
namespace {

constexpr double kRollbackProbability = 0.4;

proto::AdminRequest make_finalize_request() {
  proto::AdminRequest request;
  request.mutable_finalize_upgrade();
  return request;
}

}  // namespace

void UpgradeDriver::upgrade_all_hosts() {
  are_all_upgraded_ = true;
  for (Host* host : cluster_.get_hosts()) {
    if (host->get_installed_version() != kNewestVersion) {
      host->crash(CrashKind::kKill);
      host->install_version(kNewestVersion);
      host->start();
    }
  }
}

void UpgradeDriver::start_steps(DamageInjector& damage, Duration round_duration) {
  Random& random = cluster_.get_world().get_random("upgrade_driver");
  const auto run_step = [this, &damage, &random, round_duration] {
    if (are_all_upgraded_) {
      cluster_.send_admin_request(make_finalize_request(), [](const auto& reply) {
        if (reply) {
          count_rare_path<"sim.finalized_under_faults">();
        }
      });
    } else {
      replace_release(*draw_element(random, cluster_.get_hosts()), damage);
    }
    start_steps(damage, round_duration);
  };
  // On average, a round has two steps for each host.
  cluster_.get_world().schedule_event(
      random.draw_duration(0ns, round_duration / std::ssize(cluster_.get_hosts())),
      lifetime_.bind(run_step));
}

void UpgradeDriver::replace_release(Host& host, DamageInjector& damage) {
  const bool is_rollback = host.get_installed_version() == kNewestVersion;
  if (!host.is_running() || !damage.may_crash(host) ||
      (is_rollback &&
       !cluster_.get_world().get_random("upgrade_driver").draw_chance(kRollbackProbability))) {
    return;
  }
  if (is_rollback) {
    count_rare_path<"sim.release_rolled_back">();
  }
  host.crash(CrashKind::kKill);
  host.install_version(is_rollback ? kRelease04Version : kNewestVersion);
  damage.start_host(host);
}

Violation UpgradeDriver::check_finalizable() {
  proto::AdminRequest request;
  request.mutable_get_status();
  const Result<proto::AdminReply> reply = cluster_.execute_admin_request(request);
  if (!reply) {
    return reply.error().message;
  }
  const auto& blockers = reply->status().upgrade().blockers();
  return blockers.empty() ? Violation() : blockers[0];
}

Violation UpgradeDriver::check_finalized() {
  if (const auto reply = cluster_.execute_admin_request(make_finalize_request()); !reply) {
    return reply.error().message;
  }
  for (Host* host : cluster_.get_hosts()) {
    SimulatedProcess& process = host->get_process();
    if (process.get_identity().value_or(PeerIdentity()).role != PeerRole::kManager &&
        process.get_runtime().versions.get_cluster_version() != kNewestVersion) {
      return host->get_name() + " has not learned the cluster version";
    }
  }
  return std::nullopt;
}

}  // namespace steadydisk::sim
