#include "sim/cluster/space_checker.h"

#include <algorithm>

namespace steadydisk::sim {
namespace {

constexpr Duration kCheckInterval = 50ms;
constexpr double kMinFillRatioOfFullStore = 0.5;

double get_fill_ratio(const BlockStore& store) {
  const StoreStatistics statistics = store.get_statistics();
  return static_cast<double>(statistics.used_bytes) /
         static_cast<double>(statistics.write_limit_bytes);
}

}  // namespace

double get_highest_fill_ratio(const Cluster& cluster) {
  double ratio = 0;
  for (const auto& node : cluster.get_nodes()) {
    if (const BlockStore* store = node->get_store()) {
      ratio = std::max(ratio, get_fill_ratio(*store));
    }
  }
  return ratio;
}

SpaceChecker::SpaceChecker(Cluster& cluster, ViolationLog& violations)
    : cluster_(cluster), violations_(violations) {
  schedule_check();
}

void SpaceChecker::schedule_check() {
  cluster_.get_world().schedule_event(kCheckInterval, lifetime_.bind([this] {
    for (const auto& node : cluster_.get_nodes()) {
      const BlockStore* store = node->get_store();
      if (store != nullptr && store->get_space_level() != SpaceLevel::kAvailable &&
          get_fill_ratio(*store) < kMinFillRatioOfFullStore) {
        violations_.report(fmt::format(
            "space: {} refuses writes at fill_ratio={:.2f} metadata_bytes={} replica_count={}",
            node->get_name(), get_fill_ratio(*store), store->get_statistics().metadata_bytes,
            node->get_store()->list_replicas().size()));
      }
    }
    schedule_check();
  }));
}

}  // namespace steadydisk::sim
