#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/version.h"
#include "group/layout.h"
#include "io/profiled_device.h"
#include "sim/cluster/feature.h"
#include "simio/simulated_disk.h"
#include "simio/simulated_network.h"

namespace steadydisk::sim {

// Faults that destroy no durable data. Any number may overlap, on any hosts.
enum class Fault : uint8_t {
  kKill,
  kPowerLoss,
  kClusterPowerLoss,
  kPause,
  kIsolation,
  kLinkPartition,
  kOneWayPartition,
  kConnectionReset,
  kNetworkDelay,
  kPacketLoss,
  kBlackHoles,  // Some connections deliver nothing, while new ones work.
  kDuplication,
  kDiskHang,
  kClockJump,
  kManagerOutage,
  kEtcdOutage,
  kEtcdErrors,
  kStateFileLoss,
  kGatewayIsolation,
  kReadDelay,
  kNodeOutage,
  kNodeLeave,  // A drain or maintenance, which is cancelled later.
  kSlowDisk,
  kTransientDeviceErrors,  // EAGAIN, EINTR and short transfers.
  // Nodes lose power while their disks stall, and return while another node is unreachable.
  kStalledPowerLoss,
  kHungDevice,   // For up to 40 s, while the node's heartbeats arrive.
  kBlockedPort,  // A node accepts no connection for up to 40 s, while those that it opens work.
  kCount,
};

// Faults that destroy data. They affect one node until the cluster has healed.
enum class Damage : uint8_t {
  kNone,
  kDataRot,
  kBitRot,  // Any block, metadata included.
  kLostWrites,
  kMisdirectedWrites,
  kReadErrors,
  kDeviceFailure,
  kEmptyDisk,
  kRemovedDisk,  // Swaps the disk with a spare, which starts empty.
  kOldDisk,      // An image that is older than the manager's record.
  kRecentDisk,   // An image that the record may vouch for. No other fault runs in that round.
  // Data rot while a second node is down, and a third catches up on the writes that it has missed.
  kSoleSourceRot,
  // Only a Feature selects the following. The node stays down until every volume has served again.
  kHostLoss,
  kSitePowerLoss,
  kCount,
};

// A period of faults, after which the cluster must heal.
struct Round {
  Duration duration{};
  Duration mean_fault_interval{};
  std::vector<Fault> faults;
  // The chance that a fault waits for a takeover, rebuild or snapshot message.
  double trigger_probability = 0;
  Damage damage = Damage::kNone;
};

// Everything that a seed decides in advance. Each seed enables its own subset of the features,
// because a rare interleaving of a few is more likely without the others.
struct Scenario {
  size_t node_count = 3;
  size_t manager_count = 1;
  size_t gateway_count = 2;
  uint64_t device_size = 0;  // For each shard.
  uint32_t shard_count = 1;
  size_t node_thread_count = 1;
  size_t log_cache_bytes = 0;
  Duration scrub_interval{};
  Duration max_wake_delay{};
  SimulatedNetwork::Options network;
  LatencyModel disk_latency;
  DeviceProfile device_profile = DeviceProfile::kNone;  // With kFiora, node1 is slow.
  size_t nodes_per_host = 1;
  size_t rack_count = 3;             // With Feature::kRacks.
  Duration rebalance_delay = 500ms;  // Lets copies and primaries move within a round of faults.
  Duration rack_timeout = 1s;

  size_t volume_set_count = 1;
  size_t max_region_blocks = 1;
  size_t gateway_loop_count = 0;  // Of request loops beside the control loop.
  size_t clients_per_gateway = 1;
  size_t queue_depth = 1;
  size_t max_burst_requests = 1;
  double write_probability = 0;
  double zeroes_probability = 0;  // Among the writes.
  double unaligned_probability = 0;
  double close_probability = 0;
  bool takes_snapshots = false;
  bool moves_attachments = false;
  bool recreates_volumes = false;
  bool clones_volumes = false;
  bool migrates_volumes = false;
  bool resizes_volumes = false;
  bool reverts_volumes = false;
  bool regroups_volumes = false;
  bool fills_stores = false;
  VolumeLayout layout;

  FeatureSet features;
  std::vector<Round> rounds;

  bool has_feature(Feature feature) const { return features.contains(feature); }
};

Scenario draw_scenario(Random& random, const FeatureSet& required_features = {});
// Adds Feature::kShards, and draws the numbers of shards and threads.
void draw_shards(Random& random, Scenario& scenario);
std::string format_scenario(const Scenario& scenario);
std::string_view get_fault_name(Fault fault);
std::string_view get_damage_name(Damage damage);

}  // namespace steadydisk::sim
