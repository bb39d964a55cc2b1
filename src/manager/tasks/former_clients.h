#pragma once

#include <map>
#include <memory>
#include <string>

#include "manager/tasks/admin_task.h"

// The clients of a gateway's ended attachments. The gateway itself refuses them when they
// reconnect.
namespace steadydisk {

// Precedes a new attachment of `volume`. Fails if the gateway cannot tell such a client from a new
// one, and so would refuse both.
Result<> check_former_clients(const ClusterState& state, const GatewayState& gateway,
                              const VolumeState& volume);
// The same for the destination of `request`, and the attached volumes of the consistency group. It
// passes until that gateway is up, and for a migration that has already started.
Result<> check_migration_clients(ClusterState& state, VolumeState& volume,
                                 const proto::MigrateVolumes& request);

// The effect of one request's --forget-clients.
class ClientConfirmation {
 public:
  // Has the gateway forget the clients of `name`, which is the name of `volume` or of one of its
  // snapshots, with its pending revision. The gateway must export one of them.
  void forget_clients(ClusterState& state, GatewayState& gateway, VolumeState& volume,
                      const std::string& name);
  // Call once the gateway has applied that revision. Unlike a change of the export marks, one of
  // the client ledger is withdrawn if it could cover a newer client.
  Result<> check_applied() const;

 private:
  std::map<std::string, std::shared_ptr<const bool>> applied_flags_;  // By name.
};

Result<AdminTasks> plan_client_forgetting(const AdminContext& context,
                                          const proto::ForgetClients& request);

}  // namespace steadydisk
