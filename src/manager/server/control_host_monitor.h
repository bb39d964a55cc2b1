#pragma once

#include <map>
#include <string>
#include <vector>

#include "catalog/catalog_keys.h"
#include "catalog/leader_election.h"
#include "control/admin.pb.h"
#include "manager/server/control_server.h"
#include "manager/server/manager_options.h"

namespace steadydisk {

// Tracks the managers and the etcd members, for the status. Every manager runs one, so a new leader
// already knows that its predecessor is down. A manager shows that it could lead by rewriting its
// own key in etcd, once in each `leader_timeout`. The referents must outlive the monitor.
class ControlHostMonitor {
 public:
  ControlHostMonitor(Runtime runtime, KeyValueStore& store, ControlServer& server,
                     const ManagerOptions& options);

  // Call on the leader.
  void add_control_hosts(proto::ClusterStatus& status) const;
  // Call on the leader. Returns the name of a standby at which more daemons wait than the leader
  // serves, or null. Such a standby keeps the majority once it leads, so leadership cannot flap.
  const std::string* find_more_reachable_standby() const;
  bool has_listed_managers() const { return !managers_.empty(); }

 private:
  // It counts checks and not time, so no host is marked down because of an etcd outage or a pause
  // of this process.
  struct Liveness {
    bool was_seen = false;
    int missed_count = 0;

    void record_check(bool is_seen);
    const char* get_state(const char* live_state) const;
  };
  struct ManagerEntry {
    KeyValueStore::Revision revision = 0;
    proto::ManagerRecord record;
    Liveness liveness;
  };
  struct ServerEntry {
    KeyValueStore::ServerStatus status;
    Liveness liveness;

    proto::EtcdMemberInfo make_info() const;
  };

  void start_checks();
  void record_managers(const std::vector<KeyValueStore::Item>& items);
  void record_servers(std::vector<KeyValueStore::ServerStatus> statuses);

  Runtime runtime_;
  KeyValueStore& store_;
  ControlServer& server_;
  const ManagerOptions& options_;
  std::map<std::string, ManagerEntry> managers_;
  std::vector<ServerEntry> servers_;
  int pending_check_count_ = 0;
  Timer timer_;
  Lifetime lifetime_;
};

}  // namespace steadydisk
