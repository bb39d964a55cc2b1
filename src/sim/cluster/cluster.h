#pragma once

#include <memory>
#include <vector>

#include "admin/admin_client.h"
#include "sim/cluster/host.h"

namespace steadydisk::sim {

// The hosts of one run, all started, and an administrator's connection to them.
class Cluster {
 public:
  static constexpr const char* kAdminHost = "admin";

  // The arguments must outlive the cluster.
  Cluster(SimulatedWorld& world, const Scenario& scenario, ViolationLog& violations);

  SimulatedWorld& get_world() { return environment_.world; }
  const Scenario& get_scenario() const { return environment_.scenario; }
  SimulatedEtcd& get_etcd() { return etcd_; }
  const std::vector<Host*>& get_hosts() const { return hosts_; }
  const std::vector<std::unique_ptr<NodeHost>>& get_nodes() const { return nodes_; }
  const std::vector<std::unique_ptr<GatewayHost>>& get_gateways() const { return gateways_; }
  const std::vector<std::unique_ptr<ManagerHost>>& get_managers() const { return managers_; }

  void send_admin_request(const proto::AdminRequest& request,
                          Callback<Result<proto::AdminReply>> on_done);
  // Runs the world until the reply has arrived.
  Result<proto::AdminReply> execute_admin_request(const proto::AdminRequest& request);

  uint64_t get_group_message_count() const { return group_message_count_; }
  // `observer` runs inside the receiver's event loop.
  void set_message_observer(Callback<Host&, MessageType> observer) {
    message_observer_ = std::move(observer);
  }

 private:
  void record_message(Host& receiver, MessageType type);

  Environment environment_;
  SimulatedEtcd etcd_;
  std::vector<std::unique_ptr<ManagerHost>> managers_;
  std::vector<std::unique_ptr<NodeHost>> nodes_;
  std::vector<std::unique_ptr<GatewayHost>> gateways_;
  std::vector<Host*> hosts_;
  SimulatedProcess admin_process_;
  std::unique_ptr<AdminClient> admin_client_;
  uint64_t group_message_count_ = 0;
  Callback<Host&, MessageType> message_observer_;
};

}  // namespace steadydisk::sim
