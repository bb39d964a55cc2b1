#pragma once

#include "sim/workload/damage_injector.h"

namespace steadydisk::sim {

// While it exists, injects the faults that only a node with several shards has: a stalled thread,
// a crash between the saves of two shards, and an extension of the device, which may be
// interrupted.
class ShardInjector {
 public:
  // The arguments must outlive the injector.
  ShardInjector(Cluster& cluster, DamageInjector& damage, const Round& round);

 private:
  void schedule_fault();
  void stall_thread(NodeHost& node);
  void restart_node(NodeHost& node);
  void extend_device(NodeHost& node);
  // Crashes `node` while its shards save their new start counts.
  void await_partial_save(NodeHost& node, const std::vector<uint64_t>& former_counts,
                          int remaining_count);
  // Returns false if the node must not crash now.
  bool crash_node(NodeHost& node);
  void schedule_event(Duration delay, Callback<> callback);

  Cluster& cluster_;
  DamageInjector& damage_;
  const Round& round_;
  Random& random_;
  Lifetime lifetime_;
};

}  // namespace steadydisk::sim
