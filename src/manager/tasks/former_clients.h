#pragma once

#include <string>

#include "manager/tasks/admin_task.h"

// An operator's confirmation that the clients of a gateway's ended exports have ended.
namespace steadydisk {

// Admits the plain name `name` again, which is that of a volume or of one of its snapshots, from
// the gateway's pending revision on.
void forget_export_clients(ClusterState& state, GatewayState& gateway, const std::string& name);

Result<AdminTasks> plan_client_forgetting(const AdminContext& context,
                                          const proto::ForgetClients& request);

}  // namespace steadydisk
