#pragma once

#include "sim/workload/damage_injector.h"

namespace steadydisk::sim {

// The operator of Feature::kUpgrade, whose cluster starts with the previous release on every host.
class UpgradeDriver {
 public:
  explicit UpgradeDriver(Cluster& cluster) : cluster_(cluster) {}

  // Restarts each host that has the previous release with the current one, and ends rollbacks.
  void upgrade_all_hosts();
  // Until stop_steps(), upgrades and rolls back random hosts. After upgrade_all_hosts(), it
  // requests the rise of the cluster version instead. `damage` must be valid until then.
  void start_steps(DamageInjector& damage, Duration round_duration);
  void stop_steps() { lifetime_.reset(); }

  Violation check_finalizable();
  // Requests the rise. Passes once every node and gateway knows the new version.
  Violation check_finalized();

 private:
  void replace_release(Host& host, DamageInjector& damage);

  Cluster& cluster_;
  bool are_all_upgraded_ = false;
  Lifetime lifetime_;
};

}  // namespace steadydisk::sim
