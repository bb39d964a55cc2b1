#include "sim/simulation.h"

#include <absl/strings/match.h>

#include "base/rare_path.h"
#include "encryption/block_cipher.h"
#include "sim/cluster/availability_checker.h"
#include "sim/cluster/decision_checker.h"
#include "sim/cluster/promise_checker.h"
#include "sim/cluster/redundancy_checker.h"
#include "sim/cluster/replica_checker.h"
#include "sim/cluster/simulation_log.h"
#include "sim/cluster/space_checker.h"
#include "sim/cluster/status_checker.h"
#include "sim/cluster/tear_monitor.h"
#include "sim/history/atomicity_checker.h"
#include "sim/history/change_checker.h"
#include "sim/history/fencing_checker.h"
#include "sim/history/integrity_checker.h"
#include "sim/history/linearizability_checker.h"
#include "sim/history/sector_pattern.h"
#include "sim/history/snapshot_checker.h"
#include "sim/history/standby_checker.h"
#include "sim/restore_simulation.h"
#include "sim/workload/clone_injector.h"
#include "sim/workload/fault_injector.h"
#include "sim/workload/shard_injector.h"
#include "sim/workload/upgrade_driver.h"

namespace steadydisk::sim {
namespace {

// Above the manager's member_timeout, its request_timeout and several scrub passes.
constexpr Duration kHealTimeout = 90s;
// The share of an upgrade's rounds in which the cluster version rises, and no host rolls back.
constexpr double kFinalizingRoundProbability = 0.4;
// The share of lost hosts that return with an empty disk although blocks are in doubt.
constexpr double kLostBlockProbability = 0.3;
constexpr Duration kIdlePeriod = 1500ms;
// The manager has saved a store's mark within this time.
constexpr Duration kMarkRecordingDelay = 3200ms;
// Of a store's write limit. With five nodes, the copies of one then exceed the others' free space.
constexpr double kNearlyFullRatio = 0.85;
constexpr double kGrownRatio = 0.95;    // Guests must reach it in spite of the rebuild.
constexpr Duration kReportPeriod = 1s;  // Until the status shows a change on a node.
constexpr Duration kRebuildDuration = 3s;
constexpr Duration kFullLoadDuration = 1s;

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
  Simulation(uint64_t seed, spdlog::level::level_enum log_level,
             const FeatureSet& required_features)
      : world_(seed),
        log_(world_, log_level),
        scenario_(draw_scenario(world_.get_random("simulation"), required_features)) {
    log_.set_cluster(&cluster_);
    clear_ciphertext_labels();
    recorder_.on_clone_refusal = [this](const Error& error) {
      violations_.report(space_checker_.check_clone_refusal(error, Workload::kCloneDriverCount));
    };
    spdlog::info("scenario: {}", format_scenario(scenario_));
    for (size_t index = 0; index < scenario_.node_count; ++index) {
      cluster_.get_nodes()[index]->get_disk().set_durability_observer(
          [this, index](std::span<const std::byte> block) {
            recorder_.get_durability_checker().record_durable_block(index, block);
          });
      cluster_.get_nodes()[index]->get_frame_tap().set_election_observer(
          [this, &node = *cluster_.get_nodes()[index]](const Message& message) {
            violations_.report(promise_checker_.check_sent_message(node.get_location(), message));
          });
      cluster_.get_nodes()[index]->get_frame_tap().set_commit_observer(
          [this, &node = *cluster_.get_nodes()[index]](const CommitRequest& request) {
            record_commit_request(node, request);
          });
      cluster_.get_nodes()[index]->get_frame_tap().set_write_observer(
          [this](MessageType type, std::span<const std::byte> data) {
            if (type == get_message_type<CommitRequest>()) {
              recorder_.record_request_data(data);
            } else {
              recorder_.get_durability_checker().record_received_entry(data);
            }
          });
    }
  }
  ~Simulation() { log_.set_cluster(nullptr); }

