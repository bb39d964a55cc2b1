#include "sim/simulation.h"

#include "sim/cluster/redundancy_checker.h"
#include "sim/cluster/replica_checker.h"
#include "sim/cluster/simulation_log.h"
#include "sim/history/atomicity_checker.h"
#include "sim/history/change_checker.h"
#include "sim/history/fencing_checker.h"
#include "sim/history/integrity_checker.h"
#include "sim/history/linearizability_checker.h"
#include "sim/history/snapshot_checker.h"
#include "sim/history/standby_checker.h"
#include "sim/workload/fault_injector.h"

namespace steadydisk::sim {
namespace {

// Above the manager's member_timeout, its request_timeout and several scrub passes.
constexpr Duration kHealTimeout = 90s;
constexpr Duration kIdlePeriod = 1500ms;
// The manager has saved a store's mark within this time.
constexpr Duration kMarkRecordingDelay = 3200ms;

Violation check_history(const History& history) {
  if (Violation violation = check_integrity(history)) {
    return violation;
  }
  const WriteIndex index(history);
  ViolationLog log;
  log.report(check_fencing(history));
  log.report(check_linearizability(history, index));
  log.report(check_atomicity(history, index));
  log.report(check_snapshots(history, index));
  log.report(check_standby_reads(history, index));
  log.report(check_changes(history));
  return log.get_first();
}

class Simulation {
 public:
  Simulation(uint64_t seed, spdlog::level::level_enum log_level)
      : world_(seed), log_(world_, log_level), scenario_(draw_scenario(world_.get_random())) {
    log_.set_cluster(&cluster_);
    spdlog::info("scenario: {}", format_scenario(scenario_));
    for (size_t index = 0; index < scenario_.node_count; ++index) {
      cluster_.get_nodes()[index]->get_disk().set_durability_observer(
          [this, index](std::span<const std::byte> block) {
            recorder_.get_durability_checker().record_durable_block(index, block);
          });
    }
  }
  ~Simulation() { log_.set_cluster(nullptr); }

  SimulationResult run_scenario() {
    wait_until_passing("start", [&] { return workload_.check_settled(); });
    wait_until_passing("start", [&] { return check_health(); });
    for (const Round& round : scenario_.rounds) {
      run_round(round);
    }
    wait_until_passing("idle", [&] { return check_idle(); });
    workload_.delete_volumes();
    wait_until_passing("deletion", [&] { return workload_.check_settled(); });
    wait_until_passing("leak", [&] { return check_stores_empty(cluster_); });

    // A wrong answer is more informative than a stall that may follow from it.
    const History& history = recorder_.get_history();
    const Violation violation = check_history(history);
    return {violation ? violation : violations_.get_first(), world_.get_trace_hash(),
            history.writes.size() + history.reads.size()};
  }

 private:
  bool has_failed() const { return violations_.get_first().has_value(); }

  void run_for(Duration duration) {
    world_.run_until([&] { return has_failed(); }, duration);
  }

  void run_round(const Round& round) {
    if (has_failed()) {
      return;
    }
    std::optional<RedundancyChecker> redundancy_checker;
    if (!scenario_.recreates_volumes && !scenario_.fills_stores) {
      redundancy_checker.emplace(cluster_, violations_);
    }
    DamageInjector damage(cluster_, round.damage);
    if (round.damage == Damage::kOldDisk) {
      damage.restart_victim();
      wait_until_passing("restart", [&] { return check_health(); });
      run_for(kMarkRecordingDelay);
    }
    workload_.start_load();
    {
      const FaultInjector faults(cluster_, workload_, damage, round);
      run_for(round.duration);
      workload_.stop_load();
    }
    damage.restart_victim();
    wait_until_passing("progress", [&] { return workload_.check_settled(); });
    wait_until_passing("health", [&] { return check_health(); });
    wait_until_passing("access", [&] { return workload_.check_volumes_usable(); });
    wait_until_passing("copies", [&] { return check_copies_ended(); });
    wait_until_passing("replicas", [&] { return check_replicas(cluster_); });
    wait_until_passing("health", [&] { return check_health(); });
  }

  // Reports the last violation of `check` unless it passes within kHealTimeout.
  void wait_until_passing(std::string_view name, absl::FunctionRef<Violation()> check) {
    const Duration deadline = world_.get_elapsed_time() + kHealTimeout;
    for (Duration interval = 50ms; !has_failed();
         interval = std::min<Duration>(interval * 3 / 2, 5s)) {
      const Violation violation = check();
      spdlog::info("check {}: {}", name, violation.value_or("ok"));
      if (!violation) {
        return;
      }
      if (world_.get_elapsed_time() >= deadline) {
        violations_.report(fmt::format("{}: {}", name, *violation));
      }
      run_for(interval);
    }
  }

  Violation check_health() {
    proto::AdminRequest request;
    request.mutable_get_status();
    const Result<proto::AdminReply> reply = cluster_.execute_admin_request(request);
    if (!reply) {
      return reply.error().message;
    }
    const proto::ClusterStatus& status = reply->status();
    violations_.report(check_no_spurious_corruption(cluster_, status));
    if (status.health() != "ok") {
      return fmt::format("{}: {}", status.health(), fmt::join(status.causes(), "; "));
    }
    return std::nullopt;
  }

  Violation check_copies_ended() {
    proto::AdminRequest request;
    request.mutable_list_volumes();
    const Result<proto::AdminReply> reply = cluster_.execute_admin_request(request);
    if (!reply) {
      return reply.error().message;
    }
    const auto volume = std::ranges::find_if(reply->volumes(), &proto::VolumeInfo::has_copy);
    return volume == reply->volumes().end() ? Violation() : volume->ShortDebugString();
  }

  Violation check_idle() {
    const uint64_t previous_count = cluster_.get_group_message_count();
    run_for(kIdlePeriod);
    if (const uint64_t count = cluster_.get_group_message_count() - previous_count; count > 0) {
      return fmt::format("group_message_count={} in {} ms", count, kIdlePeriod / 1ms);
    }
    return std::nullopt;
  }

  SimulatedWorld world_;
  SimulationLog log_;
  Scenario scenario_;
  ViolationLog violations_;
  Recorder recorder_{world_, violations_};
  Cluster cluster_{world_, scenario_, violations_};
  Workload workload_{cluster_, recorder_};
};

}  // namespace

SimulationResult run_simulation(uint64_t seed, spdlog::level::level_enum log_level) {
  return Simulation(seed, log_level).run_scenario();
}

}  // namespace steadydisk::sim
