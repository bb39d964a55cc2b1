#include "sim/restore_simulation.h"

#include "sim/cluster/marked_backup.h"
#include "sim/cluster/random_choice.h"
#include "sim/cluster/simulation_log.h"
#include "sim/workload/restore_workload.h"

namespace steadydisk::sim {
namespace {

constexpr Duration kHealTimeout = 240s;
constexpr Duration kBackupPollInterval = 200us;
constexpr Duration kStablePeriod = 7s;  // Above the duration of a merge.

Scenario draw_restore_scenario(Random& random, bool has_shards) {
  Scenario scenario{.node_count = draw_between(random, 4, 8),
                    .device_size = 32 << 20,
                    .log_cache_bytes = 256 << 10,
                    .scrub_interval = 24h,
                    .disk_latency = {20us, 200us}};
  if (has_shards) {
    draw_shards(random, scenario);
  }
  return scenario;
}

class RestoreSimulation {
 public:
  RestoreSimulation(uint64_t seed, spdlog::level::level_enum log_level, bool has_shards)
      : world_(seed),
        log_(world_, log_level),
        scenario_(draw_restore_scenario(random_, has_shards)) {
    log_.set_cluster(&cluster_);
  }
  ~RestoreSimulation() { log_.set_cluster(nullptr); }

  SimulationResult run_scenario() {
    wait_until_healed();
    backups_.push_back(cluster_.get_etcd().get_items());
    for (size_t count = draw_between(random_, 1, 3); count > 0 && !has_failed(); --count) {
      change_cluster();
      restore_backup();
      wait_until_healed();
      if (!has_failed()) {
        workload_.verify_volumes();
      }
    }
    return {violations_.get_first(), world_.get_trace_hash(), workload_.get_request_count()};
  }

 private:
  bool has_failed() const { return violations_.get_first().has_value(); }

  void collect_backups(SimulatedEtcd::Revision revision) {
    const SimulatedEtcd& etcd = cluster_.get_etcd();
    if (etcd.get_revision() != revision) {
      backups_.push_back(etcd.get_items());
    }
    world_.schedule_event(kBackupPollInterval,
                          collection_lifetime_.bind([this, revision = etcd.get_revision()] {
                            collect_backups(revision);
                          }));
  }

  void change_cluster() {
    for (size_t count = draw_between(random_, 1, 25); count > 0 && !has_failed(); --count) {
      if (random_.draw_chance(0.3)) {
        collect_backups(0);
      }
      if (random_.draw_chance(0.12)) {
        restart_host();
      } else {
        workload_.run_random_step();
      }
      collection_lifetime_.reset();
    }
  }

  // A node stays down until its copies have moved, or returns with an empty disk.
  void restart_host() {
    if (random_.draw_chance(0.3)) {
      cluster_.get_managers().front()->crash(CrashKind::kKill);
      cluster_.get_managers().front()->start();
      return;
    }
    wait_until_healed();
    NodeHost& node = *draw_element(random_, cluster_.get_nodes());
    node.crash(CrashKind::kKill);
    if (random_.draw_chance(0.4)) {
      node.get_disk().restore_image({});
    }
    world_.run_for(draw_log_uniform(random_, 100ms, 5s));
    collection_lifetime_.reset();
    node.start();
    world_.run_for(1s);
    wait_until_healed();
  }

  void restore_backup() {
    ManagerHost& manager = *cluster_.get_managers().front();
    manager.crash(CrashKind::kKill);
    std::vector<Host*> down_hosts;
    const double down_probability = draw_one_of(random_, {0.0, 0.3, 0.6, 1.0});
    for (Host* host : cluster_.get_hosts()) {
      if (host != &manager && random_.draw_chance(down_probability)) {
        host->crash(random_.draw_chance(0.5) ? CrashKind::kKill : CrashKind::kPowerLoss);
        down_hosts.push_back(host);
      }
    }
    world_.run_for(1s);
    const size_t index = random_.draw_below(backups_.size());
    spdlog::info("restore backup {} of {}", index, backups_.size());
    SimulatedEtcd::Items backup = backups_[index];
    if (world_.get_random("restore_marker").draw_chance(0.5)) {
      add_restore_marker(backup);
    }
    cluster_.get_etcd().set_items(std::move(backup));
    manager.start();
    while (!down_hosts.empty() || random_.draw_chance(0.5)) {
      if (random_.draw_chance(0.3)) {
        workload_.run_fallible_step();
      }
      world_.run_for(draw_log_uniform(random_, 1ms, 12s));
      if (random_.draw_chance(0.1)) {
        backups_.push_back(cluster_.get_etcd().get_items());
      }
      if (random_.draw_chance(0.1)) {
        manager.crash(CrashKind::kKill);
        manager.start();
      }
      while (!down_hosts.empty() && random_.draw_chance(0.6)) {
        std::swap(draw_element(random_, down_hosts), down_hosts.back());
        down_hosts.back()->start();
        down_hosts.pop_back();
      }
    }
    world_.run_for(kStablePeriod);
  }

  // A volume that was deleted since the backup may have left copies that no merge can adopt, and
  // a store that was replaced since may be a placeholder. Neither affects the health.
  Violation check_health() {
    proto::AdminRequest request;
    request.mutable_get_status();
    const Result<proto::AdminReply> reply = cluster_.execute_admin_request(request);
    if (!reply) {
      return reply.error().message;
    }
    workload_.delete_obsolete_objects();
    if (const proto::ClusterStatus& status = reply->status();
        status.degraded_group_count() != 0 || status.unavailable_group_count() != 0) {
      return fmt::format("{}: {}", status.health(), fmt::join(status.causes(), "; "));
    }
    return workload_.check_volumes_listed();
  }

  void wait_until_healed() {
    const Duration deadline = world_.get_elapsed_time() + kHealTimeout;
    world_.run_for(2s);
    for (Violation violation; !has_failed() && (violation = check_health()); world_.run_for(2s)) {
      spdlog::info("check health: {}", *violation);
      if (world_.get_elapsed_time() >= deadline) {
        violations_.report(violation);
      }
    }
  }

  SimulatedWorld world_;
  SimulationLog log_;
  Random& random_ = world_.get_random("restore_simulation");
  Scenario scenario_;
  ViolationLog violations_;
  Cluster cluster_{world_, scenario_, violations_};
  RestoreWorkload workload_{cluster_, violations_};
  std::vector<SimulatedEtcd::Items> backups_;
  Lifetime collection_lifetime_;
};

}  // namespace

SimulationResult run_restore_simulation(uint64_t seed, spdlog::level::level_enum log_level,
                                        bool has_shards) {
  return RestoreSimulation(seed, log_level, has_shards).run_scenario();
}

}  // namespace steadydisk::sim
