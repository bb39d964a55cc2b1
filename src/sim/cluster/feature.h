#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>

#include "base/random.h"

namespace steadydisk::sim {

// A dimension of a scenario that only some seeds have, because it is costly or excludes others.
enum class Feature : uint8_t {
  kThinVolumes,       // Of 1 to 100 GiB, with scattered data.
  kFreeSpaceTrims,    // As by fstrim and mkfs, on thin volumes with snapshots.
  kHostLoss,          // In the last round, a node stops permanently.
  kSitePowerLoss,     // The same, while all hosts lose power.
  kNearlyFullStores,  // A host is lost, and its copies do not fit on the others.
  kFullStores,
  kUpgrade,            // Hosts start with the previous release, and are upgraded and rolled back.
  kDeletionWhileFull,  // The run ends with operations and deletions on full stores.
  kDelayedRequests,    // Administrative requests arrive after their timeout.
  kClonedDaemons,      // Copies of running daemons start on another host.
  kStallingDisks,      // Several disks stall together, often and just before other faults.
  kSharedHosts,        // The first two nodes have one host label.
  kTailRot,            // In a site power loss, a second node's latest writes are corrupted.
  kPartialFailures,    // The first round is long, and has hung devices and blocked ports.
  kRacks,              // The nodes are in three racks, each of which can stop as a whole.
  kCatalogRestores,    // A scenario of its own, which only a required feature selects.
  kShards,             // Nodes have several, on one or more threads. Unless with kUpgrade.
  kEncryption,
};

using FeatureSet = std::set<Feature>;

// Adds random features to `required_features`, and then the features that those imply.
FeatureSet draw_features(Random& random, FeatureSet required_features);
std::map<std::string, Feature> list_features_by_name();

}  // namespace steadydisk::sim
