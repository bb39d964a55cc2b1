#include "sim/cluster/scenario.h"

#include <fmt/format.h>

#include <array>

#include "sim/cluster/random_choice.h"

namespace steadydisk::sim {
namespace {

constexpr std::array<std::string_view, static_cast<size_t>(Fault::kCount)> kFaultNames = {
    "kill",
    "power_loss",
    "cluster_power_loss",
    "pause",
    "isolation",
    "link_partition",
    "one_way_partition",
    "connection_reset",
    "network_delay",
    "packet_loss",
    "black_holes",
    "duplication",
    "disk_hang",
    "clock_jump",
    "manager_outage",
    "etcd_outage",
    "etcd_errors",
    "state_file_loss",
    "gateway_isolation",
    "read_delay",
    "node_outage",
    "node_leave",
    "slow_disk",
    "transient_device_errors",
    "stalled_power_loss",
    "hung_device",
    "blocked_port"};

constexpr std::array<std::string_view, static_cast<size_t>(Damage::kCount)> kDamageNames = {
    "none",        "data_rot",        "bit_rot",    "lost_writes",    "misdirected_writes",
    "read_errors", "device_failure",  "empty_disk", "removed_disk",   "old_disk",
    "recent_disk", "sole_source_rot", "host_loss",  "site_power_loss"};

constexpr double kEncryptionProbability = 0.15;
constexpr double kShardProbability = 0.2;

Round draw_round(Random& random) {
  Round round;
  round.duration = random.draw_duration(1s, 6s);
  round.mean_fault_interval = round.duration / draw_between(random, 3, 30);
  round.trigger_probability = draw_one_of(random, {0.0, 0.3, 0.8});
  if (random.draw_chance(0.5)) {
    round.damage = Damage(draw_between(random, 1, static_cast<size_t>(Damage::kHostLoss) - 1));
  }
  const double fault_probability = draw_one_of(random, {0.15, 0.3, 0.7});
  for (size_t index = 0; round.damage != Damage::kRecentDisk && index < kFaultNames.size();
       ++index) {
    if (random.draw_chance(fault_probability)) {
      round.faults.push_back(Fault(index));
    }
  }
  return round;
}

// Long enough for the manager to rebuild a faulty node's copies, and to move copies again.
Round draw_partial_failure_round(Random& random) {
  Round round{.duration = random.draw_duration(30s, 60s),
              .faults = {Fault::kHungDevice, Fault::kBlockedPort, Fault::kNodeLeave}};
  round.mean_fault_interval = round.duration / draw_between(random, 3, 10);
  for (const Fault fault : {Fault::kKill, Fault::kPause, Fault::kManagerOutage}) {
    if (random.draw_chance(0.3)) {
      round.faults.push_back(fault);
    }
  }
  return round;
}

void draw_workload(Random& random, Scenario& scenario) {
  scenario.volume_set_count = draw_between(random, 1, 2);
  scenario.max_region_blocks = scenario.fills_stores ? 8 : draw_one_of(random, {2, 8, 16, 48});
  scenario.clients_per_gateway = draw_between(random, 1, 3);
  scenario.queue_depth = draw_one_of(random, {1, 2, 4, 16});
  scenario.max_burst_requests = draw_one_of(random, {4, 16, 48});
  scenario.write_probability = draw_one_of(random, {0.3, 0.5, 0.8});
  scenario.zeroes_probability = draw_one_of(random, {0.0, 0.05, 0.3});
  scenario.unaligned_probability = draw_one_of(random, {0.0, 0.2, 0.8});
  scenario.close_probability = draw_one_of(random, {0.02, 0.05, 0.2});
  scenario.takes_snapshots = random.draw_chance(0.7);
  scenario.moves_attachments = random.draw_chance(0.5);
  scenario.recreates_volumes = random.draw_chance(0.2);
  scenario.clones_volumes = scenario.takes_snapshots && random.draw_chance(0.35);
  scenario.reverts_volumes = scenario.takes_snapshots && random.draw_chance(0.35);
  scenario.migrates_volumes = random.draw_chance(0.3);
  scenario.resizes_volumes = random.draw_chance(0.25);
  scenario.regroups_volumes = random.draw_chance(0.3);
}

// Overrides the choices under which a feature would have no effect or no defined result.
void apply_features(Random& random, Scenario& scenario) {
  if (scenario.has_feature(Feature::kPartialFailures)) {
    scenario.features.erase(Feature::kStallingDisks);  // The end of a stall would end a hang.
    scenario.rounds.front() = draw_partial_failure_round(random);
  }
  if (scenario.has_feature(Feature::kRacks) && scenario.fills_stores) {
    scenario.features.erase(Feature::kRacks);  // Each store of a full cluster needs an equal share.
  } else if (scenario.has_feature(Feature::kRacks)) {
    scenario.node_count = std::max<size_t>(scenario.node_count, 6);
  }
  if (scenario.has_feature(Feature::kStallingDisks)) {
    scenario.node_count = std::max<size_t>(scenario.node_count, 4);  // The fourth has the spare.
  }
  // A clone rightly replaces an original that cannot be reached.
  if (scenario.has_feature(Feature::kClonedDaemons)) {
    for (const Feature feature : {Feature::kUpgrade, Feature::kHostLoss, Feature::kSitePowerLoss,
                                  Feature::kNearlyFullStores}) {
      scenario.features.erase(feature);
    }
    for (Round& round : scenario.rounds) {
      round.damage = Damage::kNone;
      std::erase_if(round.faults, [](Fault fault) {
        return fault != Fault::kDuplication && fault != Fault::kConnectionReset &&
               fault != Fault::kReadDelay && fault != Fault::kNodeLeave &&
               fault != Fault::kSlowDisk && fault != Fault::kDiskHang &&
               fault != Fault::kTransientDeviceErrors;
      });
    }
  }
  if (scenario.has_feature(Feature::kFreeSpaceTrims)) {
    scenario.takes_snapshots = true;
  }
  if (scenario.has_feature(Feature::kDeletionWhileFull)) {
    scenario.takes_snapshots = scenario.reverts_volumes = true;
  }
  if (scenario.has_feature(Feature::kNearlyFullStores)) {
    scenario.node_count = draw_between(random, 4, 5);
    scenario.device_size = 16 << 20;
    scenario.rounds.resize(1);
  } else if (scenario.fills_stores) {
    // Full stores leave groups with two copies, so a later loss can leave only one.
    scenario.features.erase(Feature::kHostLoss);
    scenario.features.erase(Feature::kSitePowerLoss);
  }
  const size_t host_count = scenario.node_count;
  // The number of hosts stays the same. Each store of a full cluster needs an equal share.
  if (scenario.has_feature(Feature::kSharedHosts) && scenario.fills_stores &&
      scenario.node_count < 5) {
    scenario.features.erase(Feature::kSharedHosts);
  } else if (scenario.has_feature(Feature::kSharedHosts)) {
    ++scenario.node_count;
  }
  if (!scenario.has_feature(Feature::kSitePowerLoss)) {
    scenario.features.erase(Feature::kTailRot);
  } else if (random.draw_chance(0.7)) {
    // With a slower disk, small writes are inline in the journal, and recovery restores them.
    scenario.disk_latency = {20us, 100us};
  }
  if (scenario.has_feature(Feature::kDelayedRequests)) {
    scenario.rounds.front().duration += 6s;  // Other requests must follow the client's timeout.
  }
  if (scenario.has_feature(Feature::kHostLoss)) {
    scenario.rounds.back().damage =
        scenario.has_feature(Feature::kSitePowerLoss) ? Damage::kSitePowerLoss : Damage::kHostLoss;
    // A new group needs three hosts.
    if (host_count == 3) {
      scenario.recreates_volumes = scenario.clones_volumes = scenario.resizes_volumes = false;
    }
  }
}

}  // namespace

Scenario draw_scenario(Random& random, const FeatureSet& required_features) {
  Scenario scenario{.features = draw_features(random, required_features)};
  scenario.fills_stores = scenario.has_feature(Feature::kFullStores) ||
                          scenario.has_feature(Feature::kNearlyFullStores);
  scenario.node_count = scenario.fills_stores ? draw_between(random, 3, 4)
                                              : draw_one_of(random, {3, 3, 4, 4, 4, 5, 5, 6, 7});
  scenario.manager_count = draw_between(random, 1, 3);
  scenario.device_size = (scenario.fills_stores ? 8 : draw_one_of(random, {16, 32, 64})) << 20;
  scenario.log_cache_bytes = draw_one_of(random, {16 << 10, 256 << 10, 32 << 20});
  scenario.max_wake_delay = draw_one_of(random, {0us, 20us, 200us});
  scenario.network.latency = {20us, draw_one_of(random, {50us, 200us, 1000us}),
                              draw_one_of(random, {0.0, 0.0, 0.01}), 20ms};
  scenario.network.split_probability = draw_one_of(random, {0.0, 0.05, 0.3});
  scenario.network.window_bytes = draw_one_of(random, {16 << 10, 256 << 10, 4 << 20});
  scenario.disk_latency = {20us, draw_one_of(random, {100us, 500us, 3000us}),
                           draw_one_of(random, {0.0, 0.0, 0.02}), 30ms};
  draw_workload(random, scenario);
  // The slot allocator wraps around, and so reuses slots, sooner on the smallest device.
  if (scenario.max_region_blocks <= 16 && random.draw_chance(0.5)) {
    scenario.device_size = 8 << 20;
  }
  scenario.rounds.resize(draw_one_of(random, {1, 1, 2}));
  std::ranges::generate(scenario.rounds, [&] { return draw_round(random); });
  apply_features(random, scenario);
  const bool has_damage = std::ranges::any_of(scenario.rounds, [](const Round& round) {
    return round.damage != Damage::kNone && round.damage < Damage::kHostLoss;
  });
  scenario.scrub_interval = has_damage || scenario.has_feature(Feature::kTailRot) ? 5s : 24h;
  if (random.draw_chance(0.5)) {
    scenario.layout = {kSmallStripeSize};
  }
  scenario.gateway_loop_count = draw_one_of(random, {0, 1, 3, 4});
  if (random.draw_chance(kEncryptionProbability)) {
    scenario.features.insert(Feature::kEncryption);
  }
  // A sharded node joins only after an upgrade. The growth of nearly full stores needs equal
  // shares.
  if (scenario.has_feature(Feature::kUpgrade) || scenario.has_feature(Feature::kNearlyFullStores)) {
    scenario.features.erase(Feature::kShards);
  } else if (scenario.has_feature(Feature::kShards) || random.draw_chance(kShardProbability)) {
    draw_shards(random, scenario);
  }
  return scenario;
}

void draw_shards(Random& random, Scenario& scenario) {
  scenario.features.insert(Feature::kShards);
  scenario.shard_count = draw_one_of(random, {1, 2, 2, 2, 3});  // An extension adds to any.
  scenario.node_thread_count = draw_between(random, 1, 3);
}

std::string format_scenario(const Scenario& scenario) {
  std::string text = fmt::format(
      "nodes={} managers={} device_size={} log_cache_bytes={} queue_depth={} snapshots={} "
      "moves={} recreates={} fills={}",
      scenario.node_count, scenario.manager_count, scenario.device_size, scenario.log_cache_bytes,
      scenario.queue_depth, scenario.takes_snapshots, scenario.moves_attachments,
      scenario.recreates_volumes, scenario.fills_stores);
  text += fmt::format(
      " clones={} reverts={} migrates={} resizes={} regroups={} stripe_size_bytes={}",
      scenario.clones_volumes, scenario.reverts_volumes, scenario.migrates_volumes,
      scenario.resizes_volumes, scenario.regroups_volumes, scenario.layout.stripe_size_bytes);
  text += fmt::format(" gateway_loops={}", scenario.gateway_loop_count);
  if (scenario.has_feature(Feature::kShards)) {
    text += fmt::format(" shard_count={} node_threads={}", scenario.shard_count,
                        scenario.node_thread_count);
  }
  for (const auto& [name, feature] : list_features_by_name()) {
    text += scenario.has_feature(feature) ? " " + name : "";
  }
  for (const Round& round : scenario.rounds) {
    text += fmt::format("; round: damage={}", get_damage_name(round.damage));
    for (const Fault fault : round.faults) {
      text += fmt::format(" {}", get_fault_name(fault));
    }
  }
  return text;
}

std::string_view get_fault_name(Fault fault) { return kFaultNames.at(static_cast<size_t>(fault)); }

std::string_view get_damage_name(Damage damage) {
  return kDamageNames.at(static_cast<size_t>(damage));
}

}  // namespace steadydisk::sim
