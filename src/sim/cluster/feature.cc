#include "sim/cluster/feature.h"

#include <array>
#include <optional>

namespace steadydisk::sim {
namespace {

struct FeatureDefinition {
  Feature feature;
  const char* name;
  double probability;
  std::optional<Feature> implied_feature;
};

constexpr auto kDefinitions = std::to_array<FeatureDefinition>({
    {Feature::kThinVolumes, "thin_volumes", 0.1},
    {Feature::kFreeSpaceTrims, "free_space_trims", 0.06, Feature::kThinVolumes},
    {Feature::kHostLoss, "host_loss", 0.05},
    {Feature::kTailRot, "tail_rot", 0.06, Feature::kSitePowerLoss},
    {Feature::kSitePowerLoss, "site_power_loss", 0.1, Feature::kHostLoss},
    {Feature::kNearlyFullStores, "nearly_full_stores", 0.04, Feature::kHostLoss},
    {Feature::kFullStores, "full_stores", 0.05},
    {Feature::kUpgrade, "upgrade", 0.2},
    {Feature::kDeletionWhileFull, "deletion_while_full", 0.02, Feature::kFullStores},
    {Feature::kDelayedRequests, "delayed_requests", 0.03},
    {Feature::kClonedDaemons, "cloned_daemons", 0.03},
    {Feature::kStallingDisks, "stalling_disks", 0.5},
    {Feature::kSharedHosts, "shared_hosts", 0.15},
    {Feature::kPartialFailures, "partial_failures", 0.05},
    {Feature::kRacks, "racks", 0.1},
});

}  // namespace

FeatureSet draw_features(Random& random, FeatureSet required_features) {
  FeatureSet features = std::move(required_features);
  for (const FeatureDefinition& definition : kDefinitions) {
    if (random.draw_chance(definition.probability) || features.contains(definition.feature)) {
      features.insert(definition.feature);
      features.insert(definition.implied_feature.value_or(definition.feature));
    }
  }
  return features;
}

std::map<std::string, Feature> list_features_by_name() {
  std::map<std::string, Feature> features{{"catalog_restores", Feature::kCatalogRestores},
                                          {"shards", Feature::kShards},
                                          {"encryption", Feature::kEncryption}};
  for (const FeatureDefinition& definition : kDefinitions) {
    features.emplace(definition.name, definition.feature);
  }
  return features;
}

}  // namespace steadydisk::sim
