#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>

#include "manager/registry/gateway_registry.h"
#include "manager/repair/copy_balancer.h"
#include "manager/repair/copy_evictor.h"
#include "manager/repair/group_reconciler.h"
#include "manager/repair/primary_balancer.h"
#include "manager/repair/spare_balancer.h"
#include "manager/state/incomplete_volumes.h"
#include "manager/tasks/admin_service.h"

namespace steadydisk {

// Everything that exists for one period of leadership. It must be destroyed before `writer`, and no
// callback of `writer` may run afterwards.
class Leader final : public ControlServer::Observer {
 public:
  // `on_rollback` runs in a callback of `writer`, once the catalog is durably marked as old. The
  // leader then gets no further message, and must be destroyed.
  Leader(Runtime runtime, const ManagerOptions& options, ControlServer& server,
         const ControlHostMonitor& control_hosts, CatalogWriter& writer, ClusterId cluster_id,
         Callback<> on_rollback);

  // Call once. It has no effect outside this object and `writer`, so it may precede the election.
  // `on_done` may run inside this call, and may destroy the leader.
  void load_catalog(CatalogContents contents, Callback<Result<>> on_done);
  // Call after the election and a successful load, before the first message.
  void start_leading();

  void handle_message(ConnectionId id, const proto::ToManager& message) override;
  void handle_close(ConnectionId id) override;
  bool is_snapshot_shared(const std::string& volume, const std::string& snapshot) override;
  bool is_answered(const PeerIdentity& caller, const proto::AdminRequest& request) override {
    return admin_.get_ledger().is_answered(caller, request);
  }
  bool is_repeated_creation(const PeerIdentity& caller,
                            const proto::AdminRequest& request) override {
    return admin_.get_ledger().is_repeated_creation(caller, request);
  }

 private:
  struct Registration {
    proto::ToManager message;
    Instant arrival_time;
  };

  // Returns false while the registration is undecided.
  bool decide_registration(ConnectionId id, const Registration& registration);
  void decide_registrations();
  void refuse_registration(ConnectionId id, const Error& error);
  Result<> exchange_versions(ConnectionId id, const proto::ToManager& registration);
  void handle_node_heartbeat(ConnectionId id, const proto::NodeHeartbeat& heartbeat);
  void start_restore(const std::string& evidence);

  Callback<> on_rollback_;
  // The catalog's, and not the process's: the next period may have another cluster's catalog.
  VersionState versions_;
  NodePool pool_;  // Outlives the commands in `state_`.
  ClusterState state_;
  LeaderContext context_;
  NodeRegistry nodes_;
  GatewayRegistry gateways_;
  LinkChecker links_{context_};
  MembershipPlanner planner_;
  FailureDetector detector_;
  HealthMonitor health_monitor_;
  GroupReconciler reconciler_;
  CopyBalancer copy_balancer_;
  CopyEvictor copy_evictor_{context_, nodes_, links_, planner_, reconciler_, detector_};
  SpareBalancer spare_balancer_{context_, planner_, reconciler_, detector_};
  PrimaryBalancer primary_balancer_;
  AdminService admin_;
  std::map<ConnectionId, Registration> undecided_registrations_;
  std::set<ConnectionId> unserved_connection_ids_;
  std::set<ConnectionId> version_query_connection_ids_;
  std::shared_ptr<void> version_subscription_;
  CatalogContents remaining_contents_;  // For `admin_`, from the load until start_leading().
  int admission_count_ = 0;             // In the current interval.
  std::optional<CompetingGroupMonitor> competing_groups_;  // From start_leading() on.
  Timer load_timer_;
  Timer registration_timer_;
  Timer name_release_timer_;
};

}  // namespace steadydisk
