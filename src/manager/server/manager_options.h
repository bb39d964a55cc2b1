#pragma once

#include <string>
#include <vector>

#include "base/time.h"
#include "manager/server/cluster_limits.h"

namespace steadydisk {

class AuditLog;
class KeyProvider;

struct ManagerOptions {
  // Unique among the cluster's managers. A manager stops if a running one has its name.
  std::string name;
  std::string listen_address;
  std::vector<std::string> ticket_keys;  // The first signs the gateways' access tickets.
  AuditLog* audit_log = nullptr;         // Optional. It outlives the manager.
  // A standby takes over when the leader key has not changed for this long.
  Duration leader_timeout = 2s;
  // A node that is silent for this long is down, and its voters are replaced.
  Duration node_timeout = 600ms;
  // A gateway that is silent for this long is down.
  Duration gateway_timeout = 2s;
  // A voter on a live node that stays unverified or lagging for this long is replaced.
  Duration member_timeout = 30s;
  // Copies and primaries move to a node only after it has been up and punctual for this long.
  Duration rebalance_delay = 30s;
  // An administrative request that makes no progress for this long fails and names the cause.
  Duration request_timeout = 20s;
  std::string location = "an unknown host";  // Names this process if it is refused as a duplicate.
  ClusterLimits limits;
  // The data of a rack whose nodes are all silent is rebuilt only after this long.
  Duration rack_timeout = 10min;
  KeyProvider* key_provider = nullptr;  // Optional. It outlives the manager.
};

}  // namespace steadydisk
