#include "sim/cluster/space_checker.h"

#include <algorithm>
#include <numeric>

#include "base/rare_path.h"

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
    for (const BlockStore* store : node->list_stores()) {
      ratio = std::max(ratio, get_fill_ratio(*store));
    }
  }
  return ratio;
}

SpaceChecker::SpaceChecker(Cluster& cluster, ViolationLog& violations)
    : cluster_(cluster), violations_(violations), peak_used_bytes_(cluster.get_nodes().size()) {
  schedule_check();
}

Violation SpaceChecker::check_clone_refusal(const Error& error, size_t max_clone_count) {
  count_rare_path<"sim.clone_refused">();
  record_peak_usage();
  // No clone is larger than all stored data. Faults can leave the manager only three hosts.
  const uint64_t used_bytes = std::reduce(peak_used_bytes_.begin(), peak_used_bytes_.end());
  const auto limit_bytes = static_cast<uint64_t>(
      kMaxUsedFractionForCopy * static_cast<double>(kReplicaCount * store_capacity_bytes_));
  if ((1 + max_clone_count) * used_bytes > limit_bytes) {
    return std::nullopt;
  }
  return fmt::format("space: a clone was refused at peak_used_bytes={} with limit_bytes={}: {}",
                     used_bytes, limit_bytes, error.message);
}

void SpaceChecker::record_peak_usage() {
  for (size_t index = 0; index < peak_used_bytes_.size(); ++index) {
    uint64_t used_bytes = 0;
    uint64_t capacity_bytes = 0;
    for (const BlockStore* store : cluster_.get_nodes()[index]->list_stores()) {
      used_bytes += store->get_statistics().used_bytes;
      capacity_bytes += store->get_statistics().capacity_bytes;
    }
    peak_used_bytes_[index] = std::max(peak_used_bytes_[index], used_bytes);
    if (capacity_bytes != 0) {  // An extension makes the nodes differ.
      store_capacity_bytes_ = store_capacity_bytes_ == 0
                                  ? capacity_bytes
                                  : std::min(store_capacity_bytes_, capacity_bytes);
    }
  }
}

void SpaceChecker::schedule_check() {
  cluster_.get_world().schedule_event(kCheckInterval, lifetime_.bind([this] {
    record_peak_usage();
    for (const auto& node : cluster_.get_nodes()) {
      for (BlockStore* store : node->list_stores()) {
        if (store->get_space_level() != SpaceLevel::kAvailable &&
            get_fill_ratio(*store) < kMinFillRatioOfFullStore) {
          violations_.report(fmt::format(
              "space: {} refuses writes at fill_ratio={:.2f} metadata_bytes={} replica_count={}",
              node->get_name(), get_fill_ratio(*store), store->get_statistics().metadata_bytes,
              store->list_replicas().size()));
        }
      }
    }
    schedule_check();
  }));
}

}  // namespace steadydisk::sim
