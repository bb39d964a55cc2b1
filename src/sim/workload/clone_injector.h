#pragma once

#include <memory>

#include "sim/cluster/cluster.h"

namespace steadydisk::sim {

// While it exists, starts one clone after another on an additional host. A clone has the name, the
// credential and a copy of the stored state of a running daemon, and must change nothing.
class CloneInjector {
 public:
  // The arguments must outlive the injector. `process` must outlive the world's last event.
  CloneInjector(Cluster& cluster, SimulatedProcess& process, ViolationLog& violations);
  ~CloneInjector() { stop_clone(); }

 private:
  void schedule_clone();
  void stop_clone();
  void clone_gateway();
  void clone_node();
  void clone_manager();
  Callback<const Error&> make_exit_handler();

  Cluster& cluster_;
  SimulatedProcess& process_;
  ViolationLog& violations_;
  Random& random_;
  std::vector<std::string> manager_addresses_;
  SimulatedStateFile state_file_{process_};
  SimulatedDisk disk_;
  std::unique_ptr<Gateway> gateway_;
  std::vector<std::unique_ptr<Volume>> handles_;
  std::unique_ptr<Device> device_;
  std::unique_ptr<BackgroundScheduler> scheduler_;
  std::unique_ptr<Node> node_;
  std::unique_ptr<KeyValueStore> etcd_client_;
  std::unique_ptr<Manager> manager_;
  Lifetime lifetime_;
};

}  // namespace steadydisk::sim