  SimulationResult run_scenario() {
    wait_until_passing("start", [&] { return workload_.check_settled(); });
    wait_until_passing("start", [&] { return check_health(); });
    for (const Round& round : scenario_.rounds) {
      AvailabilityChecker availability_checker(cluster_, violations_);
      StatusChecker status_checker(cluster_, violations_);
      DecisionChecker decision_checker(cluster_, violations_);
      run_round(round);
    }
    if (scenario_.has_feature(Feature::kUpgrade) && !has_lost_blocks_) {
      upgrade_all_hosts();
      wait_until_passing("upgrade", [&] { return upgrade_.check_finalized(); });
      wait_until_passing("access", [&] { return workload_.check_volumes_usable(); });
    }
    if (!has_lost_blocks_) {
      wait_until_passing("idle", [&] { return check_idle(); });
    }
    if (scenario_.has_feature(Feature::kDeletionWhileFull)) {
      delete_volumes_while_full();
    }
    workload_.delete_volumes(/*keeps_filler=*/false);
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

  void record_commit_request(NodeHost& node, const CommitRequest& request) {
    const StoredReplica* replica = node.find_replica(request.header.group_id);
    if (replica == nullptr) {
      return;
    }
    const ReplicaLabel& label = replica->get_metadata().label;
    const auto& mutation = std::get<Mutation>(request.operation);
    const uint64_t block =
        label.layout.get_volume_block({label.group_index, mutation.blocks.first});
    Buffer plaintext = mutation.data;
    if (ManagerHost& manager = *cluster_.get_managers().front(); manager.has_key_provider) {
      const BlockCipher cipher(manager.get_key_wrapper()
                                   .unwrap_key(label.wrapped_key, label.layout.key_check_value)
                                   .value());
      plaintext = cipher.decrypt_blocks(block, mutation.data);
      // The checkers and the damage injector find a write on the disks by its labels.
      register_ciphertext(mutation.data, plaintext);
    }
    recorder_.get_durability_checker().record_requested_data(recorder_.get_history(), block,
                                                             plaintext.get_bytes());
  }

  void run_for(Duration duration) {
    world_.run_until([&] { return has_failed(); }, duration);
  }

  void upgrade_all_hosts() {
    upgrade_.upgrade_all_hosts();
    wait_until_passing("upgrade", [&] { return upgrade_.check_finalizable(); });
    wait_until_passing("health", [&] { return check_health(); });
  }

  void run_round(const Round& round) {
    if (has_failed() || has_lost_blocks_) {
      return;
    }
    std::optional<RedundancyChecker> redundancy_checker;
    if (!scenario_.recreates_volumes && !scenario_.fills_stores) {
      redundancy_checker.emplace(cluster_, violations_);
    }
    const bool is_upgrading = scenario_.has_feature(Feature::kUpgrade);
    if (is_upgrading && world_.get_random("simulation").draw_chance(kFinalizingRoundProbability)) {
      upgrade_all_hosts();
    }
    DamageInjector damage(cluster_, tear_monitor_, round.damage);
    if (round.damage == Damage::kOldDisk) {
      damage.restart_victim();
      wait_until_passing("restart", [&] { return check_health(); });
      run_for(kMarkRecordingDelay);
    }
    if (scenario_.has_feature(Feature::kNearlyFullStores)) {
      violations_.report(check_growth_after_rebuild(damage));
    }
    workload_.start_load();
    {
      std::optional<CloneInjector> clones;
      if (scenario_.has_feature(Feature::kClonedDaemons)) {
        clones.emplace(cluster_, clone_process_, violations_);
      }
      const FaultInjector faults(cluster_, workload_, damage, round);
      // A clone rightly replaces an original that has stopped.
      std::optional<ShardInjector> shard_faults;
      if (scenario_.has_feature(Feature::kShards) && !clones &&
          round.damage != Damage::kRecentDisk) {
        shard_faults.emplace(cluster_, damage, round);
      }
      if (is_upgrading && round.damage != Damage::kRecentDisk) {
        upgrade_.start_steps(damage, round.duration);
      }
      run_for(round.duration);
      upgrade_.stop_steps();
      workload_.stop_load();
    }
    if (damage.is_host_lost()) {
      check_liveness(damage);
    }
    damage.restart_victim();
    wait_until_passing("progress", [&] { return workload_.check_settled(); });
    wait_until_passing("health", [&] { return check_health_or_loss(); });
    wait_until_passing("access", [&] { return workload_.check_volumes_usable(); });
    wait_until_passing("copies", [&] { return check_copies_ended(); });
    wait_until_passing("replicas", [&] { return check_replicas_or_loss(); });
    wait_until_passing("health", [&] { return check_health_or_loss(); });
    if (has_lost_blocks_) {
      count_rare_path<"sim.run_with_lost_blocks">();
    }
  }

  // One survivor has skipped a write, and the other's copy is corrupt. Its blocks are then unknown.
  std::set<GroupId> list_groups_with_lost_source() const {
    return scenario_.has_feature(Feature::kTailRot) ? list_groups_without_source(cluster_)
                                                    : std::set<GroupId>();
  }

  // A corrupt write whose other copy may be on the lost host leaves its blocks in doubt. Requests
  // for them wait for that host, which then returns with its disk, or makes them lost blocks.
  void check_liveness(DamageInjector& damage) {
    bool has_blocks_in_doubt = false;
    wait_until_passing("liveness", [&] {
      const Result<proto::ClusterStatus> status = get_status();
      has_blocks_in_doubt = status && status->unrepaired_group_count() > 0;
      if (has_blocks_in_doubt) {
        workload_.close_handles();
        return workload_.check_groups_serving();
      }
      Violation violation = workload_.check_settled();
      violation = violation ? violation : workload_.check_groups_serving();
      return violation ? violation : workload_.check_volumes_usable();
    });
    run_for(kReportPeriod);
    const Result<proto::ClusterStatus> status = get_status();
    has_blocks_in_doubt = has_blocks_in_doubt || !status || status->unrepaired_group_count() > 0;
    if (list_groups_with_lost_source().empty() &&
        (!has_blocks_in_doubt ||
         world_.get_random("simulation").draw_chance(kLostBlockProbability))) {
      damage.wipe_victim();
    }
  }

  Violation check_growth_after_rebuild(DamageInjector& damage) {
    size_t write_count = 0;
    Result<> result;
    for (; result && get_highest_fill_ratio(cluster_) < kNearlyFullRatio; ++write_count) {
      result = workload_.extend_filler();
    }
    run_for(kRebuildDuration);  // The manager learns the sizes, and its moves end.
    const double growth_factor = kGrownRatio / get_highest_fill_ratio(cluster_);
    const auto final_count = static_cast<size_t>(growth_factor * static_cast<double>(write_count));
    damage.inject_damage();
    run_for(kRebuildDuration);
    for (; result && write_count < final_count; ++write_count) {
      result = workload_.extend_filler();
    }
    return result ? Violation() : "growth: " + result.error().message;
  }

  void delete_volumes_while_full() {
    workload_.create_filler();
    wait_until_passing("filler", [&] { return workload_.check_settled(); });
    workload_.start_load();
    run_for(kFullLoadDuration);
    while (!has_failed() && workload_.extend_filler()) {
    }
    run_for(kFullLoadDuration);
    workload_.stop_load();
    workload_.delete_volumes(/*keeps_filler=*/true);
    wait_until_passing("deletion while full", [&] { return workload_.check_settled(); });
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

  Result<proto::ClusterStatus> get_status() {
    proto::AdminRequest request;
    request.mutable_get_status();
    return cluster_.execute_admin_request(request).map(
        [](const auto& reply) { return reply.status(); });
  }

  Violation check_health() {
    const Result<proto::ClusterStatus> reply = get_status();
    if (!reply) {
      return reply.error().message;
    }
    const proto::ClusterStatus& status = *reply;
    violations_.report(check_no_spurious_corruption(cluster_, status));
    violations_.report(check_duplicates(status));
    if (status.health() != "ok") {
      return fmt::format("{}: {}", status.health(), fmt::join(status.causes(), "; "));
    }
    return std::nullopt;
  }

  Violation check_duplicates(const proto::ClusterStatus& status) {
    for (const proto::DuplicateProcess& duplicate : status.duplicate_processes()) {
      const bool is_running_process =
          std::ranges::count(cluster_.get_hosts(), duplicate.location(), &Host::get_location) > 0;
      if (is_running_process || !scenario_.has_feature(Feature::kClonedDaemons)) {
        return "duplicate: the status invents " + duplicate.ShortDebugString();
      }
    }
    return std::nullopt;
  }

  // A snapshot can keep a lost block, so the cluster may never be healthy again.
  Violation check_health_or_loss() {
    const Violation violation = check_health();
    has_lost_blocks_ = violation && tear_monitor_.may_have_lost_blocks() &&
                       absl::StrContains(*violation, "have no intact copy") && is_loss_only_cause();
    return has_lost_blocks_ ? std::nullopt : violation;
  }

  // The probes of the AvailabilityChecker may read a lost block, which their gateway then reports.
  bool is_loss_only_cause() {
    const bool has_host_in_two_racks =
        scenario_.has_feature(Feature::kSharedHosts) && scenario_.has_feature(Feature::kRacks);
    const Result<proto::ClusterStatus> status = get_status();
    return status && status->unrepaired_group_count() > 0 &&
           std::ranges::all_of(status->causes(), [&](const std::string& cause) {
             return absl::StrContains(cause, "have no intact copy") ||
                    absl::StrContains(cause, "that no copy has repaired") ||
                    absl::StrContains(cause, "reports: every copy of") ||
                    (has_host_in_two_racks && absl::StrContains(cause, "several rack labels")) ||
                    absl::StrContains(cause, "reports: a request has waited");
           });
  }

  Violation check_replicas_or_loss() {
    if (!tear_monitor_.may_have_lost_blocks()) {
      return check_replicas(cluster_);
    }
    const std::map<uint64_t, std::string> names = list_volume_names();
    return check_replicas(cluster_, [&](uint64_t volume_id, uint64_t block) {
      return names.contains(volume_id) &&
             recorder_.may_be_lost(*recorder_.find_volume(names.at(volume_id)), {block, block + 1});
    });
  }

  Result<proto::AdminReply> list_volumes() {
    proto::AdminRequest request;
    request.mutable_list_volumes();
    return cluster_.execute_admin_request(request);
  }

  // By volume id. Empty if no manager answers.
  std::map<uint64_t, std::string> list_volume_names() {
    std::map<uint64_t, std::string> names;
    const proto::AdminReply reply = list_volumes().value_or(proto::AdminReply());
    for (const proto::VolumeInfo& volume : reply.volumes()) {
      names[volume.id()] = volume.name();
    }
    return names;
  }

  Violation check_copies_ended() {
    const Result<proto::AdminReply> reply = list_volumes();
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
  PromiseChecker promise_checker_;
  Cluster cluster_{world_, scenario_, violations_};
  TearMonitor tear_monitor_{cluster_};
  Recorder recorder_{world_, violations_, tear_monitor_, scenario_.layout};
  bool has_lost_blocks_ = false;
  SimulatedProcess clone_process_{world_, "clone"};
  SpaceChecker space_checker_{cluster_, violations_};
  Workload workload_{cluster_, recorder_};
  UpgradeDriver upgrade_{cluster_};
};

}  // namespace

SimulationResult run_simulation(uint64_t seed, spdlog::level::level_enum log_level,
                                const FeatureSet& required_features) {
  if (required_features.contains(Feature::kCatalogRestores)) {
    return run_restore_simulation(seed, log_level, required_features.contains(Feature::kShards));
  }
  return Simulation(seed, log_level, required_features).run_scenario();
}

}  // namespace steadydisk::sim
